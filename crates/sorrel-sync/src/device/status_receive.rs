//! Applies a peer's status.

use std::time::Duration;

use super::Device;
use crate::identity::DeviceId;
use crate::message::Status;
use crate::peer::{Obligation, RosterNotice};
use crate::state::JoinProgress;
use crate::storage::{Storage, StorageError};

/// Consecutive polls that are answered at once. A roster change with a move and a rekey takes fewer.
const MAX_PROMPT_REPLIES: u32 = 8;

/// Most mailbox generations per roster entry that a peer may name. A removal causes one move, and
/// one more after each restore.
const MAX_GENERATIONS_PER_ENTRY: usize = 256;

impl<S: Storage> Device<S> {
    /// Applies `status`. Its roster entries have been merged already.
    pub(super) fn apply_status(
        &mut self,
        sender: DeviceId,
        status: Status,
    ) -> Result<(), StorageError> {
        // This device would adopt that generation, and could have none left to move to.
        let max_generation = self.state.get_roster_length() * MAX_GENERATIONS_PER_ENTRY;
        if status.known_generation > self.state.core.mailboxes.generation
            && status.known_generation as usize > max_generation
        {
            self.reject_message();
            return Ok(());
        }
        let peer = self.state.get_peer_mut(sender);
        (peer.link).restart_retention(status.link.sending_key_id, self.timers.now);
        let seen_counter = peer.exchange.seen_counter;
        if status.counter == seen_counter {
            return Ok(());
        }
        // An older status was overtaken or replayed, or its sender was restored from a backup. What
        // only ever grows is safe to take from it, and the reply shows a restored sender its state.
        let is_newest = status.counter > seen_counter;
        if status.mailbox.generation < peer.mailbox.generation && (is_newest || status.is_poll) {
            peer.exchange.is_home_copy_due = true;
        }

        let has_unknown_head = self.apply_report(sender, &status.report)?;
        self.apply_missing_heads(sender, &status)?;
        let is_roster_known = self
            .state
            .roster
            .find_prefix_length(status.report.roster_digest)
            .is_some();
        let has_same_holdings = status.holdings_digest == self.compute_holdings_digest();
        if is_roster_known && has_same_holdings {
            self.acknowledge_all(sender);
        }
        if has_unknown_head {
            self.reconsider_holder(sender, status.holdings_digest);
            self.state.core.owes_announcement |= status.has_released;
        }
        if (status.is_full || has_same_holdings)
            && self.state.core.progress == JoinProgress::AwaitingHeads
        {
            self.state.core.progress = JoinProgress::FetchingHistory;
        }
        if is_newest {
            self.apply_exchange_state(sender, &status);
            self.apply_link_summary(sender, &status);
            self.apply_repair_state(sender, &status);
            self.state.get_peer_mut(sender).custody.requested_shares = status.share_request;
            if let Some(shares) = &status.shares {
                self.combine_received_shares(sender, shares)?;
            }
        }
        self.schedule_reply(sender, &status, has_same_holdings);
        self.schedule_review_after_status();
        Ok(())
    }

    fn apply_missing_heads(
        &mut self,
        sender: DeviceId,
        status: &Status,
    ) -> Result<(), StorageError> {
        for (author, head) in status.iterate_missing_heads() {
            if author == self.identity.device_id {
                let stream = &self.state.streams[&author];
                // Peers keep naming a head that is lost, so it proves only the first restore.
                if self.state.core.restore.count == 0
                    && stream.find_branch(&mut self.database, head)?.is_none()
                {
                    self.record_restore();
                }
            } else if self.is_valid_head(author, head) {
                self.find_or_claim_head(sender, author, head)?;
                // A member hears first-hand of each blob that was `sent` to it, but not of history.
                if self.state.core.progress != JoinProgress::Joined {
                    (self.state.get_stream_mut(author)).raise_awaited_seq(head.seq);
                }
            }
        }
        Ok(())
    }

    fn apply_exchange_state(&mut self, sender: DeviceId, status: &Status) {
        let known_length = self
            .state
            .roster
            .find_prefix_length(status.report.roster_digest);
        let generation = self.state.core.mailboxes.generation;
        // A restored peer may have forgotten a removal, and would pass records on.
        let previous_length = self.state.peers[&sender].exchange.known_roster_length;
        let entries = self.state.roster.get_entries()[..previous_length].iter();
        let has_forgotten_removal =
            (entries.skip(known_length.unwrap_or(0))).any(|entry| entry.get_removed_id().is_some());
        let peer = self.state.get_peer_mut(sender);
        let exchange = &mut peer.exchange;
        if has_forgotten_removal {
            exchange.roster_notice = RosterNotice::Unsent;
        }
        let echoed_counter = status.report.seen_counter;
        let is_restored =
            echoed_counter > exchange.sent_counter || status.known_generation > generation;
        let mut needs_status = known_length
            .is_none_or(|length| length < exchange.known_roster_length)
            || status.known_generation < exchange.acknowledged_generation;

        exchange.seen_counter = status.counter;
        exchange.is_introduction_due = false;
        exchange.known_roster_length = known_length.unwrap_or(0);
        exchange.acknowledged_generation = status.known_generation;
        exchange.announced_generation = exchange.announced_generation.max(status.known_generation);
        exchange
            .stored_parcels
            .retain(|&(counter, _)| counter > echoed_counter);
        if echoed_counter > exchange.sent_counter {
            // The peer has taken this device's statuses for old ones.
            exchange.sent_counter = echoed_counter;
            if exchange.poll != Obligation::None {
                (exchange.poll, needs_status) = (Obligation::Unsent, true);
            }
        } else if known_length.is_some() {
            exchange.poll.discharge(echoed_counter);
        }

        if status.mailbox.generation > peer.mailbox.generation {
            peer.mailbox = status.mailbox.clone();
            peer.outbox.is_under_pressure = false;
            // The peer drains its old mailbox, so what is there needs no release.
            peer.exchange.stored_parcels.clear();
            needs_status = true;
        }
        if needs_status || peer.exchange.is_home_copy_due {
            let delay = get_reply_delay(peer.exchange.poll_streak);
            self.schedule_status(sender, delay);
        }
        if is_restored {
            self.restart_request_timeouts();
            self.adopt_generation(status.known_generation);
            self.record_restore();
        }
    }

    fn schedule_reply(&mut self, sender: DeviceId, status: &Status, has_same_holdings: bool) {
        let exchange = &mut self.state.get_peer_mut(sender).exchange;
        if !status.is_poll {
            exchange.poll_streak = 0;
            return;
        }
        // Only a reply that is itself a poll can continue an exchange that does not converge.
        let roster_length = self.state.get_roster_length();
        let peer = self.state.get_peer_mut(sender);
        peer.exchange.poll_streak = match peer.needs_reply(roster_length) {
            true => peer.exchange.poll_streak.saturating_add(1),
            false => 0,
        };
        let delay = get_reply_delay(peer.exchange.poll_streak);
        match status.is_full || !has_same_holdings {
            true => self.schedule_full_status(sender, delay),
            false => self.schedule_status(sender, delay),
        }
    }
}

/// Doubles up to about an hour, so two devices that keep polling each other cost little.
fn get_reply_delay(poll_streak: u32) -> Duration {
    match poll_streak.checked_sub(MAX_PROMPT_REPLIES) {
        Some(excess) => Duration::from_millis(100 << excess.min(15)),
        None => Duration::ZERO,
    }
}
