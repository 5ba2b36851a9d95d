//! Which entries of a roster are valid. The result depends on the set of entries, not their order.
//!
//! An entry is valid if a valid entry admits its author, and no valid removal of the author voids
//! it. Entries can depend on each other in a cycle, so verdicts propagate until none changes, and
//! [`Evaluation::break_cycle`] then decides against the party with the lowest rank.

use std::collections::{BTreeMap, BTreeSet};

use super::entry::{Change, Entry, EntryId};
use crate::base::identity::DeviceId;

/// Returns for each of `entries` whether it is valid. `entry_ids` has their IDs.
pub(super) fn evaluate_entries(entries: &[Entry], entry_ids: &[EntryId]) -> Vec<bool> {
    let mut evaluation = Evaluation::new(entries, entry_ids);
    while evaluation.verdicts.contains(&None) {
        if !evaluation.propagate_verdicts() {
            evaluation.break_cycle();
        }
    }
    evaluation.verdicts.into_iter().flatten().collect()
}

#[derive(Clone)]
struct Evaluation<'roster> {
    entries: &'roster [Entry],
    entry_ids: &'roster [EntryId],
    /// Whether each entry is valid, once that is decided.
    verdicts: Vec<Option<bool>>,
    /// Indexes of the entries that admit, remove or keep each device.
    indexes_by_subject: BTreeMap<DeviceId, Vec<usize>>,
}

impl<'roster> Evaluation<'roster> {
    fn new(entries: &'roster [Entry], entry_ids: &'roster [EntryId]) -> Self {
        let mut indexes_by_subject = BTreeMap::<_, Vec<_>>::new();
        let mut verdicts = Vec::new();
        for (index, entry) in entries.iter().enumerate() {
            let (subject, verdict) = match &entry.change {
                Change::Create(public_identity) => (public_identity.derive_device_id(), Some(true)),
                Change::Add(public_identity) => (public_identity.derive_device_id(), None),
                Change::Remove(cutoff) | Change::Keep(cutoff) => {
                    let is_about_author = cutoff.target == entry.author;
                    (cutoff.target, is_about_author.then_some(false))
                }
            };
            indexes_by_subject.entry(subject).or_default().push(index);
            verdicts.push(verdict);
        }
        Self {
            entries,
            entry_ids,
            verdicts,
            indexes_by_subject,
        }
    }

    /// Returns whether any entry was decided.
    fn propagate_verdicts(&mut self) -> bool {
        let mut has_changed = false;
        for index in 0..self.entries.len() {
            if self.verdicts[index].is_none() {
                self.verdicts[index] = self.decide_entry(index);
                has_changed |= self.verdicts[index].is_some();
            }
        }
        has_changed
    }

    fn decide_entry(&self, index: usize) -> Option<bool> {
        let entry = &self.entries[index];
        // A removal keeps a removal of its own author, so that mutual removals both apply.
        let keeps = |other: &Entry| {
            let is_listed = (other.get_cutoff())
                .is_some_and(|cutoff| cutoff.entry_ids.contains(&self.entry_ids[index]));
            // A `Keep` of its author's own removal would be valid only if it were void.
            match entry.get_removed_id() == Some(other.author) {
                true => other.get_removed_id().is_some(),
                false => is_listed,
            }
        };
        let voids = |other: &Entry| other.get_removed_id().is_some() && !keeps(other);
        let is_admitted = self.is_admitted(entry.author);
        let is_voided = self.has_valid_entry(entry.author, voids);
        let is_kept = self.has_valid_entry(entry.author, keeps);
        match (is_admitted, is_voided, is_kept) {
            (Some(false), _, _) | (_, Some(true), Some(false)) => Some(false),
            (Some(true), Some(false), _) | (Some(true), _, Some(true)) => Some(true),
            _ => None,
        }
    }

    /// Decides at least one entry that propagation cannot.
    fn break_cycle(&mut self) {
        let cycle = self.find_oldest_cycle();
        let list_undecided = |predicate: &dyn Fn(usize) -> bool| -> Vec<usize> {
            cycle
                .iter()
                .copied()
                .filter(|&index| predicate(index))
                .collect()
        };
        let has_unadmitted_author = |index: usize| {
            let entry = &self.entries[index];
            entry.get_cutoff().is_some() && self.is_admitted(entry.author) != Some(true)
        };
        let has_removed_author = |index: usize| {
            let is_removal = |other: &Entry| other.get_removed_id().is_some();
            self.has_valid_entry(self.entries[index].author, is_removal) == Some(true)
        };
        // First a device that a removed one added, then removed devices that keep each other.
        let mut void_indexes = list_undecided(&has_unadmitted_author);
        if void_indexes.is_empty() {
            void_indexes = list_undecided(&has_removed_author);
        }
        if void_indexes.is_empty() {
            // Three or more members removed each other in a ring. The lowest entry ID wins.
            let removals = list_undecided(&|index| self.entries[index].get_removed_id().is_some());
            if let Some(index) = removals
                .into_iter()
                .min_by_key(|&index| self.entry_ids[index])
            {
                self.verdicts[index] = Some(true);
                return;
            }
            void_indexes = cycle;
        }
        for index in void_indexes {
            self.verdicts[index] = Some(false);
        }
    }

    /// Returns a cycle that exists without any later removal or `Keep`.
    ///
    /// A later entry may depend on a cycle and also have its members as subjects. Deciding it with
    /// the cycle would stop the survivors from ever removing each other.
    fn find_oldest_cycle(&self) -> Vec<usize> {
        let get_age = |index: usize| {
            let cutoff = self.entries[index].get_cutoff()?;
            self.verdicts[index]
                .is_none()
                .then_some(cutoff.roster_length)
        };
        let lengths: BTreeSet<_> = (0..self.entries.len()).filter_map(get_age).collect();
        let mut cycles = lengths.into_iter().map(|max_length| {
            let mut earlier = self.clone();
            for (index, verdict) in earlier.verdicts.iter_mut().enumerate() {
                if get_age(index).is_some_and(|length| length > max_length) {
                    *verdict = Some(false);
                }
            }
            while earlier.propagate_verdicts() {}
            earlier.find_cycle()
        });
        (cycles.find(|cycle| !cycle.is_empty())).unwrap_or_else(|| self.find_cycle())
    }

    /// Returns the undecided entries among a set of devices that depend only on each other.
    ///
    /// An entry that merely waits for a cycle is left to propagation. Voiding it too would void
    /// every removal by a member whose own admission the cycle decides.
    fn find_cycle(&self) -> Vec<usize> {
        let list_undecided = |subject: &DeviceId| {
            let indexes = self.indexes_by_subject.get(subject).into_iter().flatten();
            indexes
                .copied()
                .filter(|&index| self.verdicts[index].is_none() && !self.keeps_only_records(index))
        };
        let list_dependencies = |&device_id: &DeviceId| {
            let (mut reached_ids, mut pending_ids) = (BTreeSet::from([device_id]), vec![device_id]);
            while let Some(subject) = pending_ids.pop() {
                let authors = list_undecided(&subject).map(|index| self.entries[index].author);
                pending_ids.extend(authors.filter(|&author| reached_ids.insert(author)));
            }
            reached_ids
        };
        // The smallest set of transitive dependencies is a strongly connected component.
        let device_ids = (self.indexes_by_subject.keys())
            .filter(|subject| list_undecided(subject).next().is_some())
            .map(list_dependencies)
            .min_by_key(BTreeSet::len);
        device_ids
            .iter()
            .flatten()
            .flat_map(list_undecided)
            .collect()
    }

    /// No verdict depends on such an entry, so it is on no cycle.
    fn keeps_only_records(&self, index: usize) -> bool {
        matches!(&self.entries[index].change, Change::Keep(cutoff) if cutoff.entry_ids.is_empty())
    }

    fn is_admitted(&self, device_id: DeviceId) -> Option<bool> {
        self.has_valid_entry(device_id, |entry| entry.get_public_identity().is_some())
    }

    /// Returns whether a valid entry about `subject` satisfies `predicate`, or `None` while that
    /// depends on an undecided entry.
    fn has_valid_entry(
        &self,
        subject: DeviceId,
        predicate: impl Fn(&Entry) -> bool,
    ) -> Option<bool> {
        let indexes = self.indexes_by_subject.get(&subject).into_iter().flatten();
        let mut result = Some(false);
        for &index in indexes.filter(|&&index| predicate(&self.entries[index])) {
            match self.verdicts[index] {
                Some(true) => return Some(true),
                None => result = None,
                Some(false) => {}
            }
        }
        result
    }
}
