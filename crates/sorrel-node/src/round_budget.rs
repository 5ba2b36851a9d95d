//! The share of peers and gateways in one round of the node's thread.

use std::time::Duration;

/// No further message of a peer is handled in a round after this many bytes.
const MAX_PEER_BYTES: usize = 1 << 20;

/// The same for the requests of gateways.
const MAX_REQUEST_COUNT: usize = 2048;

/// The same while peers wait. Each request causes several messages on peer links, so under overload
/// gateways must wait, or replicas would fall behind on writes that were already accepted. It must
/// still cover the normal load while repair saturates the thread.
const MAX_BUSY_REQUEST_COUNT: usize = 256;

/// One message can open hundreds of channels. Without a limit, the node would answer nothing for so
/// long that the gateway would end its subscriptions, which then open yet more channels.
const MAX_GATEWAY_DURATION: Duration = Duration::from_millis(4);

/// Peers are served first.
#[derive(Default)]
pub struct RoundBudget {
    peer_bytes: usize,
    request_count: usize,
    gateways_started_at: Option<Duration>,
}

impl RoundBudget {
    pub fn record_peer_bytes(&mut self, byte_count: usize) {
        self.peer_bytes += byte_count;
    }

    pub fn record_requests(&mut self, request_count: usize) {
        self.request_count += request_count;
    }

    pub fn admits_peer(&self) -> bool {
        self.peer_bytes < MAX_PEER_BYTES
    }

    pub fn admits_gateway(&mut self, now: Duration, has_waiting_peer: bool) -> bool {
        let max_count = match has_waiting_peer {
            true => MAX_BUSY_REQUEST_COUNT,
            false => MAX_REQUEST_COUNT,
        };
        self.request_count < max_count
            && now < *self.gateways_started_at.get_or_insert(now) + MAX_GATEWAY_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many peer messages and requests one round handles.
    fn count_shares(batch_size: usize, peer_count: usize, peer_bytes: usize) -> [usize; 2] {
        let (mut budget, mut counts) = (RoundBudget::default(), [0; 2]);
        while counts[0] < peer_count && budget.admits_peer() {
            budget.record_peer_bytes(peer_bytes);
            counts[0] += 1;
        }
        while budget.admits_gateway(Duration::ZERO, counts[0] < peer_count) {
            budget.record_requests(batch_size);
            counts[1] += batch_size;
        }
        counts
    }

    /// A node that returns has input from its peers for as long as it repairs.
    #[test]
    fn gateways_get_the_same_share_with_many_small_batches_as_with_few_large_ones() {
        for batch_size in [1, 2, 256] {
            assert_eq!(count_shares(batch_size, 256, 64 << 10), [16, 256]);
            assert_eq!(count_shares(batch_size, 1, 64 << 10), [1, 2048]);
        }
    }

    #[test]
    fn one_round_takes_the_small_messages_of_many_peers() {
        assert_eq!(count_shares(2, 100, 4 << 10), [100, 2048]);
    }

    #[test]
    fn expensive_requests_end_the_round_early() {
        let (mut budget, start) = (RoundBudget::default(), Duration::from_secs(9));
        assert!(budget.admits_gateway(start, false));
        assert!(!budget.admits_gateway(start + MAX_GATEWAY_DURATION, false));
    }
}
