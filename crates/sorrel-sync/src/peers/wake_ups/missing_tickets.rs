//! A copy's search for the tickets that peers have announced only to its original.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use super::WakeUps;
use super::ticket_slots::Lookup;
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::roster::Roster;
use crate::roster::group::Group;
use crate::transport::context::Context;

#[derive(Default)]
pub(super) struct MissingTickets {
    /// The peers whose slots this copy has yet to read.
    due_ids: Cached<BTreeSet<DeviceId>>,
    lookups: BTreeMap<DeviceId, Box<Lookup>>,
}

impl MissingTickets {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        (self.due_ids).transfer_state(database, Singleton::DueTicketLookups, direction)
    }

    /// Iterates over the peers with an open lookup that the relay has not failed.
    pub fn iterate_busy_ids(&self) -> impl Iterator<Item = DeviceId> {
        (self.lookups.iter()).filter_map(|(&id, lookup)| (!lookup.has_failed()).then_some(id))
    }
}

impl WakeUps {
    /// Makes a lookup due for each peer from another directory. This device has joined `group` as a copy.
    pub fn schedule_ticket_lookups(&mut self, group: &Group, roster: &Roster) {
        let peer_ids = group.iterate_peer_ids();
        *self.missing_tickets.due_ids =
            (peer_ids.filter(|&id| roster.get_holder_id(id) != group.own_holder_id)).collect();
    }

    /// Reads the slots of each such peer that has no ticket, in the epochs that it shares with this device.
    pub fn drive_ticket_lookups(
        &mut self,
        group: &Group,
        roster: &Roster,
        context: &mut Context,
    ) -> StorageResult {
        let MissingTickets { due_ids, lookups } = &mut self.missing_tickets;
        for peer_id in Vec::from_iter(due_ids.iter().copied()) {
            if let Some(listing) = roster.get_listing(peer_id)
                && group.peers.contains_key(&peer_id)
                && !self.tickets.contains_key(&peer_id)
            {
                let epochs = listing.first_epoch.max(roster.get_first_epoch())..=group.epoch;
                let lookup = match lookups.entry(peer_id) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => {
                        entry.insert(Lookup::new(peer_id, &epochs, None, context)?.into())
                    }
                };
                if !lookup.poll(context)? {
                    continue;
                }
                if let Some(ticket) = lookup.found_ticket.take() {
                    self.peers.entry(peer_id).or_default();
                    self.tickets.insert(peer_id, ticket);
                }
            }
            due_ids.remove(&peer_id);
        }
        lookups.retain(|peer_id, _| due_ids.contains(peer_id));
        Ok(())
    }
}
