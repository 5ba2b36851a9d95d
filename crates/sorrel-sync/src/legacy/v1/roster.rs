//! The roster of version 1: a grow-only set of signed entries, from which every device computes the same members.

mod admission;
mod entry;
#[cfg(test)]
mod tests;
mod validity;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use admission::Candidate;
pub(crate) use entry::{Change, Cutoff, Entry, EntryId};

use crate::base::identity::{DeviceId, Identity, PublicIdentity};

/// Most entries by one author. It bounds what a removed device can make the others store.
pub(crate) const MAX_ENTRIES_PER_AUTHOR: usize = 1024;

/// A device's relation to the group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Membership {
    Member,
    Removed,
    /// Only void entries add it.
    Void,
}

/// The entries in the order of their arrival, and what follows from them.
#[derive(Clone, Default)]
pub(crate) struct Roster {
    entries: Vec<Entry>,
    entry_ids: Vec<EntryId>,
    is_valid: Vec<bool>,
    devices: BTreeMap<DeviceId, ListedDevice>,
}

#[derive(Clone)]
struct ListedDevice {
    /// The entry that has the device's public identity.
    entry_index: usize,
    membership: Membership,
}

impl Roster {
    /// Rebuilds a roster from entries that were verified before they were stored.
    pub fn from_stored(entries: Vec<Entry>) -> Self {
        let mut roster = Self::default();
        for entry in entries {
            roster.push_entry(entry.compute_id(), entry);
        }
        roster.evaluate_members();
        roster
    }

    /// Adds those of `candidates` that are new and correctly signed by a listed device. An author's
    /// public identity must come before its entries. Returns whether any was added.
    pub fn merge_entries(&mut self, candidates: impl IntoIterator<Item = Entry>) -> bool {
        let previous_length = self.entries.len();
        for entry in candidates {
            let entry_id = entry.compute_id();
            if !self.entry_ids.contains(&entry_id) && self.is_acceptable(&entry) {
                self.push_entry(entry_id, entry);
            }
        }
        let has_changed = self.entries.len() > previous_length;
        if has_changed {
            self.evaluate_members();
        }
        has_changed
    }

    /// Like [`Self::merge_entries`], for entries that may come before the public identities of their authors.
    pub fn merge_unordered_entries(&mut self, entries: &[Entry]) -> bool {
        let mut has_changed = false;
        while self.merge_entries(entries.iter().cloned()) {
            has_changed = true;
        }
        has_changed
    }

    pub fn get_entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn iterate_valid_entries(&self) -> impl Iterator<Item = (EntryId, &Entry)> {
        let indexes = (0..self.entries.len()).filter(|&index| self.is_valid[index]);
        indexes.map(|index| (self.entry_ids[index], &self.entries[index]))
    }

    pub fn list_valid_ids(&self) -> BTreeSet<EntryId> {
        self.iterate_valid_entries().map(|(id, _)| id).collect()
    }

    pub fn get_public_identity(&self, device_id: DeviceId) -> Option<&PublicIdentity> {
        self.entries[self.devices.get(&device_id)?.entry_index].get_public_identity()
    }

    /// Returns the device that added `device_id`.
    fn get_adder(&self, device_id: DeviceId) -> Option<DeviceId> {
        Some(self.entries[self.devices.get(&device_id)?.entry_index].author)
    }

    pub fn get_membership(&self, device_id: DeviceId) -> Option<Membership> {
        Some(self.devices.get(&device_id)?.membership)
    }

    pub fn is_member(&self, device_id: DeviceId) -> bool {
        self.get_membership(device_id) == Some(Membership::Member)
    }

    /// Iterates over every listed device in ID order.
    pub fn iterate_devices(&self) -> impl Iterator<Item = (DeviceId, Membership)> {
        (self.devices.iter()).map(|(&device_id, device)| (device_id, device.membership))
    }

    pub fn iterate_members(&self) -> impl Iterator<Item = DeviceId> {
        self.iterate_devices()
            .filter(|&(_, membership)| membership == Membership::Member)
            .map(|(device_id, _)| device_id)
    }

    /// Lists the members that a removal by the member `author` would have excluded, had a cycle not
    /// voided it: its target, the devices that the target added afterwards, and those that they added.
    pub fn list_targets_of_void_removals(&self, author: DeviceId) -> BTreeSet<DeviceId> {
        let removals = (self.entries.iter())
            .filter(|entry| entry.author == author && entry.get_removed_id().is_some())
            .filter_map(Entry::get_cutoff)
            .filter(|cutoff| self.is_member(author) && self.is_member(cutoff.target));
        let mut targets = BTreeSet::new();
        for cutoff in removals {
            let mut excluded_ids = BTreeSet::from([cutoff.target]);
            // An author's public identity comes before its entries, so one pass finds every descendant.
            for (entry_id, entry) in self.entry_ids.iter().zip(&self.entries) {
                if let Change::Add(public_identity) = &entry.change
                    && excluded_ids.contains(&entry.author)
                    && !cutoff.entry_ids.contains(entry_id)
                    && public_identity.derive_device_id() != author
                    && self.get_adder(public_identity.derive_device_id()) == Some(entry.author)
                {
                    excluded_ids.insert(public_identity.derive_device_id());
                }
            }
            targets.extend(excluded_ids.into_iter().filter(|&id| self.is_member(id)));
        }
        targets
    }

    /// Returns whether `device_id` is removed, and has itself removed each of its removers.
    pub fn is_mutually_removed(&self, device_id: DeviceId) -> bool {
        let entries = self.iterate_valid_entries();
        let removals =
            entries.filter_map(|(_, entry)| Some((entry.author, entry.get_removed_id()?)));
        let removals = BTreeSet::from_iter(removals);
        self.get_membership(device_id) == Some(Membership::Removed)
            && (removals.iter()).all(|&(author, target)| {
                target != device_id || removals.contains(&(target, author))
            })
    }

    /// Merges the admissible `candidates`. Returns a member that `identity` must remove by itself.
    pub fn merge_backlog(
        &mut self,
        identity: &Identity,
        candidates: Vec<Candidate>,
    ) -> Option<DeviceId> {
        let admission = self.admit_entries(identity.device_id, candidates);
        if self.entries.is_empty() {
            self.join_first_group(identity, &admission.entries);
        } else {
            self.merge_unordered_entries(&admission.entries);
        }
        admission.refused_target
    }

    /// Lists the addition of `device_id`, that of its adder, and so on.
    pub fn list_additions(&self, mut device_id: DeviceId) -> Vec<Entry> {
        let mut additions = Vec::new();
        while let Some(device) = self.devices.get(&device_id)
            && device.entry_index > 0
            && additions.len() < self.devices.len()
        {
            additions.push(self.entries[device.entry_index].clone());
            device_id = self.entries[device.entry_index].author;
        }
        additions
    }

    fn join_first_group(&mut self, identity: &Identity, entries: &[Entry]) {
        for creation in entries
            .iter()
            .filter(|entry| matches!(entry.change, Change::Create(_)))
        {
            let mut roster = Self::default();
            if roster.merge_entries([creation.clone()])
                && roster.merge_unordered_entries(entries)
                && roster.get_public_identity(identity.device_id) == Some(&identity.public_identity)
            {
                *self = roster;
                return;
            }
        }
    }

    /// Keeps the entries of removed devices valid that this device had accepted before their removal.
    pub fn keep_accepted_entries(&mut self, identity: &Identity, accepted_ids: &BTreeSet<EntryId>) {
        let (valid_ids, mut voided) = (self.list_valid_ids(), BTreeMap::<_, Vec<_>>::new());
        for (&id, entry) in self.entry_ids.iter().zip(&self.entries) {
            let may_keep = self.is_member(identity.device_id)
                && self.get_membership(entry.author) == Some(Membership::Removed);
            if may_keep && accepted_ids.contains(&id) && !valid_ids.contains(&id) {
                voided.entry(entry.author).or_default().push(id);
            }
        }
        for (target, entry_ids) in voided {
            let cutoff = Cutoff {
                target,
                heads: Vec::new(),
                contiguous_seq: 0,
                awaited_seq: 0,
                entry_ids,
                roster_length: self.entries.len(),
            };
            self.merge_entries([Entry::sign(identity, Change::Keep(cutoff))]);
        }
    }

    fn has_room_for(&self, author: DeviceId) -> bool {
        let authored = self.entries.iter().filter(|entry| entry.author == author);
        authored.count() < MAX_ENTRIES_PER_AUTHOR
    }

    fn is_acceptable(&self, entry: &Entry) -> bool {
        let author_public_identity = match &entry.change {
            Change::Create(public_identity) => {
                let is_first =
                    self.entries.is_empty() && public_identity.derive_device_id() == entry.author;
                is_first.then_some(public_identity)
            }
            _ => self.get_public_identity(entry.author),
        };
        entry.is_within_limits()
            && self.has_room_for(entry.author)
            && author_public_identity.is_some_and(|public_identity| entry.verify(public_identity))
    }

    fn push_entry(&mut self, entry_id: EntryId, entry: Entry) {
        if let Some(public_identity) = entry.get_public_identity() {
            let device = ListedDevice {
                entry_index: self.entries.len(),
                membership: Membership::Void,
            };
            self.devices
                .entry(public_identity.derive_device_id())
                .or_insert(device);
        }
        self.entry_ids.push(entry_id);
        self.entries.push(entry);
    }

    fn evaluate_members(&mut self) {
        self.is_valid = validity::evaluate_entries(&self.entries, &self.entry_ids);
        let removed_ids: BTreeSet<_> = (self.iterate_valid_entries())
            .filter_map(|(_, entry)| entry.get_removed_id())
            .collect();
        for device in self.devices.values_mut() {
            device.membership = Membership::Void;
        }
        // In reverse, so that the entry of a device that was added twice is the first valid one.
        for (entry_index, entry) in self.entries.iter().enumerate().rev() {
            if let (true, Some(public_identity)) =
                (self.is_valid[entry_index], entry.get_public_identity())
            {
                let device_id = public_identity.derive_device_id();
                let membership = match removed_ids.contains(&device_id) {
                    true => Membership::Removed,
                    false => Membership::Member,
                };
                let device = ListedDevice {
                    entry_index,
                    membership,
                };
                self.devices.insert(device_id, device);
            }
        }
    }
}
