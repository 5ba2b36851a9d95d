//! The holder rule: which members have a blob, and will keep it for a member that lacks it.
//!
//! An acknowledgment only says that a member needs no further copy. It may have reported the blob as
//! lost, have pruned it, be about to, or be gone. So whatever deletes a copy, or lets a device go, asks
//! [`Holders`]. Only a member's own statement makes it a holder, and never another member's aggregate.

mod handover;
mod handover_calls;
mod holdings;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;

pub(crate) use self::handover::HandoverPolls;
#[cfg(test)]
pub(crate) use self::handover_calls::HandoverCall;
pub(crate) use self::handover_calls::HandoverCalls;
pub(crate) use self::holdings::{Holdings, LossSummary, StoredHoldings};
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::changes::Changes;
use crate::history::{BranchId, History, Stream};
use crate::message::Receipts;
use crate::peers::peer_table::{PeerHoldings, PeerTable, ReportedBranch, ReportedSeqs};
use crate::roster::Roster;

/// Records on the path of one branch. The range `a..b` has those with `a < seq <= b`.
pub(crate) type Seqs = RangeSet<u64>;

static NO_REPORTED_SEQS: ReportedSeqs = ReportedSeqs::new();

/// The other members, as of one moment in a transaction.
pub(crate) struct Holders<'a> {
    roster: &'a Roster,
    own_id: DeviceId,
    peers: &'a PeerTable,
    changes: &'a Changes,
    /// Computed when they are needed, which most commits do not.
    members: OnceCell<BTreeMap<DeviceId, Member<'a>>>,
    /// A list may omit the records below those that its branch stores. Each loss report adds a run of them.
    omits_unstored: bool,
}

struct Member<'a> {
    holdings: Option<&'a PeerHoldings>,
    first_epoch: u64,
    /// The epoch of its last full status. It prunes nothing that a member of that epoch lacks.
    reported_epoch: Option<u64>,
    /// It has not reported since the last copy of its directory joined, or may be a backup, so the storage
    /// that has acknowledged may be gone.
    is_replaced: bool,
    is_removal_pending: bool,
    /// It has reported its losses since this device joined. Until then, its acknowledgments may stand
    /// for blobs that it has deferred or lost.
    has_reported_losses: bool,
    /// The heads that it has reported, while it may be in its initial sync.
    initial_seqs: Option<&'a ReportedSeqs>,
}

impl<'a> Holders<'a> {
    pub fn new(
        own_id: DeviceId,
        roster: &'a Roster,
        peers: &'a PeerTable,
        changes: &'a Changes,
    ) -> Self {
        Self {
            roster,
            own_id,
            peers,
            changes,
            members: OnceCell::new(),
            omits_unstored: false,
        }
    }

    fn get_members(&self) -> &BTreeMap<DeviceId, Member<'a>> {
        self.members.get_or_init(|| self.compute_members())
    }

    fn compute_members(&self) -> BTreeMap<DeviceId, Member<'a>> {
        let (own_id, roster, peers, changes) = (self.own_id, self.roster, self.peers, self.changes);
        let mut copy_epochs = BTreeMap::<DeviceId, u64>::new();
        for (_, listing) in roster.iterate_listings() {
            if listing.member.previous_id.is_some() {
                let epoch = copy_epochs.entry(listing.member.holder_id).or_default();
                *epoch = listing.first_epoch.max(*epoch);
            }
        }
        let own_epoch = roster.get_listing(own_id).map(|own| own.first_epoch);
        let listings = roster.iterate_listings();
        let listings =
            listings.filter(|(id, listing)| *id != own_id && listing.end_epoch.is_none());
        let members = listings.map(|(id, listing)| {
            let (initial_seqs, holdings) = (peers.get_initial_seqs(id), peers.get_holdings(id));
            let holdings_epoch = holdings.map(|holdings| holdings.epoch);
            let reported_epoch = holdings_epoch.max(peers.get_inventory_epoch(id));
            let is_new = reported_epoch.is_none() && Some(listing.first_epoch) > own_epoch;
            let member = Member {
                initial_seqs: initial_seqs.or(is_new.then_some(&NO_REPORTED_SEQS)),
                holdings,
                first_epoch: listing.first_epoch,
                reported_epoch,
                is_replaced: reported_epoch < copy_epochs.get(&listing.member.holder_id).copied()
                    || holdings.is_some_and(|holdings| holdings.awaits_original),
                is_removal_pending: changes.has_queued_removal(id),
                has_reported_losses: own_epoch.is_some() && holdings_epoch >= own_epoch,
            };
            (id, member)
        });
        members.collect()
    }

    /// Iterates over the members whose storage this device may rely on.
    pub fn iterate_holder_ids(&self) -> impl Iterator<Item = DeviceId> + Clone {
        let members = self.get_members().iter();
        members
            .filter(|(_, member)| !member.is_replaced && !member.is_removal_pending)
            .map(|(&id, _)| id)
    }

    /// Iterates over the holders that know of the member `owner_id`, and so keep what it lacks.
    pub fn iterate_keeper_ids(&self, owner_id: DeviceId) -> impl Iterator<Item = DeviceId> + Clone {
        let first_epoch = Some(self.get_members()[&owner_id].first_epoch);
        self.iterate_holder_ids().filter(move |&id| {
            id != owner_id && self.get_members()[&id].reported_epoch >= first_epoch
        })
    }

    /// Iterates over the members whose last full status 0.2.0 has read or written, or precedes
    /// acknowledgments of their initial sync.
    pub fn iterate_unrecorded_ids(&self, history: &History) -> impl Iterator<Item = DeviceId> {
        let may_be_unrecorded = |id| match self.peers.get_holdings(id) {
            Some(_) => self.peers.get_initial_seqs(id).is_some(),
            None => self.peers.get_inventory_epoch(id).is_some(),
        };
        let members =
            (self.peers.iterate_peer_ids().any(may_be_unrecorded)).then(|| self.get_members());
        let members = members
            .into_iter()
            .flatten()
            .filter(|&(&member_id, member)| {
                // A backup may never report what its original has acknowledged.
                let has_later_acknowledgment = member.initial_seqs.is_some()
                    && member
                        .holdings
                        .is_none_or(|holdings| !holdings.awaits_original)
                    && history.iterate_branches().any(|(id, branch)| {
                        let acknowledged_seq = branch.get_watermarks(member_id).acknowledged;
                        self.get_max_received_seq(id.author, member_id) < acknowledged_seq
                    });
                member.reported_epoch.is_some()
                    && (has_later_acknowledgment || member.holdings.is_none())
            });
        members.map(|(&id, _)| id)
    }

    /// Returns whether a copy of the member `device_id` may have replaced its storage.
    pub fn is_replaced(&self, device_id: DeviceId) -> bool {
        self.get_members()[&device_id].is_replaced
    }

    /// Returns whether the member `device_id` has said that it is about to be wiped.
    pub fn is_handing_over(&self, device_id: DeviceId) -> bool {
        let holdings = self.get_members()[&device_id].holdings;
        holdings.is_some_and(|holdings| holdings.is_handing_over)
    }

    /// Like [`Self::is_handing_over`], and also true if the last full status of `device_id` has no
    /// holdings. Release 0.2.0 answered a handover's poll without storing its flag.
    fn may_be_handing_over(&self, device_id: DeviceId) -> bool {
        let member = &self.get_members()[&device_id];
        self.is_handing_over(device_id)
            || member.holdings.is_none() && member.reported_epoch.is_some()
    }

    /// The rule. Lists the blobs of the branch `id` that a member which satisfies `is_counted` holds,
    /// and will keep until the member `owner_id` has received them.
    pub fn list_kept(
        &self,
        history: &History,
        id: BranchId,
        owner_id: DeviceId,
        is_counted: impl Fn(DeviceId) -> bool,
    ) -> Seqs {
        let keeper_ids = self.iterate_keeper_ids(owner_id);
        let keeper_ids = keeper_ids.filter(|&keeper_id| is_counted(keeper_id));
        Seqs::from_iter(keeper_ids.flat_map(|keeper_id| self.list_held(history, id, keeper_id)))
    }

    /// Lists the blobs of the branch `id` that the member `device_id` has said it has, and has neither lost
    /// nor pruned.
    pub fn list_held(&self, history: &History, id: BranchId, device_id: DeviceId) -> Seqs {
        let seqs = self.list_possibly_held(history, id, device_id);
        truncate_seqs(seqs, self.find_stated_seq(history, id, device_id))
    }

    /// Returns the record of the branch `id` through which the member `device_id` can count as a holder.
    pub fn find_stated_seq(&self, history: &History, id: BranchId, device_id: DeviceId) -> u64 {
        (history.get_stated_seq(id, device_id)).min(self.get_max_received_seq(id.author, device_id))
    }

    /// Like [`Self::list_held`], and with the blobs that `device_id` may have skipped, or that only an
    /// aggregate names.
    fn list_possibly_held(&self, history: &History, id: BranchId, device_id: DeviceId) -> Seqs {
        let pruned_seq = history.get_pruned_seq(id.author, device_id);
        self.list_acknowledged(history, (id, device_id), pruned_seq, |branch| {
            branch.pruned_seq
        })
    }

    /// Returns the record through which this device may prune the branch `id`: every member has
    /// received those blobs.
    pub fn find_prunable_seq(&self, history: &History, id: BranchId) -> u64 {
        let stored = get_stored_range(history, id);
        let member_ids = self.get_members().keys();
        let seqs = member_ids.map(|&member_id| {
            find_run_end(
                &self.list_surely_received(history, id, member_id),
                stored.start,
            )
        });
        seqs.fold(stored.end, u64::min)
    }

    /// Counts the stored blobs that the member `device_id` has not received.
    pub fn count_unreceived(&self, history: &History, device_id: DeviceId) -> u64 {
        count_stored_outside(history, |id| self.list_received(history, id, device_id))
    }

    /// Counts the stored blobs of which the member `device_id` has not itself said that it has received them.
    pub fn count_unstated(&self, history: &History, device_id: DeviceId) -> u64 {
        count_stored_outside(history, |id| self.list_stated(history, id, device_id))
    }

    /// Counts the stored blobs that the group could lose with this device.
    pub fn count_exclusive(&self, history: &History) -> u64 {
        self.count_unsafe(history, None, |_| true)
    }

    /// Counts the stored blobs that are not safe without this device, going by the holders that satisfy
    /// `has_answered`.
    ///
    /// A blob is safe if it is kept for each member that lacks it, and if `successor_id` has received
    /// it. Without a successor, a holder must still have it, unless all have pruned it.
    pub fn count_unsafe(
        &self,
        history: &History,
        successor_id: Option<DeviceId>,
        has_answered: impl Fn(DeviceId) -> bool,
    ) -> u64 {
        let holders = Self {
            omits_unstored: true,
            ..Self::new(self.own_id, self.roster, self.peers, self.changes)
        };
        holders.count_unsafe_stored(history, successor_id, has_answered)
    }

    fn count_unsafe_stored(
        &self,
        history: &History,
        successor_id: Option<DeviceId>,
        has_answered: impl Fn(DeviceId) -> bool,
    ) -> u64 {
        let holder_ids = self.iterate_holder_ids();
        let holder_ids = Vec::from_iter(holder_ids.filter(|&id| !self.may_be_handing_over(id)));
        let is_counted = |id| holder_ids.contains(&id) && has_answered(id);
        count_stored_outside(history, |id| {
            let (mut safe, mut unconfirmed) = (Seqs::new(), Seqs::new());
            for &holder_id in &holder_ids {
                if !is_counted(holder_id) {
                    unconfirmed.extend(self.list_possibly_held(history, id, holder_id));
                } else if successor_id.is_none_or(|successor_id| successor_id == holder_id) {
                    safe.extend(self.list_stated(history, id, holder_id));
                }
            }
            if successor_id.is_none() && !unconfirmed.is_empty() {
                for &holder_id in holder_ids.iter().filter(|&&id| is_counted(id)) {
                    subtract(&mut unconfirmed, self.list_held(history, id, holder_id));
                }
                subtract(&mut safe, unconfirmed);
            }
            for &member_id in self.get_members().keys() {
                let mut lacked = safe.clone();
                subtract(
                    &mut lacked,
                    self.list_proven_receipts(history, id, member_id),
                );
                if !lacked.is_empty() {
                    subtract(
                        &mut lacked,
                        self.list_kept(history, id, member_id, is_counted),
                    );
                    subtract(&mut safe, lacked);
                }
            }
            safe
        })
    }

    /// Counts the blobs that the group could lose with the member `target_id`, whose removal is
    /// pending: this device has pruned or lost them, and a member lacks them.
    pub fn count_exclusive_of(
        &self,
        target_id: DeviceId,
        history: &History,
        database: &mut Database,
    ) -> StorageResult<u64> {
        let is_counted = |id| !self.may_be_handing_over(id);
        let mut blob_count = 0;
        for (id, branch) in history.iterate_branches() {
            let mut possessed = self.list_possibly_held(history, id, target_id);
            // It may have fetched blobs since its last report.
            if self.get_members()[&target_id].reported_epoch.is_some() {
                let pruned_seq = history.get_pruned_seq(id.author, target_id);
                possessed.extend(build_seqs(pruned_seq..branch.head.seq));
            }
            let pruned = &possessed & &build_seqs(branch.base.seq..branch.pruned_seq);
            let mut exclusive = Seqs::new();
            for &member_id in self.get_members().keys().filter(|&&id| id != target_id) {
                let mut lacked = pruned.clone();
                subtract(&mut lacked, self.list_received(history, id, member_id));
                if !lacked.is_empty() {
                    subtract(
                        &mut lacked,
                        self.list_kept(history, id, member_id, is_counted),
                    );
                    exclusive.extend(lacked);
                }
            }
            blob_count += count_seqs(&exclusive);
        }
        for range in history.list_lost_ranges(database)? {
            let Some(id) = history.locate_record(range.get_last_id(), database)? else {
                continue;
            };
            let holds_last = |member_id| self.holds_blob(history, id, range.last.seq, member_id);
            if self.may_hold_lost_blob(history, id, range.last.seq, target_id)
                && !self
                    .iterate_holder_ids()
                    .any(|id| is_counted(id) && holds_last(id))
            {
                let lost = build_seqs(range.after_seq..range.last.seq);
                blob_count += match holds_last(target_id) {
                    true => count_seqs(&(&lost & &self.list_held(history, id, target_id))),
                    false => count_seqs(&lost),
                };
            }
        }
        Ok(blob_count)
    }

    /// Returns whether the member `device_id` has the blob `seq` on the path of the branch `id`.
    pub fn holds_blob(
        &self,
        history: &History,
        id: BranchId,
        seq: u64,
        device_id: DeviceId,
    ) -> bool {
        self.list_held(history, id, device_id).contains(&(seq - 1))
    }

    /// Like [`Self::holds_blob`], but an aggregate counts too. It selects the members to ask.
    pub fn may_hold_blob(
        &self,
        history: &History,
        id: BranchId,
        seq: u64,
        device_id: DeviceId,
    ) -> bool {
        (self.list_possibly_held(history, id, device_id)).contains(&(seq - 1))
    }

    /// Like [`Self::may_hold_blob`], for a blob that this device has reported as lost. A skip needs no
    /// answer from `device_id`, which may never have said what it holds.
    pub fn may_hold_lost_blob(
        &self,
        history: &History,
        id: BranchId,
        seq: u64,
        device_id: DeviceId,
    ) -> bool {
        self.is_silent_since_join(device_id)
            || self.may_hold_blob(history, id, seq, device_id)
            || self.may_hold_number(history.get_stream_of(id), seq, device_id)
    }

    /// Returns whether `device_id` has named a run of blobs of `stream` with the number `seq`. A gap separates
    /// the local branches, so its watermark on one says nothing about a missing record below another.
    fn may_hold_number(&self, stream: &Stream, seq: u64, device_id: DeviceId) -> bool {
        let holdings = self.get_members()[&device_id].holdings;
        let reported = holdings.map_or(&[][..], |holdings| holdings.get_branches(stream.author));
        // Otherwise each record of the run is on a local path, so none is missing.
        let begins_below_loss = |index, pruned_seq| pruned_seq < stream.find_lost_seq(index);
        let pruned_seq = stream.pruned_seqs.get(&device_id).copied().unwrap_or(0);
        reported.iter().any(|branch| {
            (branch.pruned_seq..branch.head.seq).contains(&(seq - 1))
                && (branch.index).is_none_or(|index| begins_below_loss(index, branch.pruned_seq))
        }) || stream.branches.iter().enumerate().any(|(index, branch)| {
            (pruned_seq..branch.get_watermarks(device_id).acknowledged).contains(&(seq - 1))
                && begins_below_loss(index, pruned_seq)
        })
    }

    /// Returns whether `device_id` was a member before this device joined, and has sent it no full status.
    pub fn is_silent_since_join(&self, device_id: DeviceId) -> bool {
        let member = &self.get_members()[&device_id];
        member.reported_epoch.is_none() && member.initial_seqs.is_none()
    }

    /// Returns the record of `author` above which an acknowledgment of `device_id` may hide a skip.
    fn get_max_received_seq(&self, author: DeviceId, device_id: DeviceId) -> u64 {
        let seqs = self.get_members()[&device_id]
            .initial_seqs
            .filter(|_| author != device_id);
        seqs.map_or(u64::MAX, |seqs| seqs.get(&author).copied().unwrap_or(0))
    }

    /// Lists the blobs that the member `device_id` holds or has pruned, as far as its losses are known.
    pub fn list_received(&self, history: &History, id: BranchId, device_id: DeviceId) -> Seqs {
        let holdings = self.get_members()[&device_id].holdings;
        let lost_seq = holdings.map_or(0, |holdings| holdings.get_lost_seq(id.author));
        let seqs =
            self.list_acknowledged(history, (id, device_id), lost_seq, |branch| branch.lost_seq);
        truncate_seqs(seqs, self.get_max_received_seq(id.author, device_id))
    }

    /// Lists the blobs that the member `device_id` holds or has pruned: none while its losses are unknown.
    pub fn list_surely_received(
        &self,
        history: &History,
        id: BranchId,
        device_id: DeviceId,
    ) -> Seqs {
        match self.get_members()[&device_id].has_reported_losses {
            true => self.list_received(history, id, device_id),
            false => Seqs::new(),
        }
    }

    /// Like [`Self::list_surely_received`]. While its losses are unknown, the word of the other members counts.
    fn list_proven_receipts(&self, history: &History, id: BranchId, device_id: DeviceId) -> Seqs {
        match self.get_members()[&device_id].has_reported_losses {
            true => self.list_received(history, id, device_id),
            false => Seqs::from_iter(self.peers.iterate_received_seqs(device_id, id, history)),
        }
    }

    /// Describes what the members that have been silent since `peer_id` joined have received of the branch `id`.
    pub fn describe_receipts(
        &self,
        history: &History,
        id: BranchId,
        peer_id: DeviceId,
    ) -> Option<Receipts> {
        let first_epoch = Some(self.get_members().get(&peer_id)?.first_epoch);
        let (mut after_seq, mut member_bits) = (history.find_unreceived_seq(id), 0);
        for (index, (member_id, _)) in self.roster.iterate_members().enumerate() {
            if let Some(member) = self.get_members().get(&member_id)
                && member_id != peer_id
                && member.holdings.map(|holdings| holdings.epoch) < first_epoch
            {
                let seq = history.get_watermarks(id, member_id).acknowledged;
                let start_seq =
                    find_run_start(&self.list_surely_received(history, id, member_id), seq);
                if start_seq < seq {
                    (after_seq, member_bits) = (after_seq.max(start_seq), member_bits | 1 << index);
                }
            }
        }
        (member_bits != 0).then_some(Receipts {
            after_seq,
            member_bits,
        })
    }

    /// Like [`Self::list_surely_received`], without the blobs that only an aggregate names.
    fn list_stated(&self, history: &History, id: BranchId, device_id: DeviceId) -> Seqs {
        let seqs = self.list_surely_received(history, id, device_id);
        truncate_seqs(seqs, history.get_stated_seq(id, device_id))
    }

    /// Lists the acknowledged records above `after_seq`, which holds for all branches of the author, and
    /// those above `get_start` of each branch that the member has reported.
    fn list_acknowledged(
        &self,
        history: &History,
        (id, device_id): (BranchId, DeviceId),
        after_seq: u64,
        get_start: impl Fn(&ReportedBranch) -> u64,
    ) -> Seqs {
        let acknowledged_seq = history.get_watermarks(id, device_id).acknowledged;
        let mut seqs = build_seqs(after_seq..acknowledged_seq);
        let holdings = self.get_members()[&device_id].holdings;
        let branches = holdings.map_or(&[][..], |holdings| holdings.get_branches(id.author));
        // A local loss can separate the head from the member's heads, and then an echo acknowledges
        // it. Its branch is unknown, so the highest start of all candidates applies.
        if acknowledged_seq == history.get_head_seq(id) {
            let candidates = branches.iter().filter(|branch| {
                branch.may_acknowledge_seq(history.get_stream_of(id), acknowledged_seq)
            });
            if let Some(start_seq) = candidates.map(&get_start).max() {
                seqs.extend(build_seqs(start_seq..acknowledged_seq));
            }
        }
        let has_copy = !branches.is_empty() && history.has_copy(id.author, self.roster);
        let min_seq = match self.omits_unstored {
            true => get_stored_range(history, id).start,
            false => 0,
        };
        let is_relevant = |branch: &&ReportedBranch| {
            min_seq < branch.head.seq && get_start(branch) < acknowledged_seq
        };
        for branch in branches.iter().filter(is_relevant) {
            let shared_seq = match branch.index {
                None => 0,
                Some(index) if has_copy => {
                    history.get_stream_of(id).find_ancestor_seq(index, id.index)
                }
                // Without a fork, a sequence number names one record on both sides of a loss.
                Some(_) => u64::MAX,
            };
            let through_seq = shared_seq.min(branch.head.seq).min(acknowledged_seq);
            seqs.extend(build_seqs(get_start(branch)..through_seq));
        }
        seqs
    }
}

/// Returns the last record of the unbroken run in `seqs` that follows `after_seq`, or `after_seq`.
pub(crate) fn find_run_end(seqs: &Seqs, after_seq: u64) -> u64 {
    seqs.get(&after_seq).map_or(after_seq, |run| run.end)
}

/// Returns the record before the unbroken run in `seqs` that has `seq`, or `seq`.
pub(crate) fn find_run_start(seqs: &Seqs, seq: u64) -> u64 {
    let run = seq.checked_sub(1).and_then(|index| seqs.get(&index));
    run.map_or(seq, |run| run.start)
}

/// Returns the records of the branch `id` itself whose blobs this device has.
fn get_stored_range(history: &History, id: BranchId) -> Range<u64> {
    let branch = &history.get_stream_of(id).branches[id.index];
    branch.pruned_seq..branch.head.seq
}

/// Counts the stored blobs that `list_seqs` omits for their branch, and all behind a gap.
pub(crate) fn count_stored_outside(history: &History, list_seqs: impl Fn(BranchId) -> Seqs) -> u64 {
    let counts = history.iterate_branches().map(|(id, _)| {
        let mut stored = build_seqs(get_stored_range(history, id));
        if !stored.is_empty() {
            subtract(&mut stored, list_seqs(id));
        }
        count_seqs(&stored)
    });
    counts.sum::<u64>() + history.count_orphans()
}

pub(crate) fn build_seqs(range: Range<u64>) -> Seqs {
    Seqs::from_iter((!range.is_empty()).then_some(range))
}

fn truncate_seqs(mut seqs: Seqs, through_seq: u64) -> Seqs {
    subtract(&mut seqs, build_seqs(through_seq..u64::MAX));
    seqs
}

fn count_seqs(seqs: &Seqs) -> u64 {
    seqs.iter().map(|range| range.end - range.start).sum()
}

pub(crate) fn subtract(seqs: &mut Seqs, removed: Seqs) {
    removed.into_iter().for_each(|range| seqs.remove(range));
}
