//! Wakes the peers that have no connection, through the notifier (`journal/decisions/wake-ups.md`).
//!
//! Each status says whether its sender is *listening*: it stays connected, so nothing need wake it. A
//! device that stops listening says so in another status. If its connection ends first, the gateway
//! sends its *will*, a request that wakes the device itself, and it says so then.
//!
//! Wake-ups only save time. No delivery depends on one.

mod call;
mod missing_tickets;
mod registration;
mod ticket_slots;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sorrel_wire::notifier::{MAX_TICKET_BYTES, NotifierOperation, WakeTicket};

use self::call::{Call, seal_operation};
use self::missing_tickets::MissingTickets;
pub use self::registration::PushState;
pub(crate) use self::registration::Registration;
#[cfg(test)]
pub(crate) use self::registration::StoredRegistration;
use self::ticket_slots::Lookup;
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::identity::DeviceId;
use crate::base::record::BlobId;
use crate::base::storage::StorageResult;
use crate::base::time::{Backoff, Instant};
use crate::base::timers::{Timer, Timers};
use crate::base::timing::{NOTIFIER_BACKOFF, WAKE_REPEAT_DELAY, WAKE_REQUEST_INTERVAL};
use crate::message::Status;
use crate::roster::group::Group;
use crate::transport::context::Context;

#[derive(Default)]
pub(crate) struct WakeUps {
    /// Stored apart from `peers`, which changes with every blob.
    tickets: Cached<BTreeMap<DeviceId, WakeTicket>>,
    /// Has only the peers that have a ticket, or have had this device's listening status.
    peers: Cached<BTreeMap<DeviceId, PeerWakeUps>>,
    /// For each own ID whose last blob is silent: its last blob that is not, or 0.
    wake_seqs: Cached<BTreeMap<DeviceId, u64>>,
    attempts: BTreeMap<DeviceId, Attempt>,
    missing_tickets: MissingTickets,
    /// The ticket of the connection's will.
    will: Option<WakeTicket>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PeerWakeUps {
    /// Of the last status that was applied.
    status_counter: u64,
    is_listening: bool,
    /// The last status to the peer has said that this device is listening.
    expects_listening: bool,
    /// What waits for the peer. A value that changes needs a new wake-up.
    causes: BTreeMap<Cause, u64>,
    change_count: u64,
    /// The notifier has answered a request that followed this many changes.
    reported_count: u64,
    /// The notifier or the push service may have lost the wake-up, so it is requested once more.
    repeat_at: Option<Instant>,
}

/// A kind of thing that waits for a peer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Cause {
    Blobs,
    /// Its mailbox has no room for more.
    FullMailbox,
    RepairRequest,
    RepairAnswer,
    /// It must give new members its ticket, and revoke that of removed ones.
    RosterChange,
}

/// This process's work on a due wake-up.
struct Attempt {
    due_since: Instant,
    /// With the `change_count` that it reports.
    call: Option<(Call, u64)>,
    /// A copy's search for the successor of a rejected ticket.
    lookup: Option<Box<Lookup>>,
    next_request_at: Instant,
    backoff: Backoff,
    is_waiting_for_peer: bool,
}

impl WakeUps {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.tickets
            .transfer_state(database, Singleton::WakeTickets, direction)?;
        self.missing_tickets.transfer_state(database, direction)?;
        self.wake_seqs
            .transfer_state(database, Singleton::SilentBlobs, direction)?;
        self.peers
            .transfer_state(database, Singleton::WakeUps, direction)
    }

    pub fn enter_epoch(&mut self, group: &Group) {
        self.tickets.retain(|id, _| group.peers.contains_key(id));
        self.peers.retain(|id, _| group.peers.contains_key(id));
    }

    /// The peers count their statuses to a new identity from the start.
    pub fn restart_counters(&mut self) {
        for peer in self.peers.values_mut() {
            (peer.status_counter, peer.expects_listening) = (0, false);
        }
    }

    /// Records the new own blob `id`.
    pub fn record_send(&mut self, id: BlobId, is_silent: bool) {
        match (is_silent, self.wake_seqs.contains_key(&id.sender)) {
            (true, false) => drop(self.wake_seqs.insert(id.sender, id.seq - 1)),
            (false, true) => drop(self.wake_seqs.remove(&id.sender)),
            _ => {}
        }
    }

    /// Returns the last blob of the own ID `sender` that may wake a peer.
    pub fn get_wake_seq(&self, sender: DeviceId) -> u64 {
        self.wake_seqs.get(&sender).copied().unwrap_or(u64::MAX)
    }

    /// Lists the peers that can be woken.
    pub fn list_peer_ids(&self) -> Vec<DeviceId> {
        self.tickets.keys().copied().collect()
    }

    /// Returns whether a request or the will's removal is pending, and no failure delays it.
    pub fn is_busy(&self, context: &Context) -> bool {
        self.iterate_backlog(context).next().is_some() || is_will_removal_due(context)
    }

    /// Iterates over the peers with such a request, and the changes that are not reported.
    pub fn iterate_backlog(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (DeviceId, Range<u64>)> {
        self.attempts
            .iter()
            .filter_map(|(&peer_id, attempt)| {
                let peer = self.peers.get(&peer_id)?;
                let is_busy = !attempt.backoff.has_failed()
                    && !attempt.lookup.as_deref().is_some_and(Lookup::has_failed)
                    && (attempt.call.is_some()
                        || peer.is_due() && !(attempt.is_waiting_for_peer && context.is_listening));
                is_busy.then_some((peer_id, peer.reported_count..peer.change_count))
            })
            .chain(self.missing_tickets.iterate_busy_ids().map(|id| (id, 0..1)))
    }

    /// Applies a status of any epoch: a peer that has slept through a roster change can still be woken.
    pub fn apply_status(&mut self, peer_id: DeviceId, status: &Status) {
        let update = status.inventory.as_ref().map(|inventory| {
            let ticket = inventory.wake_ticket.as_ref();
            ticket.filter(|ticket| ticket.ciphertext.len() <= MAX_TICKET_BYTES)
        });
        let known_counter = self.peers.get(&peer_id).map(|peer| peer.status_counter);
        if known_counter.map_or(update.flatten().is_none(), |known| known >= status.counter) {
            return;
        }
        let peer = self.peers.entry(peer_id).or_default();
        (peer.status_counter, peer.is_listening) = (status.counter, status.is_listening);
        if let Some(ticket) = update.filter(|ticket| *ticket != self.tickets.get(&peer_id)) {
            // A request with the previous ticket may have been rejected.
            peer.change_count += 1;
            match ticket {
                Some(ticket) => self.tickets.insert(peer_id, ticket.clone()),
                None => self.tickets.remove(&peer_id),
            };
        }
    }

    /// Returns whether the last status to `peer_id` has said that this device is listening.
    pub fn expects_listening(&self, peer_id: DeviceId) -> bool {
        let peer = self.peers.get(&peer_id);
        peer.is_some_and(|peer| peer.expects_listening)
    }

    /// Records what a status to `peer_id` says.
    pub fn record_sent_status(&mut self, peer_id: DeviceId, is_listening: bool) {
        if self.expects_listening(peer_id) != is_listening {
            self.peers.entry(peer_id).or_default().expects_listening = is_listening;
        }
    }

    /// Makes a status due for each peer that expects this device to be listening.
    pub fn announce_departure(&self, timers: &mut Timers) {
        for (&peer_id, _) in self.peers.iter().filter(|(_, peer)| peer.expects_listening) {
            timers.start(Timer::Status(peer_id), Duration::ZERO);
        }
    }

    /// Records whether something of the kind `cause` is in the mailbox of a peer that can be woken.
    pub fn record_cause(&mut self, peer_id: DeviceId, cause: Cause, value: Option<u64>) {
        if self.peers[&peer_id].causes.get(&cause) == value.as_ref() {
            return;
        }
        let peer = self.peers.entry(peer_id).or_default();
        match value {
            Some(value) => {
                peer.causes.insert(cause, value);
                peer.change_count += 1;
            }
            None => drop(peer.causes.remove(&cause)),
        }
        if peer.causes.is_empty() {
            (peer.reported_count, peer.repeat_at) = (peer.change_count, None);
        }
    }

    /// Requests the wake-ups that are due. `get_heard_at` returns when a peer's last cell arrived.
    /// The successor of a rejected ticket is searched in the slots of `lookup_epochs`.
    pub fn drive(
        &mut self,
        get_heard_at: impl Fn(DeviceId) -> Instant,
        lookup_epochs: Option<RangeInclusive<u64>>,
        context: &mut Context,
    ) -> StorageResult {
        let now = context.timers.get_now();
        for peer_id in Vec::from_iter(self.attempts.keys().copied()) {
            self.poll_call(peer_id, lookup_epochs.as_ref(), context)?;
            self.poll_lookup(peer_id, context)?;
        }
        self.attempts.retain(|id, _| self.tickets.contains_key(id));
        for peer_id in self.list_peer_ids() {
            let peer = &self.peers[&peer_id];
            let is_repeat_due = peer.repeat_at.is_some_and(|repeat_at| repeat_at <= now);
            if peer.is_due() || is_repeat_due {
                self.request_wake_up(peer_id, get_heard_at(peer_id), context);
                continue;
            }
            if let Some(repeat_at) = peer.repeat_at {
                context.timers.start_at(Timer::WakeUp, repeat_at);
            }
            if let Some(attempt) = self.attempts.get(&peer_id)
                && attempt.call.is_none()
                && attempt.next_request_at <= now
            {
                self.attempts.remove(&peer_id);
            }
        }
        Ok(())
    }

    /// Keeps a will on the connection while a peer expects this device to be listening. With
    /// `has_unconfirmed_status`, the status that ends that may not have reached the relay.
    pub fn update_will(
        &mut self,
        ticket: Option<&WakeTicket>,
        has_unconfirmed_status: bool,
        context: &mut Context,
    ) {
        if !context.session.has_will() {
            self.will = None;
        }
        let is_needed =
            context.is_listening && self.peers.values().any(|peer| peer.expects_listening);
        let ticket = ticket.filter(|_| is_needed);
        if ticket == self.will.as_ref() || ticket.is_none() && has_unconfirmed_status {
            return;
        }
        let request = ticket.and_then(|ticket| {
            let operation = NotifierOperation::Wake(ticket.ciphertext.clone());
            Some(seal_operation(&ticket.notifier_key, &operation, context)?.1)
        });
        context.session.set_will(request);
        self.will = ticket.cloned();
    }

    fn request_wake_up(&mut self, peer_id: DeviceId, heard_at: Instant, context: &mut Context) {
        let now = context.timers.get_now();
        let attempt = self.attempts.entry(peer_id).or_insert(Attempt {
            due_since: now,
            call: None,
            lookup: None,
            next_request_at: now,
            backoff: Backoff::default(),
            is_waiting_for_peer: false,
        });
        // A peer's gateway may have crashed with its will, and only a process that stays connected
        // would notice the silence.
        let silence_deadline =
            attempt.due_since.max(heard_at) + context.timing.get_answer_timeout();
        let is_listening = self.peers[&peer_id].is_listening && context.is_listening;
        attempt.is_waiting_for_peer = is_listening && now < silence_deadline;
        if attempt.is_waiting_for_peer {
            return context.timers.start_at(Timer::WakeUp, silence_deadline);
        }
        if is_listening {
            self.peers.entry(peer_id).or_default().is_listening = false;
        }
        if now < attempt.next_request_at {
            context
                .timers
                .start_at(Timer::WakeUp, attempt.next_request_at);
        } else if attempt.call.is_none()
            && attempt.lookup.is_none()
            && context.session.can_call_notifier()
        {
            let ticket = &self.tickets[&peer_id];
            let operation = NotifierOperation::Wake(ticket.ciphertext.clone());
            let call = Call::start(&ticket.notifier_key, &operation, context);
            let change_count = self.peers[&peer_id].change_count;
            attempt.call = call.map(|call| (call, change_count));
            attempt.next_request_at = now + WAKE_REQUEST_INTERVAL;
            if attempt.call.is_none() {
                self.attempts.remove(&peer_id);
                self.tickets.remove(&peer_id);
            }
        }
    }

    fn poll_call(
        &mut self,
        peer_id: DeviceId,
        lookup_epochs: Option<&RangeInclusive<u64>>,
        context: &mut Context,
    ) -> StorageResult {
        let Some(attempt) = self.attempts.get_mut(&peer_id) else {
            return Ok(());
        };
        let Some((outcome, change_count)) = (attempt.call.as_ref())
            .and_then(|(call, change_count)| Some((call.poll(context)?, *change_count)))
        else {
            return Ok(());
        };
        attempt.call = None;
        if outcome.is_retryable() {
            let delay = attempt
                .backoff
                .draw_delay(NOTIFIER_BACKOFF, &mut context.rng);
            attempt.next_request_at = context.timers.get_now() + delay;
            return Ok(());
        }
        attempt.backoff = Backoff::default();
        let Some(peer) = self.peers.get_mut(&peer_id) else {
            return Ok(());
        };
        if outcome.is_ticket_invalid() && change_count == peer.change_count {
            if let Some((epochs, ticket)) = lookup_epochs.zip(self.tickets.get(&peer_id)) {
                attempt.lookup =
                    Some(Lookup::new(peer_id, epochs, Some(ticket.clone()), context)?.into());
                return Ok(());
            }
            self.tickets.remove(&peer_id);
        }
        let is_first = change_count > peer.reported_count;
        peer.reported_count = peer.reported_count.max(change_count);
        peer.repeat_at = (is_first && outcome.is_accepted())
            .then(|| context.timers.get_now() + WAKE_REPEAT_DELAY);
        Ok(())
    }

    /// Replaces or deletes the rejected ticket once the lookup has ended. The wake-up stays due.
    fn poll_lookup(&mut self, peer_id: DeviceId, context: &mut Context) -> StorageResult {
        let Some(attempt) = self.attempts.get_mut(&peer_id) else {
            return Ok(());
        };
        // A status or another process may have replaced the ticket.
        let Some(mut lookup) = (attempt.lookup.take())
            .filter(|lookup| lookup.invalid_ticket.as_ref() == self.tickets.get(&peer_id))
        else {
            return Ok(());
        };
        if !lookup.poll(context)? {
            attempt.lookup = Some(lookup);
            return Ok(());
        }
        match (lookup.found_ticket).filter(|ticket| Some(ticket) != lookup.invalid_ticket.as_ref())
        {
            Some(ticket) => self.tickets.insert(peer_id, ticket),
            None => self.tickets.remove(&peer_id),
        };
        Ok(())
    }
}

impl PeerWakeUps {
    fn is_due(&self) -> bool {
        !self.causes.is_empty() && self.reported_count < self.change_count
    }
}

/// Returns whether the connection has a will although the device has stopped listening.
pub(crate) fn is_will_removal_due(context: &Context) -> bool {
    !context.is_listening && context.session.has_will()
}
