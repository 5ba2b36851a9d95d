//! Every protocol delay. Custody delays are multiples of the device's `release_after`.

use std::time::Duration;

use rand::{Rng, RngExt};

use crate::base::time::BackoffLimits;

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(60 * 60);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// Default of [`DeviceConfig::release_after`](crate::DeviceConfig::release_after).
pub const DEFAULT_RELEASE_AFTER: Duration = DAY.saturating_mul(7);

/// Bounds of [`DeviceConfig::release_after`](crate::DeviceConfig::release_after).
pub(crate) const MIN_RELEASE_AFTER: Duration = Duration::from_millis(100);
pub(crate) const MAX_RELEASE_AFTER: Duration = DAY.saturating_mul(36_500);

/// A write at an overloaded relay often fails, so a peer needs this many times its delay.
const RELAY_DELAY_FACTOR: u32 = 8;

/// Most that an overload adds to the delay of an acknowledgment.
const MAX_ACK_EXTENSION: Duration = Duration::from_secs(16);

/// Unanswered probes after which their longest interval doubles, up to an hour.
const PROBES_PER_DOUBLING: u32 = 32;

/// Time after which a device asks the sender of an incomplete blob whether it has signed it.
pub(crate) const FRAGMENT_CHECK_DELAY: Duration = DAY;

/// Silences from the device after which it may ping the gateway. Each is below a common idle timeout
/// of load balancers and NATs.
pub(crate) const PING_INTERVALS: [Duration; 4] = [
    Duration::from_secs(25),
    Duration::from_secs(55),
    Duration::from_secs(115),
    Duration::from_secs(240),
];

/// Silence from the gateway, while an answer is due, after which the connection counts as dead.
pub(crate) const CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);

/// Between connection attempts, and after the relay reports overload.
pub(crate) const RECONNECT_BACKOFF: BackoffLimits = BackoffLimits {
    first: Duration::from_millis(200),
    longest: MINUTE,
};

/// After a failed request or subscription. The first retry fits the delivery latency budget.
pub(crate) const FAILURE_BACKOFF: BackoffLimits = BackoffLimits {
    first: Duration::from_millis(10),
    longest: Duration::from_secs(30),
};

/// Longest time between a device's retries while the relay is full.
pub(crate) const FULL_RELAY_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// From a process's later uploads to the token that shows them to a connected clone. In a small group
/// the ack of a peer's acknowledgment usually comes first, and carries one.
pub(crate) const UPLOAD_TOKEN_DELAY: Duration = Duration::from_secs(30);

/// Time for the members to repeat the lost entry that explains a seal, or the log of a copy. The device uploads nothing meanwhile, and
/// may be the last holder of evicted blobs.
pub(crate) const UNEXPLAINED_SEAL_TIMEOUT: Duration = DAY;

/// Between the reads of that entry's slot.
pub(crate) const UNEXPLAINED_SEAL_BACKOFF: BackoffLimits = BackoffLimits {
    first: Duration::from_millis(500),
    longest: MINUTE,
};

/// Time for another process on the same storage to finish uploading a status that it built.
pub(crate) const STATUS_UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// Time for the authors that are online to answer the polls of a status pass.
pub(crate) const STATUS_PASS_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Longest time for which own uploads prolong a status pass.
pub(crate) const STATUS_PASS_UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// Least time between two [status passes](crate::transport::status_pass::StatusPass), unless the app requests a sync.
pub(crate) const STATUS_PASS_BACKOFF: BackoffLimits = BackoffLimits {
    first: Duration::from_secs(10),
    longest: Duration::from_secs(300),
};

/// Time for another process on the same storage to have further cells of a copy confirmed.
pub(crate) const UPLOAD_LEASE_DURATION: Duration = Duration::from_secs(5);

/// Time for which the process that has sent a blob waits for the first renewal of another one's lease.
pub(crate) const UPLOAD_LEASE_RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Between two reads of the join requests by an imported device that stays connected.
pub(crate) const JOIN_REQUEST_BACKOFF: BackoffLimits = BackoffLimits {
    first: Duration::from_secs(2),
    longest: Duration::from_secs(600),
};

/// Between two reads of the welcome slot by a device that has seen its signal, or lost its subscription.
pub(crate) const WELCOME_BACKOFF: BackoffLimits = BackoffLimits {
    first: Duration::from_millis(20),
    longest: Duration::from_secs(4),
};

/// Between two reads of the next slot by a copy that waits for room in its group.
pub(crate) const FULL_GROUP_BACKOFF: BackoffLimits = BackoffLimits {
    first: Duration::from_secs(2),
    longest: MINUTE,
};

/// Between two repair requests to a holder whose answers bring nothing.
pub(crate) const REPAIR_BACKOFF: BackoffLimits = BackoffLimits {
    first: REPLY_TIMEOUT,
    longest: HOUR,
};

/// Time for cells in flight to close a gap.
pub(crate) const REORDER_TIMEOUT: Duration = Duration::from_secs(1);

/// Longest time for which an author's new blobs postpone a repair request.
pub(crate) const MAX_REPAIR_POSTPONEMENT: Duration = Duration::from_secs(30);

/// Time for an online peer to answer, before a second peer is asked too.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// Time for a holder that has never answered a repair request, before one that has been heard from
/// since the request is asked too.
pub(crate) const FIRST_REPLY_TIMEOUT: Duration = Duration::from_millis(300);

/// Time for an online holder to begin sending history that its author lacks, before that is skipped.
pub(crate) const HISTORY_SKIP_DELAY: Duration = Duration::from_secs(6);

/// Delay of a custody plan that something waits for. It merges the triggers of a burst.
pub(crate) const URGENT_PLAN_DELAY: Duration = Duration::from_millis(50);

/// The credit of a subscription covers the cells that the link carries in this time and two round trips.
pub(crate) const CREDIT_INTERVAL: Duration = Duration::from_secs(4);

/// The same on a slow link. The end of a short sync loses the push in transit, and the confirmations of
/// uploads wait behind it.
pub(crate) const SLOW_CREDIT_INTERVAL: Duration = Duration::from_secs(1);

/// Time for a request or a subscription's first push, after which later connections start with small
/// windows. It leaves most of a background sync to the handshake.
pub(crate) const SLOW_LINK_TIMEOUT: Duration = Duration::from_secs(3);

/// Age of a link key at which traffic on the link starts a new key exchange.
pub(crate) const REKEY_INTERVAL: Duration = DAY.saturating_mul(30);

/// Least time between two wake-up requests for one peer. With a gateway's random delay it is below the
/// notifier's default `quiet_period`, so the notifier sees a burst as one.
pub(crate) const WAKE_REQUEST_INTERVAL: Duration = Duration::from_millis(400);

/// Time for a woken peer to answer, before the one repetition of its wake-up.
pub(crate) const WAKE_REPEAT_DELAY: Duration = MINUTE.saturating_mul(5);

/// For this long after a successful handover, no member counts the device as a holder.
pub(crate) const HANDOVER_VALIDITY: Duration = DAY.saturating_mul(7);

/// A running handover extends its validity this often, because each time costs an fsync.
pub(crate) const HANDOVER_RENEWAL_INTERVAL: Duration = HOUR;

/// After a failed request to the notifier.
pub(crate) const NOTIFIER_BACKOFF: BackoffLimits = BackoffLimits {
    first: Duration::from_secs(1),
    longest: MINUTE,
};

/// Each renewal costs every peer a status, so a notifier cannot ask for them more often.
pub(crate) const MIN_TICKET_RENEWAL_DELAY: Duration = MINUTE;

/// The delays that depend on the configuration, the group size and the load of the relay.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Timing {
    pub release_after: Duration,
    pub member_count: usize,
    /// For how long an overloaded relay delays a write. It is zero for any other.
    pub relay_delay: Duration,
}

impl Timing {
    /// Time that a peer may need for its retries at an overloaded relay, beyond a usual timeout.
    pub fn get_overload_extension(self) -> Duration {
        (self.relay_delay * RELAY_DELAY_FACTOR).min(self.release_after / 4)
    }

    /// Delay of an acknowledgment. It grows with the group, which keeps the rate of control cells
    /// per copy constant and gives a data cell time to carry the acknowledgment instead.
    pub fn draw_ack_delay(self, rng: &mut impl Rng) -> Duration {
        let extension = self.get_overload_extension().min(MAX_ACK_EXTENSION);
        (self.get_max_ack_delay() + extension).mul_f64(rng.random_range(0.5..1.0))
    }

    /// Time for a connected peer to acknowledge a blob.
    pub fn get_answer_timeout(self) -> Duration {
        self.get_max_ack_delay() + REPLY_TIMEOUT
    }

    /// Time for the owner of a full mailbox, or the authors of its cells, to make room if they are online.
    pub fn get_blockage_timeout(self) -> Duration {
        self.get_answer_timeout() * 2
    }

    /// Longest delay of an ack to the relay. It covers most of a burst of blobs.
    pub fn get_relay_ack_delay(self) -> Duration {
        Duration::from_millis(500).min(self.release_after / 16)
    }

    /// Delay of a release. The independent factor keeps the cell counts of two sleeping group
    /// mates from matching in relay storage. A peer that `is_evicted` needs a holder anyway, so its
    /// newer copies go sooner (`journal/decisions/early-release.md`).
    pub fn draw_release_delay(self, is_evicted: bool, rng: &mut impl Rng) -> Duration {
        let delay = self.release_after.mul_f64(rng.random_range(1.0..2.0));
        delay / if is_evicted { 8 } else { 1 }
    }

    /// Delay before probing the mailbox of a peer that has been probed `probe_count` times since it
    /// last answered.
    pub fn draw_probe_delay(self, probe_count: u32, rng: &mut impl Rng) -> Duration {
        let first = self.get_max_ack_delay() * 2 + MINUTE.min(self.release_after);
        let delay = first.saturating_mul(4u32.saturating_pow(probe_count));
        // With a short `release_after`, a long silence would otherwise cost probes at a constant, high rate.
        let doubled = first.saturating_mul(2u32.saturating_pow(probe_count / PROBES_PER_DOUBLING));
        let longest = first.max(self.release_after / 4).max(doubled.min(HOUR));
        (delay.min(longest) + self.get_overload_extension()).mul_f64(rng.random_range(1.0..1.5))
    }

    /// Delay of a custody plan after an event that is not urgent.
    pub fn get_plan_delay(self) -> Duration {
        HOUR.min(self.release_after / 16)
    }

    /// Delay before the holder of rank `rank` takes over custody of a stream. A live author
    /// releases within twice `release_after`, so it comes first.
    pub fn get_takeover_delay(self, is_author_responsive: bool, rank: usize) -> Duration {
        let eighths = if is_author_responsive { 20 } else { 1 };
        self.release_after / 8 * (eighths + rank as u32)
    }

    /// Like [`Self::get_takeover_delay`], while a mailbox is nearly full.
    pub fn get_urgent_takeover_delay(self, rank: usize) -> Duration {
        self.get_max_ack_delay() + REPLY_TIMEOUT.min(self.release_after / 8) * rank as u32
    }

    /// Time for an intermittently online peer to answer a poll.
    pub fn get_poll_timeout(self) -> Duration {
        self.release_after / 4
    }

    /// Silence after which a peer stops counting as a holder.
    pub fn get_holder_timeout(self) -> Duration {
        self.release_after * 3
    }

    /// Silence of `holder_count` other holders after which one of them is polled. It grows with
    /// their number, so the whole group spends about one exchange per `release_after`.
    pub fn get_holder_check_interval(self, holder_count: usize) -> Duration {
        self.release_after * (holder_count as u32 + 1)
    }

    /// Delay after a redeposit has started over for cells that their owner may have acked, as it did
    /// `rewind_count` times before.
    pub fn get_rewind_backoff(self, rewind_count: u32) -> Duration {
        let delay = (self.release_after * 4).saturating_mul(2u32.saturating_pow(rewind_count));
        delay.min(MAX_RELEASE_AFTER)
    }

    /// Time for which a peer counts as online after a cell from it.
    pub fn get_presence_timeout(self) -> Duration {
        Duration::from_secs(10).min(self.release_after / 2)
    }

    /// Least interval of actions that a fault or a peer could trigger repeatedly.
    pub fn get_rate_limit_interval(self) -> Duration {
        HOUR.min(self.release_after / 8)
    }

    /// Time for which a superseded link key still decrypts cells that were in flight.
    pub fn get_key_retention(self) -> Duration {
        self.release_after
    }

    /// After a refusal. Any cell from the recipient ends the delay.
    pub fn get_refusal_backoff(self) -> BackoffLimits {
        BackoffLimits {
            first: Duration::from_millis(100),
            longest: self.get_rate_limit_interval().max(Duration::from_secs(1)),
        }
    }

    fn get_max_ack_delay(self) -> Duration {
        let seconds = 8 + 6 * self.member_count.saturating_sub(5) as u64;
        Duration::from_secs(seconds).min(self.release_after / 4)
    }
}
