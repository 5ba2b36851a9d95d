//! The device's own mailboxes: which it reads, and when they count as drained.
//!
//! A removed device knows the write key of every member's mailbox, so each member moves to a new
//! generation. It keeps reading an old one while a peer may write to it, and drains it once more.
//! After that it still reads it with limited credit, because a backup or a clone of a peer may not
//! know of the move. Generation 0, the home mailbox, is the one address that every backup has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sorrel_wire::ReadAuthorization;
use sorrel_wire::frame::Tag;
use sorrel_wire::mailbox::SubscribeRequest;

use super::Device;
use crate::roster::Membership;
use crate::storage::Storage;
use crate::time::Backoff;
use crate::timing::FAILURE_BACKOFF;

/// Cells that the relay may push ahead of the device's commits.
const CREDIT_CELLS: u32 = 2048;

/// Cells of non-members that are read per connection from a mailbox that is no longer in use.
const LIMITED_CREDIT_CELLS: u32 = 256;

/// Earlier generations that are read besides the home mailbox. With the current one and two for each
/// of 49 peers, they fill the 128 subscriptions of a connection.
const RETAINED_GENERATION_COUNT: u32 = 28;

#[derive(Default)]
pub(super) struct Subscriptions {
    by_generation: BTreeMap<u32, OpenSubscription>,
    backoff: Backoff,
    /// [`FragmentCounters::change_count`](crate::state::FragmentCounters) when the current drain
    /// began. `None` once it has completed.
    pub drain_start: Option<u64>,
    /// The backlog has arrived, and this commit has left a part of it in the spool.
    pub is_emptying_spool: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct OpenSubscription {
    tag: Tag,
    /// The drain epoch in which it was opened, or `None` if its credit is limited.
    drain_epoch: Option<u64>,
}

impl Subscriptions {
    pub fn clear(&mut self) {
        self.by_generation.clear();
    }

    pub fn is_limited(&self, tag: Tag) -> bool {
        let drain_epoch = None;
        (self.by_generation.values()).any(|open| *open == OpenSubscription { tag, drain_epoch })
    }
}

impl<S: Storage> Device<S> {
    /// Returns whether every cell that was confirmed before the last [`Self::request_drain`] and
    /// before this connection opened has arrived, and has left the spool.
    pub(super) fn is_drained(&self) -> bool {
        let mailboxes = &self.state.core.mailboxes;
        let mut generations = mailboxes.previous.keys().chain([&mailboxes.generation]);
        !self.subscriptions.is_emptying_spool
            && generations.all(|generation| {
                self.subscriptions
                    .by_generation
                    .get(generation)
                    .is_some_and(|open| {
                        open.drain_epoch == Some(mailboxes.drain_epoch)
                            && self.session.is_caught_up(open.tag)
                    })
            })
    }

    /// Returns whether the mailboxes with limited credit have no more cells for this connection.
    pub(super) fn are_old_mailboxes_drained(&self) -> bool {
        self.iterate_old_generations().all(|generation| {
            let open = self.subscriptions.by_generation.get(&generation);
            open.is_some_and(|open| {
                self.session.is_caught_up(open.tag) || self.session.is_out_of_credit(open.tag)
            })
        })
    }

    pub(super) fn request_drain(&mut self) {
        self.state.core.mailboxes.drain_epoch += 1;
    }

    /// Moves to a mailbox that no removed device knows.
    pub(super) fn move_mailbox(&mut self) {
        // Counting the removed devices keeps a restored device from returning to a generation that
        // it announced, before the restore, to a device that was removed later.
        let devices = self.state.roster.iterate_devices();
        let removed_count = devices
            .filter(|&(_, membership)| membership != Membership::Member)
            .count();
        let next_generation = self.state.core.mailboxes.generation.saturating_add(1);
        self.adopt_generation(next_generation.max(removed_count as u32));
    }

    /// Makes `generation` the current mailbox, if it is newer.
    pub(super) fn adopt_generation(&mut self, generation: u32) {
        if generation > self.state.core.mailboxes.generation {
            let mailboxes = &mut self.state.core.mailboxes;
            mailboxes.previous.insert(mailboxes.generation, true);
            mailboxes.generation = generation;
        }
    }

    /// Opens and closes subscriptions until they match the mailboxes to read.
    pub(super) fn update_subscriptions(&mut self, failed_tags: &[Tag]) {
        self.update_previous_mailboxes();
        let mut required: BTreeMap<_, _> = (self.iterate_old_generations())
            .map(|generation| (generation, None))
            .collect();
        let subscriptions = &mut self.subscriptions;
        let open_count = subscriptions.by_generation.len();
        subscriptions
            .by_generation
            .retain(|_, open| !failed_tags.contains(&open.tag));
        if subscriptions.by_generation.len() < open_count {
            subscriptions
                .backoff
                .record_failure(self.timers.now, FAILURE_BACKOFF, &mut self.rng);
        }

        let mailboxes = &self.state.core.mailboxes;
        for &generation in mailboxes.previous.keys().chain([&mailboxes.generation]) {
            required.insert(generation, Some(mailboxes.drain_epoch));
        }
        subscriptions.by_generation.retain(|generation, open| {
            let is_required = required.get(generation) == Some(&open.drain_epoch);
            if !is_required {
                self.session.unsubscribe(open.tag, &mut self.rng);
            }
            is_required
        });
        required.retain(|generation, _| !subscriptions.by_generation.contains_key(generation));
        if required.is_empty() {
            if subscriptions
                .by_generation
                .values()
                .all(|open| self.session.is_caught_up(open.tag))
            {
                subscriptions.backoff = Backoff::default();
            }
        } else if self.session.can_subscribe(&self.timers)
            && subscriptions.backoff.is_ready(&self.timers)
        {
            subscriptions
                .drain_start
                .get_or_insert(self.state.core.fragments.change_count);
            for (generation, drain_epoch) in required {
                let credit_cells = drain_epoch.map_or(LIMITED_CREDIT_CELLS, |_| CREDIT_CELLS);
                let read_key = self.identity.derive_read_key(generation);
                let request = SubscribeRequest {
                    authorization: ReadAuthorization::Key(read_key),
                    credit_cells,
                    should_seal: false,
                };
                let tag = (self.session).subscribe(&request, self.timers.now, &mut self.rng);
                subscriptions
                    .by_generation
                    .insert(generation, OpenSubscription { tag, drain_epoch });
            }
        }
    }

    fn iterate_old_generations(&self) -> impl Iterator<Item = u32> {
        let current = self.state.core.mailboxes.generation;
        let oldest = current.saturating_sub(RETAINED_GENERATION_COUNT);
        (oldest > 0).then_some(0).into_iter().chain(oldest..current)
    }

    /// Announces a move to each peer that is ready for it, and finds the mailboxes still in use.
    fn update_previous_mailboxes(&mut self) {
        let current = self.state.core.mailboxes.generation;
        if current == 0 {
            return;
        }
        let mut in_use = BTreeSet::new();
        for peer in self
            .state
            .peers
            .values_mut()
            .filter(|peer| peer.is_recipient())
        {
            let announced = peer.exchange.announced_generation;
            if announced < current && peer.exchange.acknowledged_generation == announced {
                peer.exchange.announced_generation = current;
                self.timers
                    .start(&mut peer.exchange.status_due, Duration::ZERO);
            }
            in_use.extend([
                peer.exchange.acknowledged_generation,
                peer.exchange.announced_generation,
            ]);
        }
        in_use.remove(&current);

        let previous = &self.state.core.mailboxes.previous;
        let is_drained = self.is_drained();
        let mut updated: BTreeMap<_, _> = in_use
            .into_iter()
            .map(|generation| (generation, true))
            .collect();
        let mut needs_drain = false;
        for (&generation, &was_in_use) in previous {
            if !updated.contains_key(&generation) && (was_in_use || !is_drained) {
                updated.insert(generation, false);
                needs_drain |= was_in_use;
            }
        }
        if updated != *previous {
            self.state.core.mailboxes.previous = updated;
        }
        if needs_drain {
            self.request_drain();
        }
    }
}
