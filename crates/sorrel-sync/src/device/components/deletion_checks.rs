//! Lets a received deletion take effect only if its author was a member when the group got it.
//!
//! A cell in a mailbox does not prove that: a node that is cut off stores writes without knowing of the seal, and the
//! relay can lose a seal. So a deletion waits in the [`Quarantine`] until the epoch is proven, and then:
//!
//! | Its sender is | It takes effect |
//! |---|---|
//! | a member | Once the relay has confirmed a later token, or the log is read past the epoch of its mailbox. |
//! | no member | After the drain, if its author is a member, if another device has forwarded it, if the reservation of this device has its digest, or if it precedes a head that a witness has acknowledged. |
//!
//! A member that has joined after the epoch of a deletion's mailbox got no copy of it. Unless another one has announced
//! the removal, the deletion is *undecided*, and also takes effect if it is, or precedes, one in the
//! [marker snapshot](crate::delivery::deletion_markers). Without a snapshot, it does so if its sender has left, if no
//! member has announced the removal, or if it precedes a head that one has merely heard of. All others are discarded.
//!
//! **Invariant.** The history has a deletion of another device only after this check. So whoever forwards or
//! acknowledges one is a *witness* of it. Release 0.4.0 has no such check, so a snapshot can
//! [overrule](super::forwarded_deletions) a witness.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use super::Components;
use crate::base::identity::DeviceId;
use crate::base::record::{Position, RecordId, RecordKind};
use crate::base::storage::StorageResult;
use crate::delivery::deletion_markers::{EvidenceRead, derive_deletion_marker};
use crate::delivery::quarantine::{Quarantine, QuarantinedDeletion, SenderState};
use crate::history::{ArrivedRecord, Claim, DeletionList};
use crate::message::DeletionDigest;
use crate::roster::group::Group;
use crate::transport::context::Context;

/// Most deletions that enter the history at a time, which bounds their memory.
const MAX_BATCH_COUNT: usize = 16;

/// A quarantined deletion that only former members have sent.
#[derive(Default)]
struct FormerEntry {
    parent: Position,
    /// Its directory has signed that deletion earlier.
    previous_id: Option<RecordId>,
    senders: Vec<DeviceId>,
    /// It is undecided, and its sender has no snapshot.
    accepts_heard_head: bool,
    /// The snapshot of its sender is read, and cannot be the replacement of a lost one.
    accepts_marked_head: bool,
    /// The snapshot of its sender or its author has its marker.
    is_marked: bool,
}

/// The comparison of quarantined deletions with the reservation of a new device whose epoch is not proven.
#[derive(Default)]
pub(super) struct ReservationCheck {
    reads: BTreeMap<DeviceId, EvidenceRead>,
    /// That of the adder, once it is read.
    evidence: Option<EvidenceRead>,
    /// The number of arrivals at the last comparison.
    arrival_count: Option<u64>,
}

impl ReservationCheck {
    pub fn is_reading(&self) -> bool {
        !self.reads.is_empty()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FormerCheck {
    /// The device lacks the heads, or the space for a drain. It infers nothing from a missing status, and discards nothing.
    Interim,
    /// It has the heads, and all mailboxes are drained.
    Final,
}

/// What shows that a record was signed before the removal of its author.
#[derive(Clone, Copy)]
enum HeadKind {
    Acknowledged,
    Heard,
    /// It is a deletion in a snapshot, or one that has taken effect.
    Marked,
}

impl Components {
    /// Moves the new deletions of `records`, a message from `sender` in the mailbox of `epoch` or an earlier one,
    /// into the quarantine.
    pub(super) fn quarantine_deletions(
        &mut self,
        records: &mut Vec<ArrivedRecord>,
        (sender, epoch): (DeviceId, u64),
        context: &mut Context,
    ) -> StorageResult {
        let is_deletion =
            |(record, _): &mut ArrivedRecord| record.header.get_kind() == RecordKind::Deletion;
        let database = &mut context.database;
        for deletion in Vec::from_iter(records.extract_if(.., is_deletion)) {
            match self.history.has_deletion(deletion.0.id, database)? {
                true => records.push(deletion),
                false => (self.quarantine).insert_deletion(deletion, (sender, epoch), database)?,
            }
        }
        Ok(())
    }

    /// Notes a drain that the last commit has left unfinished.
    pub(super) fn track_backlog(&mut self, context: &Context) {
        if !self.has_read_cells(context) {
            self.quarantine.handle_backlog();
        }
    }

    /// Stores or discards the quarantined deletions whose check has ended.
    pub(super) fn resolve_quarantine(&mut self, context: &mut Context) -> StorageResult {
        let has_read_cells = self.has_read_cells(context);
        let former_check = self.select_former_check(context);
        if former_check.is_none() {
            self.evidence_reads.clear();
        }
        if !self.is_epoch_proven() {
            if self.completeness.has_noticed_loss() {
                self.quarantine.handle_relay_loss();
            }
            self.quarantine.cancel_check();
            self.forwarding_check = Default::default();
            return self.admit_pushed_deletions(context);
        }
        self.reservation_check = ReservationCheck::default();
        if !self.discard_void_deletions(context)? {
            return Ok(());
        }
        let end_index = self.quarantine.poll_check(&self.reader);
        let (members, former_senders): (BTreeMap<_, SenderState>, _) =
            (self.quarantine.get_senders().clone().into_iter())
                .partition(|(id, _)| self.roster.is_member(*id));
        for (sender, state) in members {
            if self.awaits_adder_status(sender) {
                continue;
            }
            // The mailbox of an earlier epoch was sealed before the log was read to its end.
            if Some(state.epoch) < self.roster.get_epoch()
                && !state.follows_relay_loss
                && self.can_use_epoch(context)
            {
                self.admit_deletions(sender, |_, _| true, context)?;
            } else if let Some(end_index) = end_index {
                self.admit_deletions(sender, |_, deletion| deletion.index < end_index, context)?;
            }
        }
        if let Some(check) = former_check
            && self.resolve_former_senders(former_senders, check, context)?
        {
            let epoch = self.roster.get_epoch().unwrap_or(0);
            match check {
                FormerCheck::Final => self.quarantine.record_announcement(0, epoch),
                FormerCheck::Interim => self.quarantine.record_interim_check(epoch),
            }
        }
        if self.quarantine.take_shrinkage() {
            self.history.listed_hashes =
                self.quarantine.load_listed_hashes(&mut context.database)?;
            self.history.retry_repetitions(&self.roster, context)?;
        }
        self.quarantine.is_backlog_checked |= has_read_cells && !self.has_unchecked_deletions();
        Ok(())
    }

    /// Stores the deletions for which a new device hides its inbox, as far as the reservation of its link code has their
    /// digests. Its epoch is not proven, which may take a dormant member.
    fn admit_pushed_deletions(&mut self, context: &mut Context) -> StorageResult {
        let senders = Vec::from_iter(self.quarantine.get_senders().keys().copied());
        let Some(adder_id) = self.get_adder_id().filter(|_| !senders.is_empty()) else {
            self.reservation_check = ReservationCheck::default();
            return Ok(());
        };
        let check = &mut self.reservation_check;
        if check.evidence.is_none() {
            let (ids, inputs) = (BTreeSet::from([adder_id]), (&self.identities, &self.roster));
            let evidence = Self::read_evidence(&mut check.reads, &ids, inputs, context)?;
            check.evidence = evidence.and_then(|mut evidence| evidence.remove(&adder_id));
        }
        let arrival_count = Some(self.quarantine.count_arrivals());
        if let Some(digests) = check
            .evidence
            .as_ref()
            .and_then(|read| read.digests.clone())
            && !self.awaits_adder_status(adder_id)
            && std::mem::replace(&mut self.reservation_check.arrival_count, arrival_count)
                != arrival_count
        {
            let mut entries = BTreeMap::<_, FormerEntry>::new();
            for sender in senders {
                let mut scan = Quarantine::scan_deletions(sender);
                while let Some((_, deletion)) = scan.read_next(&mut context.database)? {
                    entries
                        .entry(deletion.record.id)
                        .or_default()
                        .senders
                        .push(sender);
                }
            }
            self.admit_reserved_deletions(&mut entries, &digests, context)?;
            self.compare_adder_deletions(context)?;
        }
        Ok(())
    }

    /// Returns whether deletions of the adder may wait for the proof of the epoch, because its reservation has no
    /// digests. After relay data loss the inbox does not wait for them.
    pub(super) fn has_blocked_push(&self) -> bool {
        self.has_blocked_deletions()
            && !self.completeness.has_noticed_loss()
            && (self.reservation_check.evidence.as_ref()).is_none_or(|read| read.digests.is_none())
    }

    /// Returns whether the proof of the epoch may wait for a dormant member: this device recovers, or it lacks the
    /// heads, and a member has answered that it cannot supply them.
    pub(super) fn is_proof_delayed(&self) -> bool {
        let lacks_heads = |id| self.peers.is_without_heads(id) || self.peers.is_recovering(id);
        self.completeness.is_recovering()
            || !self.is_epoch_proven() && self.peers.iterate_peer_ids().any(lacks_heads)
    }

    /// Returns the check of former members' deletions that this commit runs.
    pub(super) fn select_former_check(&self, context: &Context) -> Option<FormerCheck> {
        let has_read_cells = self.has_read_cells(context);
        let mut senders = self.quarantine.get_senders().keys();
        let is_interim_due = senders.any(|&id| !self.roster.is_member(id))
            && !(self.quarantine).has_interim_check(self.roster.get_epoch().unwrap_or(0))
            && (has_read_cells
                || context.status_pass.is_running() && self.reader.has_read_statuses());
        let check = match has_read_cells && self.completeness.has_heads() {
            true => Some(FormerCheck::Final),
            false => is_interim_due.then_some(FormerCheck::Interim),
        };
        check.filter(|_| self.is_epoch_proven())
    }

    /// Defers each gap that later records wait for, and that has only deletions whose check cannot end yet, and the
    /// records that those list. A recovery may wait for a dormant member, and a drain for the pruning of those records.
    pub(super) fn defer_quarantined_gaps(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult {
        let is_blocked = |&id: &DeviceId| self.is_proof_delayed() || !self.roster.is_member(id);
        let senders = Vec::from_iter(
            self.quarantine
                .get_senders()
                .keys()
                .copied()
                .filter(is_blocked),
        );
        // An app that awaits the adder's deletions could read neither the entry nor those records.
        if senders.is_empty()
            || self.adder_wait.is_some()
            || !(self.quarantine).update_gap_state(
                self.history.count_missing_records(),
                self.history.count_orphans(),
            )
        {
            return Ok(());
        }
        let mut parents = BTreeMap::new();
        for sender in senders {
            let mut scan = Quarantine::scan_deletions(sender);
            while let Some((_, deletion)) = scan.read_next(&mut context.database)? {
                parents.insert(deletion.record.id, deletion.record.header.parent);
                parents.extend(DeletionList::decode(&deletion.payload).iterate_parents());
            }
        }
        let mut has_hashes = false;
        while let Some(gap) = self.find_quarantined_gap(&parents, context)? {
            if !std::mem::replace(&mut has_hashes, true) {
                self.quarantine.record_deferral();
                self.history.listed_hashes =
                    self.quarantine.load_listed_hashes(&mut context.database)?;
            }
            (self.repair).defer_owed_gap(gap, group, (&mut self.history, &self.roster), context)?;
        }
        Ok(())
    }

    /// Returns the last record of a gap for which records wait, and which `parents` and the stored deletions describe,
    /// and the number of the record before that gap.
    fn find_quarantined_gap(
        &mut self,
        parents: &BTreeMap<RecordId, Position>,
        context: &mut Context,
    ) -> StorageResult<Option<(RecordId, u64)>> {
        let (history, database) = (&mut self.history, &mut context.database);
        for last in history.list_blocking_gaps(&self.roster, database)? {
            if !parents.contains_key(&last)
                || history
                    .list_waiting_authors(last.author, database)?
                    .is_empty()
            {
                continue;
            }
            let mut id = last;
            loop {
                if id.position.seq == 0 || history.locate_record(id, database)?.is_some() {
                    return Ok(Some((last, id.position.seq)));
                }
                let parent = match parents.get(&id) {
                    Some(&parent) => Some(parent),
                    None => history.find_described_parent(id, database)?,
                };
                match parent {
                    Some(parent) if parent.seq < id.position.seq => id.position = parent,
                    _ => break,
                }
            }
        }
        Ok(None)
    }

    /// Requests the token for which deletions of members wait.
    pub(super) fn start_seal_check(&mut self, context: &Context) {
        if self.has_unchecked_deletions() {
            (self.quarantine).handle_proven_epoch(|id| self.roster.is_member(id));
            let follows_drain = self.has_read_cells(context);
            (self.quarantine).start_check(follows_drain, &mut self.reader);
        }
    }

    /// Lists the own deletions that a due transfer must not upload yet, and requests their token.
    #[cfg_attr(not(feature = "simulation"), expect(unused_variables))]
    pub(super) fn check_transferred_deletions(&mut self, context: &Context) -> Vec<RecordId> {
        let needs_check = self.transfers.iterate_ids(&self.evictions).next().is_some();
        #[cfg(feature = "simulation")]
        let needs_check = needs_check && !context.hooks.skips_deletion_check;
        if !needs_check {
            return Vec::new();
        }
        let is_sent = |id| self.outbox.is_sent_through(id, &self.history);
        let mut ids = self.deletions.list_unsent_ids(is_sent);
        (self.outbox).retain_unchecked_deletions(&mut ids, &self.history, &mut self.reader);
        ids
    }

    /// Returns whether deletions wait only for a token.
    pub(super) fn has_unchecked_deletions(&self) -> bool {
        let mut senders = self.quarantine.get_senders().keys();
        senders.any(|&id| self.roster.is_member(id) && !self.awaits_adder_status(id))
            && self.is_epoch_proven()
    }

    /// Returns whether deletions wait for the proof of the epoch. No answer can close their gaps until then.
    pub(super) fn has_blocked_deletions(&self) -> bool {
        !self.quarantine.get_senders().is_empty() && !self.is_epoch_proven()
    }

    /// A token that its original has written after relay data loss hides that loss from a copy, so a recovering peer
    /// counts too.
    pub(super) fn is_epoch_proven(&self) -> bool {
        let awaits_recovery = |id| self.completeness.awaits_recovery_of(id, &self.peers);
        (self.completeness).is_epoch_proven(self.identities.get_current_id(), &self.roster)
            && !self.peers.iterate_peer_ids().any(awaits_recovery)
    }

    /// Runs `check` on the deletions of `senders`, which are no members. Returns false while it waits for evidence.
    fn resolve_former_senders(
        &mut self,
        senders: BTreeMap<DeviceId, SenderState>,
        check: FormerCheck,
        context: &mut Context,
    ) -> StorageResult<bool> {
        let is_final = check == FormerCheck::Final;
        let (mut device_ids, mut adder_id) = (BTreeSet::new(), None);
        if !senders.is_empty() {
            let first_epoch = self.roster.get_first_epoch();
            let addition = (self.roster).load_transition(first_epoch, &mut context.database)?;
            adder_id = addition.map(|addition| addition.get_author());
        }
        for (&sender, state) in &senders {
            let mut scan = Quarantine::scan_deletions(sender);
            while let Some((_, deletion)) = scan.read_next(&mut context.database)? {
                let author = deletion.record.id.author;
                let may_be_pushed =
                    Some(sender) == adder_id && deletion.epoch == self.roster.get_first_epoch();
                if !self.is_witness(sender, author)
                    && (may_be_pushed
                        || !is_final
                        || state.follows_relay_loss
                        || self.is_undecided((sender, state), &deletion))
                {
                    // A copy also uploads the deletions of its earlier IDs.
                    device_ids.insert(sender);
                    device_ids.extend(self.roster.get_listing(author).map(|_| author));
                }
            }
        }
        let (reads, inputs) = (&mut self.evidence_reads, (&self.identities, &self.roster));
        let Some(evidence) = Self::read_evidence(reads, &device_ids, inputs, context)? else {
            return Ok(false);
        };
        let reads = evidence.iter();
        let snapshots =
            BTreeMap::from_iter(reads.filter_map(|(&id, read)| Some((id, read.markers.as_ref()?))));
        for (&sender, state) in &senders {
            // A removal is committed once every member's next mailbox has the remover's full status.
            let precedes_commit = is_final
                && !state.follows_relay_loss
                && !self.is_removal_announced(sender, u64::MAX);
            // Such a pass lacks the records between a deletion and a head.
            let lacks_path = context.status_pass.drops_records() && !state.follows_relay_loss;
            let has_left = evidence.get(&sender).is_some_and(|read| read.has_left);
            let is_valid = |components: &Self, deletion: &QuarantinedDeletion| {
                components.is_witness(sender, deletion.record.id.author)
                    || !snapshots.contains_key(&sender)
                        && (precedes_commit
                            || has_left
                                && (lacks_path
                                    || components.is_undecided((sender, state), deletion)))
            };
            self.admit_deletions(sender, is_valid, context)?;
        }
        let mut entries = BTreeMap::<_, FormerEntry>::new();
        for (&sender, state) in &senders {
            let mut scan = Quarantine::scan_deletions(sender);
            while let Some((_, deletion)) = scan.read_next(&mut context.database)? {
                let entry = entries.entry(deletion.record.id).or_default();
                entry.parent = deletion.record.header.parent;
                entry.previous_id = DeletionList::decode(&deletion.payload).find_previous_id();
                entry.senders.push(sender);
                // A further removal after the relay's loss may have copied later markers.
                let get_snapshot = |id| {
                    snapshots
                        .get(&id)
                        .filter(|_| !state.follows_relay_loss || evidence[&id].is_original)
                };
                entry.is_marked |= [sender, deletion.record.id.author].iter().any(|&id| {
                    let marker = derive_deletion_marker(id, deletion.record.id);
                    get_snapshot(id).is_some_and(|markers| markers.contains(&marker))
                });
                let has_snapshot = snapshots.contains_key(&sender);
                entry.accepts_heard_head |=
                    is_final && !has_snapshot && self.is_undecided((sender, state), &deletion);
                entry.accepts_marked_head |= get_snapshot(sender).is_some();
            }
        }
        if let Some(digests) = adder_id.and_then(|id| evidence.get(&id)?.digests.as_ref()) {
            self.admit_reserved_deletions(&mut entries, digests, context)?;
        }
        // The list of one deletion may complete the path to another.
        while self.admit_named_deletions(&mut entries, HeadKind::Acknowledged, context)?
            || self.admit_named_deletions(&mut entries, HeadKind::Heard, context)?
            || self.admit_named_deletions(&mut entries, HeadKind::Marked, context)?
        {}
        for (id, entry) in entries.into_iter().filter(|_| is_final) {
            for sender in entry.senders {
                (self.quarantine).take_deletion(sender, id, &mut context.database)?;
            }
        }
        Ok(true)
    }

    /// Stores and removes those of `entries` that `digests`, from the reservation of this device's link code, stand for.
    fn admit_reserved_deletions(
        &mut self,
        entries: &mut BTreeMap<RecordId, FormerEntry>,
        digests: &[DeletionDigest],
        context: &mut Context,
    ) -> StorageResult {
        let (ids, database) = (entries.keys().copied().collect(), &mut context.database);
        let shared_seqs = (self.history).find_shared_deletions_with(digests, ids, database)?;
        let is_shared = |id: &RecordId| Some(&id.position.seq) <= shared_seqs.get(&id.author);
        for (id, entry) in entries.extract_if(.., |id, _| is_shared(id)) {
            for sender in entry.senders {
                self.store_deletions(sender, &[id], context)?;
            }
        }
        Ok(())
    }

    /// Returns whether no recipient of the first copy of `deletion` has announced the removal of its `sender`.
    fn is_undecided(
        &self,
        (sender, state): (DeviceId, &SenderState),
        deletion: &QuarantinedDeletion,
    ) -> bool {
        !state.follows_relay_loss && !self.is_removal_announced(sender, deletion.epoch)
    }

    /// Returns whether a member that has joined in `max_first_epoch` or earlier has named its records since the
    /// removal of `device_id`.
    fn is_removal_announced(&self, device_id: DeviceId, max_first_epoch: u64) -> bool {
        let end_epoch = (self.roster.get_listing(device_id)).and_then(|listing| listing.end_epoch);
        end_epoch <= Some(self.quarantine.get_announced_epoch(max_first_epoch))
    }

    /// Returns whether `device_id` has a deletion of `author` only if that is valid. A removed device can
    /// invent an author that the roster does not list.
    fn is_witness(&self, device_id: DeviceId, author: DeviceId) -> bool {
        let roster = &self.roster;
        roster.is_member(device_id)
            || roster.is_member(author)
            || roster.get_listing(author).is_some()
                && roster.get_holder_id(device_id) != roster.get_holder_id(author)
    }

    /// Lists the heads of `kind` for `entries`, each after the number through which it proves nothing.
    fn list_heads(
        &self,
        entries: &BTreeMap<RecordId, FormerEntry>,
        kind: HeadKind,
        context: &mut Context,
    ) -> StorageResult<BTreeSet<(u64, RecordId)>> {
        let mut heads = BTreeSet::new();
        if let HeadKind::Marked = kind {
            if entries.values().any(|entry| entry.accepts_marked_head) {
                let mut ids = self
                    .history
                    .list_unapplied_deletions(&mut context.database)?;
                for id in ids.clone() {
                    ids.extend(DeletionList::load(id, &mut context.database)?.find_previous_id());
                }
                ids.extend(
                    entries
                        .iter()
                        .filter_map(|(&id, entry)| entry.is_marked.then_some(id)),
                );
                heads.extend(ids.into_iter().map(|id| (0, id)));
            }
            return Ok(heads);
        }
        let needs_acknowledgment = matches!(kind, HeadKind::Acknowledged);
        let authors = BTreeSet::from_iter(entries.keys().map(|id| id.author));
        for stream in authors.iter().filter_map(|&id| self.history.get_stream(id)) {
            let is_counted = |claim: &&Claim| match needs_acknowledgment {
                true => claim.is_acknowledged,
                false => !self.identities.contains_id(claim.device_id),
            };
            for claim in stream.claims.iter().filter(is_counted) {
                // An acknowledgment also covers what the witness has deferred or lost.
                let holdings =
                    (self.peers.get_holdings(claim.device_id)).filter(|_| needs_acknowledgment);
                let lost_seq = holdings.map_or(0, |holdings| holdings.get_lost_seq(stream.author));
                if self.is_witness(claim.device_id, stream.author) {
                    heads.insert((lost_seq, stream.get_id(claim.position)));
                }
            }
        }
        Ok(heads)
    }

    /// Stores those of `entries` that precede a head of `kind` and accept it, and removes them. Returns whether
    /// there was one.
    fn admit_named_deletions(
        &mut self,
        entries: &mut BTreeMap<RecordId, FormerEntry>,
        kind: HeadKind,
        context: &mut Context,
    ) -> StorageResult<bool> {
        let mut heads = self.list_heads(entries, kind, context)?;
        let (entry_count, mut visited_ids) = (entries.len(), BTreeSet::new());
        while let Some((lost_seq, mut id)) = heads.pop_first() {
            while id.position.seq > lost_seq && visited_ids.insert(id) {
                let parent = match entries.entry(id) {
                    Entry::Occupied(entry) => {
                        let parent = entry.get().parent;
                        let is_accepted = match kind {
                            HeadKind::Acknowledged => true,
                            HeadKind::Heard => entry.get().accepts_heard_head,
                            HeadKind::Marked => entry.get().accepts_marked_head,
                        };
                        if is_accepted {
                            heads.extend(entry.get().previous_id.map(|id| (0, id)));
                            for sender in entry.remove().senders {
                                self.store_deletions(sender, &[id], context)?;
                            }
                        }
                        Some(parent)
                    }
                    Entry::Vacant(_) => {
                        (self.history).find_unapplied_parent(id, &mut context.database)?
                    }
                };
                id.position = parent.unwrap_or_default();
            }
        }
        Ok(entries.len() < entry_count)
    }

    /// Stores the deletions of `sender` that satisfy `is_valid`.
    fn admit_deletions(
        &mut self,
        sender: DeviceId,
        is_valid: impl Fn(&Self, &QuarantinedDeletion) -> bool,
        context: &mut Context,
    ) -> StorageResult {
        let (mut ids, mut scan) = (Vec::new(), Quarantine::scan_deletions(sender));
        while let Some((_, deletion)) = scan.read_next(&mut context.database)? {
            ids.extend(is_valid(self, &deletion).then_some(deletion.record.id));
        }
        ids.sort();
        for ids in ids.chunks(MAX_BATCH_COUNT) {
            self.store_deletions(sender, ids, context)?;
        }
        self.compare_adder_deletions(context)
    }

    fn store_deletions(
        &mut self,
        sender: DeviceId,
        ids: &[RecordId],
        context: &mut Context,
    ) -> StorageResult {
        let mut records = Vec::new();
        for &id in ids {
            records.extend((self.quarantine).take_deletion(sender, id, &mut context.database)?);
        }
        self.history.store_records(records, &self.roster, context)
    }
}
