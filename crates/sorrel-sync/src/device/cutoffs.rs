//! Cutoffs: which records and roster entries of a removed device stay valid.

use std::collections::{BTreeMap, BTreeSet};

use super::Device;
use crate::history::{Origin, StoredRecord};
use crate::identity::DeviceId;
use crate::record::Position;
use crate::roster::{Change, Cutoff, Entry, EntryId, MAX_CUTOFF_HEADS, Membership};
use crate::storage::{Storage, StorageError};
use crate::stream::CutoffChain;

/// Most predecessors of the head that a cutoff names. Each adds 40 bytes to the roster.
const MAX_RECENT_POSITIONS: usize = 16;

/// Most runs of orphans that a cutoff names. Their two ends take half of its heads.
const MAX_ORPHAN_RUNS: usize = MAX_CUTOFF_HEADS / 4;

impl<S: Storage> Device<S> {
    /// Builds a cutoff that keeps everything of `target` that this device has or has heard of.
    pub(super) fn build_removal_cutoff(
        &mut self,
        target: DeviceId,
    ) -> Result<Cutoff, StorageError> {
        let mut cutoff = self.build_cutoff(target, |_| true);
        cutoff
            .heads
            .extend(self.list_orphan_run_ends(target, |_| true)?);
        cutoff.awaited_seq = (cutoff.awaited_seq).max(self.state.streams[&target].awaited_seq);
        self.add_claimed_heads(&mut cutoff)?;
        self.add_recent_positions(&mut cutoff)?;
        Ok(cutoff)
    }

    /// Writes a `Keep` entry if the removal of `author` voids records that this device had accepted
    /// before. The app may have seen them, so every other member must get them too.
    pub(super) fn keep_accepted_records(&mut self, author: DeviceId) -> Result<(), StorageError> {
        let stream = &self.state.streams[&author];
        let (Some(chains), true) = (&stream.cutoffs, self.may_keep_for(author)) else {
            return Ok(());
        };
        // While a chain is incomplete, a head that a remover held without a gap is taken to cover
        // lower ones. This runs again when the chain completes.
        let is_incomplete = chains.iter().any(|chain| chain.missing.is_some());
        // Only a member's word counts: a removed device could name a head that does not exist.
        let roster = &self.state.roster;
        let contiguous_seqs = (roster.iterate_valid_entries())
            .filter(|(_, entry)| roster.is_member(entry.author))
            .filter_map(|(_, entry)| entry.get_cutoff().filter(|cutoff| cutoff.target == author))
            .map(|cutoff| cutoff.contiguous_seq);
        let presumed_seq = contiguous_seqs.max().filter(|_| is_incomplete).unwrap_or(0);
        let mut kept = Vec::new();
        for chain in chains {
            let index = stream.find_branch(&mut self.database, chain.head)?;
            kept.extend(index.map(|index| (index, chain.head.seq)));
        }
        let is_covered = stream.iterate_branches().all(|(id, branch)| {
            let kept_seqs = kept
                .iter()
                .map(|&(index, seq)| stream.count_shared_records(id.index, index).min(seq));
            branch.head.seq <= kept_seqs.fold(presumed_seq, u64::max)
        });
        // One entry names the orphans, so that many runs cannot use up this device's entries.
        let has_named_orphans = self.state.roster.iterate_valid_entries().any(|(_, entry)| {
            entry.author == self.identity.device_id
                && match &entry.change {
                    Change::Keep(cutoff) => cutoff.target == author && cutoff.entry_ids.is_empty(),
                    _ => entry.get_removed_id() == Some(author),
                }
        });
        let orphan_heads = match has_named_orphans {
            true => Vec::new(),
            false => self.list_orphan_run_ends(author, |orphan| {
                orphan.origin == Origin::Accepted && orphan.id.position.seq > presumed_seq
            })?,
        };
        if !is_covered || !orphan_heads.is_empty() {
            let mut cutoff = self.build_cutoff(author, |_| false);
            cutoff.heads.extend(orphan_heads);
            self.write_entry(Change::Keep(cutoff));
        }
        Ok(())
    }

    /// Writes a `Keep` entry for each removed device whose entries this device had accepted.
    pub(super) fn keep_accepted_entries(&mut self, accepted_ids: &BTreeSet<EntryId>) {
        let roster = &self.state.roster;
        let valid_ids = roster.list_valid_ids();
        let mut voided = BTreeMap::<_, Vec<_>>::new();
        for entry in roster.get_entries() {
            let id = entry.compute_id();
            if accepted_ids.contains(&id)
                && !valid_ids.contains(&id)
                && self.may_keep_for(entry.author)
            {
                voided.entry(entry.author).or_default().push(id);
            }
        }
        for (target, entry_ids) in voided {
            let cutoff = Cutoff {
                entry_ids,
                ..self.build_cutoff(target, |_| false)
            };
            self.state
                .roster
                .merge_entries([Entry::sign(&self.identity, Change::Keep(cutoff))]);
        }
    }

    pub(super) fn update_cutoffs(&mut self) {
        for (author, membership) in self.state.roster.iterate_devices().collect::<Vec<_>>() {
            let heads: BTreeSet<_> = self
                .iterate_cutoffs(author)
                .flat_map(|cutoff| cutoff.heads.clone())
                .collect();
            if heads.is_empty() && !self.state.streams.contains_key(&author) {
                continue;
            }
            let awaited_seqs = self
                .iterate_cutoffs(author)
                .map(|cutoff| cutoff.awaited_seq);
            let awaited_seq = awaited_seqs.max().unwrap_or(0);
            let stream = self.state.get_stream_mut(author);
            stream.raise_awaited_seq(awaited_seq);
            let known_chains = stream.cutoffs.clone().unwrap_or_default();
            let find_chain = |&head: &Position| {
                let known_chain = known_chains.iter().find(|chain| chain.head == head);
                known_chain.copied().unwrap_or(CutoffChain {
                    head,
                    missing: Some(head),
                })
            };
            let chains: Option<Vec<_>> =
                (membership != Membership::Member).then(|| heads.iter().map(find_chain).collect());
            // Also for unchanged cutoffs: this device could not keep what it had accepted while it
            // counted as removed itself, and that removal may have turned out void.
            if stream.cutoffs != chains || chains.is_some() {
                (stream.cutoffs, stream.has_unchecked_orphans) = (chains, true);
            }
        }
    }

    fn may_keep_for(&self, author: DeviceId) -> bool {
        self.is_member() && self.state.roster.get_membership(author) == Some(Membership::Removed)
    }

    /// Builds a cutoff that keeps the applied records of `target`, and its valid entries that
    /// satisfy `should_keep`.
    fn build_cutoff(&self, target: DeviceId, should_keep: impl Fn(&Entry) -> bool) -> Cutoff {
        let stream = self.state.streams.get(&target);
        let branches = stream
            .into_iter()
            .flat_map(|stream| stream.iterate_branches())
            .take(MAX_CUTOFF_HEADS / 2);
        let entries = self.state.roster.iterate_valid_entries();
        let contiguous_seq = stream.map_or(0, |stream| stream.get_highest_seq());
        Cutoff {
            target,
            heads: branches.map(|(_, branch)| branch.head).collect(),
            contiguous_seq,
            awaited_seq: contiguous_seq,
            entry_ids: (entries.filter(|(_, entry)| entry.author == target && should_keep(entry)))
                .map(|(id, _)| id)
                .collect(),
            roster_length: self.state.get_roster_length(),
        }
    }

    /// Lists the last orphan of each unbroken run, and the parent of its first. The run may be in no
    /// other member's inbox yet, and a sleeper may have the records before it and not the run.
    fn list_orphan_run_ends(
        &mut self,
        author: DeviceId,
        should_keep: impl Fn(&StoredRecord) -> bool,
    ) -> Result<Vec<Position>, StorageError> {
        let mut runs: Vec<[Position; 2]> = Vec::new();
        let mut orphans = self.state.get_stream_mut(author).scan_orphans(0);
        while let Some((_, orphan)) = orphans.read_next(&mut self.database)? {
            if !should_keep(&orphan) {
                continue;
            }
            let (parent, position) = (orphan.header.parent, orphan.id.position);
            if let Some([_, last]) = runs.iter_mut().find(|[_, last]| *last == parent) {
                *last = position;
            } else {
                runs.truncate(MAX_ORPHAN_RUNS - 1);
                runs.push([parent, position]);
            }
        }
        let ends: BTreeSet<_> = runs.into_iter().flatten().collect();
        Ok(ends.into_iter().filter(|end| end.seq > 0).collect())
    }

    /// Adds the heads that peers have named and this device lacks. A new device that removes its
    /// adder has none of the records that wait in the mailboxes of sleepers.
    fn add_claimed_heads(&mut self, cutoff: &mut Cutoff) -> Result<(), StorageError> {
        let deferred = &self.state.deferred;
        let reports = (deferred.statuses.iter().map(|(_, status)| &status.report))
            .chain(deferred.reports.values());
        let select_head = |(author, head)| {
            (author == cutoff.target && self.is_valid_head(author, head)).then_some(head)
        };
        let mut heads: BTreeSet<_> = (reports.flat_map(|report| &report.summaries))
            .filter_map(|summary| select_head((summary.author, summary.head)))
            .collect();
        cutoff.awaited_seq = (heads.iter().map(|head| head.seq)).fold(cutoff.awaited_seq, u64::max);
        for (_, status) in &deferred.statuses {
            heads.extend(status.iterate_missing_heads().filter_map(select_head));
        }
        let stream = self.state.get_stream_mut(cutoff.target);
        heads.extend(stream.claims.iter().map(|claim| claim.head));
        for head in heads.into_iter().rev() {
            if cutoff.heads.len() < MAX_CUTOFF_HEADS
                && !cutoff.heads.contains(&head)
                && stream.find_branch(&mut self.database, head)?.is_none()
            {
                cutoff.heads.push(head);
            }
        }
        Ok(())
    }

    /// Adds the last records that some member may lack. If this device is lost too, a member that has
    /// the `sent` records and not their unsent successors could not follow the chain from the head.
    fn add_recent_positions(&mut self, cutoff: &mut Cutoff) -> Result<(), StorageError> {
        let stream = &self.state.streams[&cutoff.target];
        let index = stream.find_longest_branch();
        let branch = &stream.branches[index];
        let member_ids = self.state.iterate_recipients().map(|(peer_id, _)| peer_id);
        let acknowledged_seq = branch.find_least_mark(member_ids, |marks| marks.acknowledged);
        let room = MAX_RECENT_POSITIONS.min(MAX_CUTOFF_HEADS - cutoff.heads.len());
        for seq in (acknowledged_seq + 1..branch.head.seq).rev().take(room) {
            let record = stream.read_record(&mut self.database, index, seq)?;
            cutoff.heads.push(record.id.position);
        }
        Ok(())
    }

    fn iterate_cutoffs(&self, target: DeviceId) -> impl Iterator<Item = &Cutoff> {
        let entries = self.state.roster.iterate_valid_entries();
        entries
            .filter_map(|(_, entry)| entry.get_cutoff())
            .filter(move |cutoff| cutoff.target == target)
    }
}
