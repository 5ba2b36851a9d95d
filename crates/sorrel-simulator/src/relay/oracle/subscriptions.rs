//! Checks what subscriptions push.

use std::collections::BTreeSet;
use std::time::Duration;

use sorrel_wire::frame::Tag;
use sorrel_wire::mailbox::{Ack, Push};
use sorrel_wire::{ReadPosition, ReaderToken};

use super::{CellIndex, CellRecord, MailboxIndex, Oracle};
use crate::relay::violation::Violation;
use crate::relay::world::World;

/// How long an open subscription may withhold a cell, a token or a seal. It covers a lease that
/// expires, and several rounds of anti-entropy on a lossy network.
const MAX_PUSH_DELAY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct SubscriptionRecord {
    mailbox: MailboxIndex,
    opened_at: Duration,
    should_seal: bool,
    is_ordered: bool,
    has_pushed: bool,
    is_sealed: bool,
    pushed_cells: BTreeSet<CellIndex>,
    own_tokens: BTreeSet<ReaderToken>,
    /// Its own and the reported tokens, and all that they replace.
    covered_tokens: BTreeSet<ReaderToken>,
    /// This many of the mailbox's confirmed cells have passed the check for freshness.
    fresh_count: usize,
    /// From its loss notice, or 0.
    pub shard_loss_number: u32,
}

impl SubscriptionRecord {
    /// Returns whether the subscriber has the cell, or knows of its loss or of another reader's ack.
    fn has_seen(&self, index: CellIndex, cell: &CellRecord) -> bool {
        self.pushed_cells.contains(&index)
            || (cell.prior_loss_number).is_some_and(|number| number < self.shard_loss_number)
            || (cell.ack_tokens.iter()).any(|token| self.covered_tokens.contains(token))
    }
}

impl Oracle {
    pub fn open_subscription(
        &mut self,
        now: Duration,
        tag: Tag,
        mailbox: MailboxIndex,
        should_seal: bool,
    ) {
        self.mailboxes[mailbox.0].is_seal_requested |= should_seal;
        let record = SubscriptionRecord {
            mailbox,
            opened_at: now,
            should_seal,
            ..SubscriptionRecord::default()
        };
        self.subscriptions.insert(tag, record);
    }

    /// Makes the subscription `tag` an ordered one. Of the cells through `position`, it may omit only
    /// those that an earlier one has pushed.
    pub fn resume_subscription(&mut self, tag: Tag, position: ReadPosition) {
        let subscription = (self.subscriptions.get_mut(&tag)).expect("the subscription is open");
        let mailbox = &self.mailboxes[subscription.mailbox.0];
        let rank_cell = |cell_id| mailbox.write_key.rank_cell(cell_id);
        let is_passed = |index: &&CellIndex| {
            Some(rank_cell(self.cells[index.0].id)) <= position.after.map(rank_cell)
        };
        subscription.is_ordered = true;
        (subscription.pushed_cells).extend(mailbox.ordered_cells.iter().filter(is_passed));
    }

    pub fn record_ack(&mut self, tag: Tag, ack: &Ack) {
        let Some(update) = &ack.token_update else {
            return;
        };
        let subscription = (self.subscriptions.get_mut(&tag)).expect("the subscription is open");
        let mailbox = subscription.mailbox;
        subscription.own_tokens.insert(update.token);
        let tokens = &mut self.mailboxes[mailbox.0].tokens;
        tokens.record_update(update);
        tokens.cover_token(&mut subscription.covered_tokens, update.token);
        for cell_id in &ack.cell_ids {
            let index = self.index_cell(mailbox, *cell_id);
            self.cells[index.0].ack_tokens.push(update.token);
        }
    }

    pub fn check_push(
        &mut self,
        world: &mut World,
        tag: Tag,
        push: &Push,
    ) -> Result<(), Violation> {
        let mailbox = self.subscriptions[&tag].mailbox;
        let cells = (push.cells.iter()).map(|cell| self.verify_cell(mailbox, cell));
        let cells = cells.collect::<Result<Vec<_>, _>>()?;
        let subscription = (self.subscriptions.get_mut(&tag)).expect("the subscription is open");
        for index in &cells {
            let is_new = subscription.pushed_cells.insert(*index);
            if !is_new && !self.cells[index.0].is_removal_requested() {
                return Err(Violation::DuplicatePush(tag, *index));
            }
        }
        if subscription.is_ordered {
            self.mailboxes[mailbox.0].ordered_cells.extend(cells);
        }
        let tokens = &self.mailboxes[mailbox.0].tokens;
        for token in &push.tokens {
            if !tokens.is_issued(token)
                || subscription.own_tokens.contains(token) && tokens.has_one_source(token)
            {
                return Err(Violation::UnexpectedToken(tag));
            }
            tokens.cover_token(&mut subscription.covered_tokens, *token);
        }
        world.statistics.reported_tokens += push.tokens.len() as u64;
        subscription.is_sealed = push.is_sealed;
        if push.is_sealed && !self.mailboxes[mailbox.0].is_seal_requested {
            return Err(Violation::FalselySealed(mailbox));
        }
        let (opened_at, should_seal) = (subscription.opened_at, subscription.should_seal);
        if !std::mem::replace(&mut subscription.has_pushed, true) {
            self.check_record(tag, opened_at)?;
        }
        if push.is_caught_up {
            let now = world.get_now();
            world.statistics.caught_up_subscriptions += 1;
            world.statistics.final_drains += u64::from(should_seal);
            self.check_snapshot(tag, if should_seal { now } else { opened_at })?;
            if should_seal {
                self.record_final_drain(now, tag);
            }
        }
        Ok(())
    }

    /// Checks that a subscription that has not stalled since `resumed_at` has reported what was
    /// confirmed a while ago.
    pub fn check_freshness(
        &mut self,
        now: Duration,
        tag: Tag,
        resumed_at: Duration,
    ) -> Result<(), Violation> {
        let Some(horizon) = (now.checked_sub(MAX_PUSH_DELAY)).filter(|time| *time >= resumed_at)
        else {
            return Ok(());
        };
        let subscription = (self.subscriptions.get_mut(&tag)).expect("the subscription is open");
        let confirmed_cells = &self.mailboxes[subscription.mailbox.0].confirmed_cells;
        while let Some(&(index, confirmed_at)) = confirmed_cells.get(subscription.fresh_count)
            && confirmed_at <= horizon
        {
            let cell = &self.cells[index.0];
            if !subscription.has_seen(index, cell) && cell.released_at.is_none() {
                return Err(Violation::StaleSubscription(tag, index));
            }
            subscription.fresh_count += 1;
        }
        self.check_record(tag, horizon)
    }

    /// Checks that the subscription has reported the seal and the tokens confirmed by `horizon`.
    fn check_record(&self, tag: Tag, horizon: Duration) -> Result<(), Violation> {
        let subscription = &self.subscriptions[&tag];
        let mailbox = &self.mailboxes[subscription.mailbox.0];
        let is_due =
            subscription.should_seal || mailbox.sealed_at.is_some_and(|time| time <= horizon);
        if is_due && !subscription.is_sealed {
            return Err(Violation::UnreportedSeal(tag));
        }
        let mut tokens = mailbox.confirmed_tokens.iter();
        match tokens
            .any(|(token, time)| *time <= horizon && !subscription.covered_tokens.contains(token))
        {
            true => Err(Violation::UnreportedToken(tag)),
            false => Ok(()),
        }
    }

    /// Checks that the subscription has seen each cell confirmed by `horizon`. One that it has omitted
    /// because of a release moves `horizon` to just before that release was sent.
    fn check_snapshot(&self, tag: Tag, mut horizon: Duration) -> Result<(), Violation> {
        let subscription = &self.subscriptions[&tag];
        for &(index, confirmed_at) in &self.mailboxes[subscription.mailbox.0].confirmed_cells {
            let cell = &self.cells[index.0];
            if confirmed_at > horizon || subscription.has_seen(index, cell) {
                continue;
            }
            match cell.released_at {
                Some(time) => horizon = horizon.max(time - Duration::from_nanos(1)),
                None if cell.ack_tokens.is_empty() || confirmed_at > subscription.opened_at => {
                    return Err(Violation::PrematureCaughtUp(tag, index));
                }
                None => return Err(Violation::UnreportedToken(tag)),
            }
        }
        self.check_record(tag, horizon)
    }

    fn record_final_drain(&mut self, now: Duration, tag: Tag) {
        let subscription = &self.subscriptions[&tag];
        let mailbox = &mut self.mailboxes[subscription.mailbox.0];
        mailbox.sealed_at.get_or_insert(now);
        let cells =
            (mailbox.final_cells).get_or_insert_with(|| mailbox.cells.iter().copied().collect());
        cells.retain(|index| {
            let cell = &self.cells[index.0];
            subscription.has_seen(*index, cell) || cell.released_at.is_some()
        });
    }
}
