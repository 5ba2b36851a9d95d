//! Which of the entries in one backlog a device stores.
//!
//! A backlog can have a removal together with whatever the removed device sent afterwards, so a
//! sender is trusted only if it is still a member once the whole backlog applies.

use std::collections::BTreeSet;

use super::{Entry, Membership, Roster};
use crate::base::identity::DeviceId;

/// An entry that has arrived.
pub(crate) struct Candidate {
    pub entry: Entry,
    /// The member whose status carried it, if any.
    pub member_id: Option<DeviceId>,
}

/// The result of [`Roster::admit_entries`].
pub(crate) struct Admission {
    pub entries: Vec<Entry>,
    /// The target of a counter-removal that was left out. The caller removes it instead.
    pub refused_target: Option<DeviceId>,
}

impl Roster {
    /// Selects the new `candidates` that the device `own_id` merges.
    pub fn admit_entries(&self, own_id: DeviceId, mut candidates: Vec<Candidate>) -> Admission {
        candidates.retain(|candidate| !self.entry_ids.contains(&candidate.entry.compute_id()));
        if !candidates.is_empty() && !self.entries.is_empty() {
            self.drop_entries_of_void_authors(&mut candidates);
            self.drop_late_removals(own_id, &mut candidates);
            self.drop_untrusted_entries(&mut candidates);
        }
        let mut entries: Vec<_> = (candidates.into_iter())
            .map(|candidate| candidate.entry)
            .collect();
        let refused = self.find_destructive_removal(own_id, &entries);
        if refused.is_some() {
            entries.retain(|entry| get_parties(entry) != refused);
        }
        Admission {
            entries,
            refused_target: refused.map(|(_, target)| target),
        }
    }

    /// Lets the devices that this one knows decide whether a new device is admitted, before any entry
    /// of the new device counts.
    ///
    /// A removed device could otherwise add an accomplice that disputes the remover's own addition.
    /// In the set of all entries the two look alike, and both their removals would be void.
    fn drop_entries_of_void_authors(&self, candidates: &mut Vec<Candidate>) {
        let is_admitted = |roster: &Roster, device_id| {
            (roster.get_membership(device_id))
                .is_some_and(|membership| membership != Membership::Void)
        };
        let has_new_author = |candidate: &mut Candidate| !is_admitted(self, candidate.entry.author);
        let mut pending: Vec<_> = candidates.extract_if(.., has_new_author).collect();
        while !pending.is_empty() {
            let trial = self.build_trial(candidates.iter().map(|candidate| &candidate.entry));
            let is_vouched_for = |candidate: &mut Candidate| {
                is_admitted(&trial, candidate.entry.author)
                    || (candidate.member_id).is_some_and(|member_id| trial.is_member(member_id))
            };
            let previous_count = candidates.len();
            candidates.extend(pending.extract_if(.., is_vouched_for));
            if candidates.len() == previous_count {
                break;
            }
        }
    }

    /// Drops a removed device's removals of anyone but its removers, unless a cutoff keeps them or a
    /// member has passed them on.
    ///
    /// A second removed device can void the first one's removal with its counter-removal. Only the
    /// members' `Keep` entries then keep it valid, and removing those members would void them too.
    fn drop_late_removals(&self, own_id: DeviceId, candidates: &mut Vec<Candidate>) {
        let is_removed = |device_id| self.get_membership(device_id) == Some(Membership::Removed);
        let arrived = candidates.iter().map(|candidate| &candidate.entry);
        let removals: BTreeSet<_> = (self.entries.iter())
            .chain(arrived.filter(|entry| !is_removed(entry.author)))
            .filter_map(get_parties)
            .collect();
        let is_kept = |entry: &Entry| {
            let entry_id = entry.compute_id();
            (self.iterate_valid_entries())
                .filter_map(|(_, other)| other.get_cutoff())
                .any(|cutoff| cutoff.target == entry.author && cutoff.entry_ids.contains(&entry_id))
        };
        let is_late = |Candidate { entry, member_id }: &mut Candidate| {
            get_parties(entry).is_some_and(|(author, target)| {
                member_id.is_none()
                    && is_removed(author)
                    && !removals.contains(&(target, author))
                    && !is_kept(entry)
            })
        };
        let mut late: Vec<_> = candidates.extract_if(.., is_late).collect();
        // A device that is no member writes no `Keep`, and needs every entry of a ring that it is in.
        let remaining = candidates.iter().map(|candidate| &candidate.entry);
        if !late.is_empty() && !self.build_trial(remaining).is_member(own_id) {
            candidates.append(&mut late);
        }
    }

    /// Of the entries that no remaining member has passed on, keeps those that decide the members,
    /// and one removal per author and target. That bounds what a removed device adds to the roster.
    fn drop_untrusted_entries(&self, candidates: &mut Vec<Candidate>) {
        let trial = self.build_trial(candidates.iter().map(|candidate| &candidate.entry));
        let valid_ids = trial.list_valid_ids();
        let mut removals: BTreeSet<_> = self.entries.iter().filter_map(get_parties).collect();
        let is_untrusted = |Candidate { entry, member_id }: &mut Candidate| {
            let is_trusted = member_id.is_some_and(|member_id| trial.is_member(member_id))
                || valid_ids.contains(&entry.compute_id())
                    && get_parties(entry).is_none_or(|parties| removals.insert(parties));
            !is_trusted
        };
        let mut dropped: Vec<_> = candidates.extract_if(.., is_untrusted).collect();

        // A void removal that closes a ring decides which of the others apply. Without it, this
        // device and the entry's author would disagree forever on whether that is a member.
        dropped.retain(|candidate| {
            get_parties(&candidate.entry).is_some_and(|(author, target)| {
                self.is_member(author)
                    && trial.get_public_identity(target).is_some()
                    && removals.insert((author, target))
            })
        });
        if !dropped.is_empty() {
            let reduced = self.build_trial(candidates.iter().map(|candidate| &candidate.entry));
            if !reduced.iterate_members().eq(trial.iterate_members()) {
                candidates.append(&mut dropped);
            }
        }
    }

    /// Returns the author and the target of a mutual removal in `entries` whose cutoff would end
    /// the membership of `own_id`, for example by omitting the entry that added it.
    ///
    /// The set of entries cannot show whether that addition came before the removal or after it.
    /// Only the added device knows, and once it is void, its `Keep` entry is void too.
    fn find_destructive_removal(
        &self,
        own_id: DeviceId,
        entries: &[Entry],
    ) -> Option<(DeviceId, DeviceId)> {
        let new_removals: BTreeSet<_> = entries.iter().filter_map(get_parties).collect();
        if new_removals.is_empty() || !self.is_member(own_id) {
            return None;
        }
        // An addition in `entries` does not count: the removed device may have written it.
        let addition_index = self.devices[&own_id].entry_index;
        let keeps_membership =
            |trial: &Roster| trial.is_member(own_id) && trial.is_valid[addition_index];
        let trial = self.build_trial(entries);
        if keeps_membership(&trial) {
            return None;
        }
        let valid_removals: BTreeSet<_> = (trial.iterate_valid_entries())
            .filter_map(|(_, entry)| get_parties(entry))
            .collect();
        let mut removals = new_removals.intersection(&valid_removals).copied();
        removals.find(|&(author, target)| {
            let others =
                (entries.iter()).filter(|entry| get_parties(entry) != Some((author, target)));
            target != own_id
                && valid_removals.contains(&(target, author))
                && keeps_membership(&self.build_trial(others))
        })
    }

    fn build_trial<'entry>(&self, entries: impl IntoIterator<Item = &'entry Entry>) -> Self {
        let mut trial = self.clone();
        trial.merge_unordered_entries(&entries.into_iter().cloned().collect::<Vec<_>>());
        trial
    }
}

/// Returns the author and the target of a removal.
fn get_parties(entry: &Entry) -> Option<(DeviceId, DeviceId)> {
    Some((entry.author, entry.get_removed_id()?))
}
