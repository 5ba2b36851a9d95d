//! What a device knows about one author's stream: its branches, who holds them, and what is named.
//!
//! A stream has one branch unless two copies of its author have written, or records were lost. A
//! branch stands for the whole path to its head; its index is local to a device. The records after a
//! loss start a branch without a parent, because nothing proves which records precede them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::StatedSeqs;
use crate::base::database::Cached;
use crate::base::identity::DeviceId;
use crate::base::record::Position;

/// Most unresolved claims kept per device: the highest, and the lowest, because losses are reported
/// in ascending order. Its next full status repeats those that are dropped.
const MAX_CLAIMS_PER_DEVICE: usize = 128;

/// Names a branch on this device. Branch 0 of the device's own stream is the one that it writes.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    minicbor::Encode,
    minicbor::Decode,
)]
pub(crate) struct BranchId {
    #[n(0)]
    pub author: DeviceId,
    #[n(1)]
    pub index: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Stream {
    pub author: DeviceId,
    /// Never empty. A branch comes after its parent.
    pub branches: Vec<Branch>,
    pub orphan_count: u64,
    pub highest_orphan_seq: u64,
    /// Positions that peers have named and this device has not applied.
    pub claims: Vec<Claim>,
    /// The first and the last sequence number of each loss report.
    pub lost_ranges: Vec<(u64, u64)>,
    /// A member has said that the author has had a copy.
    pub has_copy: bool,
    /// For each member, the record through which it may have pruned or lost the blobs that it has
    /// acknowledged.
    pub pruned_seqs: BTreeMap<DeviceId, u64>,
    /// It is stored under its own key, which a blob or its acknowledgment usually leaves as it is.
    #[serde(skip)]
    pub stated_seqs: Cached<StatedSeqs>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Branch {
    /// The branch that `base` is on. `None` for the first branch, and after a loss.
    pub parent_index: Option<usize>,
    /// The position before the first record that was appended to this branch.
    pub base: Position,
    pub head: Position,
    /// A member without an entry has the default.
    pub watermarks: BTreeMap<DeviceId, Watermarks>,
    /// The app has pruned the inbox entries through here.
    pub consumed_seq: u64,
    /// At least the base.
    pub pruned_seq: u64,
}

/// How far one other device has come on a branch. The watermarks never decrease.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watermarks {
    /// It, or an aggregate, has said that it needs no copy of the records through here.
    pub acknowledged: u64,
    /// Through here it must fetch what it lacks from a holder: nobody uploads its copies any more.
    pub released: u64,
    /// This device itself has released its copies through here. An author goes by this watermark, because
    /// it may have uploaded copies after a custodian released past them.
    pub released_here: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub position: Position,
    pub device_id: DeviceId,
    /// The device has acknowledged the position, and not only heard of it.
    pub is_acknowledged: bool,
}

impl BranchId {
    /// Returns the branch that `author` writes.
    pub fn first(author: DeviceId) -> Self {
        Self { author, index: 0 }
    }
}

impl Watermarks {
    pub fn from_acknowledged(acknowledged: u64) -> Self {
        Self {
            acknowledged,
            ..Self::default()
        }
    }

    pub fn from_released_here(released: u64) -> Self {
        Self {
            acknowledged: 0,
            released,
            released_here: released,
        }
    }

    /// Returns the sequence number through which the device needs no copy in its mailbox.
    pub fn get_settled_seq(self) -> u64 {
        self.acknowledged.max(self.released)
    }

    /// Returns whether the device must fetch some records from a holder.
    pub fn is_evicted(self) -> bool {
        self.acknowledged < self.released
    }

    fn merge(self, other: Self, max_seq: u64) -> Self {
        let raise = |current: u64, new: u64| current.max(new.min(max_seq));
        Self {
            acknowledged: raise(self.acknowledged, other.acknowledged),
            released: raise(self.released, other.released),
            released_here: raise(self.released_here, other.released_here),
        }
    }
}

impl Branch {
    pub fn get_watermarks(&self, device_id: DeviceId) -> Watermarks {
        self.watermarks.get(&device_id).copied().unwrap_or_default()
    }

    /// Returns the least `select`ed watermark of `device_ids`, and at most the head.
    pub fn find_least_watermark(
        &self,
        device_ids: impl Iterator<Item = DeviceId>,
        select: impl Fn(Watermarks) -> u64,
    ) -> u64 {
        let watermarks = device_ids.map(|device_id| select(self.get_watermarks(device_id)));
        watermarks.fold(self.head.seq, u64::min)
    }
}

impl Stream {
    pub fn new(author: DeviceId) -> Self {
        Self {
            author,
            branches: vec![Branch::default()],
            orphan_count: 0,
            highest_orphan_seq: 0,
            claims: Vec::new(),
            lost_ranges: Vec::new(),
            has_copy: false,
            pruned_seqs: BTreeMap::new(),
            stated_seqs: Cached::default(),
        }
    }

    pub fn get_highest_seq(&self) -> u64 {
        let seqs = self.branches.iter().map(|branch| branch.head.seq);
        seqs.max().unwrap_or(0)
    }

    /// Iterates over the branches that have a head.
    pub fn iterate_branches(&self) -> impl Iterator<Item = (BranchId, &Branch)> {
        let (author, branches) = (self.author, self.branches.iter().enumerate());
        branches
            .filter(|(_, branch)| branch.head.seq > 0)
            .map(move |(index, branch)| (BranchId { author, index }, branch))
    }

    /// Returns the branch that the record `seq` on the path of branch `index` was appended to.
    pub fn find_owner(&self, mut index: usize, seq: u64) -> usize {
        while let branch = &self.branches[index]
            && let Some(parent_index) = branch.parent_index.filter(|_| seq <= branch.base.seq)
        {
            index = parent_index;
        }
        index
    }

    /// Extends the stream with `position`, whose `parent` is on branch `parent_index`. Returns the
    /// branch that it is on: a new one if `parent` already has a successor.
    pub fn append(&mut self, parent_index: usize, parent: Position, position: Position) -> usize {
        let parent_branch = &mut self.branches[parent_index];
        if parent_branch.head == parent {
            parent_branch.head = position;
            return parent_index;
        }
        let watermarks = parent_branch.watermarks.iter();
        let watermarks = watermarks
            .map(|(&id, &watermarks)| (id, Watermarks::default().merge(watermarks, parent.seq)));
        let branch = Branch {
            parent_index: Some(parent_index),
            base: parent,
            head: position,
            watermarks: watermarks.collect(),
            consumed_seq: 0,
            pruned_seq: parent.seq,
        };
        let (index, device_ids) = (
            self.branches.len(),
            Vec::from_iter(branch.watermarks.keys().copied()),
        );
        self.branches.push(branch);
        for device_id in device_ids {
            self.set_stated_seq(
                index,
                device_id,
                self.get_stated_seq(parent_index, device_id),
            );
        }
        index
    }

    /// Continues the stream after the lost record `last`. Returns the sequence number at which the
    /// loss begins, unless an earlier report covers it.
    ///
    /// If the stream may have a fork, `common_seq` is a stored record that is known to precede `last`, or 0.
    pub fn skip_to(&mut self, last: Position, common_seq: Option<u64>) -> Option<u64> {
        let highest_seq = self.get_highest_seq();
        let after_seq = match common_seq {
            Some(seq) => seq.min(last.seq - 1),
            None if last.seq > highest_seq => highest_seq,
            None if self.is_reported_lost(last.seq) => last.seq - 1,
            None => 0,
        };
        self.branches.push(Branch {
            base: last,
            head: last,
            pruned_seq: last.seq,
            ..Branch::default()
        });
        let mut ranges = self.lost_ranges.iter();
        if ranges.any(|&(first_seq, last_seq)| first_seq <= after_seq + 1 && last.seq <= last_seq) {
            return None;
        }
        self.lost_ranges.push((after_seq + 1, last.seq));
        Some(after_seq + 1)
    }

    /// Returns the last record on the path of branch `index` whose blob is pruned or lost.
    pub fn find_pruned_seq(&self, index: usize) -> u64 {
        let branch = &self.branches[index];
        match branch.parent_index {
            Some(parent_index) if branch.pruned_seq == branch.base.seq => {
                self.find_pruned_seq(parent_index).min(branch.base.seq)
            }
            _ => branch.pruned_seq,
        }
    }

    /// Returns whether the path of branch `index` starts at the first record, and not after a loss.
    pub fn is_connected(&self, index: usize) -> bool {
        self.find_owner(index, 0) == 0
    }

    /// Returns the lost record after which the path of branch `index` starts, or 0.
    pub fn find_lost_seq(&self, index: usize) -> u64 {
        self.branches[self.find_owner(index, 0)].base.seq
    }

    /// Returns whether the path of branch `index` starts after a loss, and `acknowledged_seq` is the first
    /// acknowledgment of `device_id` that reaches that start.
    pub fn is_first_past_break(
        &self,
        index: usize,
        device_id: DeviceId,
        acknowledged_seq: u64,
    ) -> bool {
        let lost_seq = self.find_lost_seq(index);
        (1..=acknowledged_seq).contains(&lost_seq)
            && self.branches[index].get_watermarks(device_id).acknowledged < lost_seq
    }

    /// Returns whether `device_id` has not acknowledged a branch that ends before the path of branch `index`.
    pub fn has_unacknowledged_before_break(&self, index: usize, device_id: DeviceId) -> bool {
        let lost_seq = self.find_lost_seq(index);
        self.branches.iter().any(|branch| {
            branch.head.seq <= lost_seq
                && branch.get_watermarks(device_id).acknowledged < branch.head.seq
        })
    }

    pub fn is_reported_lost(&self, seq: u64) -> bool {
        let mut ranges = self.lost_ranges.iter();
        ranges.any(|&(first_seq, last_seq)| (first_seq..=last_seq).contains(&seq))
    }

    /// Raises the watermarks of `device_id` on branch `index`, and on the records that other branches
    /// share with it. Returns whether any watermark rose.
    pub fn raise_watermarks(&mut self, index: usize, device_id: DeviceId, to: Watermarks) -> bool {
        self.raise_shared_seqs(index, device_id, to, 0)
    }

    /// Like [`Self::raise_watermarks`], and raises the stated record to `stated_seq`.
    pub(super) fn raise_shared_seqs(
        &mut self,
        index: usize,
        device_id: DeviceId,
        to: Watermarks,
        stated_seq: u64,
    ) -> bool {
        let mut has_risen = false;
        for other_index in 0..self.branches.len() {
            let shared_seq = self.find_shared_seq(index, other_index);
            let known_seq = self.get_stated_seq(other_index, device_id);
            let branch = &mut self.branches[other_index];
            let watermarks = branch.get_watermarks(device_id);
            if watermarks.merge(to, shared_seq) != watermarks {
                branch
                    .watermarks
                    .insert(device_id, watermarks.merge(to, shared_seq));
                has_risen = true;
            }
            let stated_seq = known_seq.max(stated_seq.min(shared_seq));
            self.set_stated_seq(other_index, device_id, stated_seq);
        }
        has_risen
    }

    pub fn add_claim(&mut self, claim: Claim) {
        if !self.claims.contains(&claim) {
            self.claims.push(claim);
        }
        let named = self
            .claims
            .iter()
            .filter(|other| other.device_id == claim.device_id);
        if named.clone().count() > MAX_CLAIMS_PER_DEVICE {
            let highest = named.clone().max_by_key(|other| other.position);
            let lower = named.filter(|other| Some(*other) != highest);
            let dropped = lower.max_by_key(|other| other.position).copied();
            self.claims.retain(|other| Some(*other) != dropped);
        }
    }

    /// Returns the number of records that are known to exist and are not stored. With a fork in the
    /// gap it is a lower bound, and zero only if nothing is missing.
    pub fn count_missing_records(&self) -> u64 {
        let orphan_seq = (self.orphan_count > 0).then_some(self.highest_orphan_seq);
        let claimed_seqs = self.claims.iter().map(|claim| claim.position.seq);
        let stored_count = self.get_highest_seq() + self.orphan_count;
        let highest_seq = claimed_seqs.chain(orphan_seq).max();
        highest_seq.map_or(0, |seq| seq.saturating_sub(stored_count).max(1))
    }

    /// Like [`Self::find_shared_seq`], but the path of branch `index` continues below each loss whose
    /// last record has been recovered.
    pub fn find_ancestor_seq(&self, index: usize, other_index: usize) -> u64 {
        let indexes = std::iter::successors(Some(index), |&index| {
            let base = self.branches[self.find_owner(index, 0)].base;
            let mut branches = self.branches.iter();
            branches.position(|branch| branch.head == base && branch.base.seq < base.seq)
        });
        let seqs = indexes.map(|index| self.find_shared_seq(index, other_index));
        seqs.max().unwrap_or(0)
    }

    /// Returns the last record that two branches are known to have in common.
    fn find_shared_seq(&self, mut first: usize, mut second: usize) -> u64 {
        let mut seq = self.branches[first]
            .head
            .seq
            .min(self.branches[second].head.seq);
        // A recovered record is also the head of the branch that its loss report began.
        if self.branches[first].head == self.branches[second].head {
            return seq;
        }
        while first != second {
            let child = &self.branches[first.max(second)];
            let Some(parent_index) = child.parent_index else {
                return 0;
            };
            (first, second, seq) = (first.min(second), parent_index, seq.min(child.base.seq));
        }
        seq
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::record::RecordHash;

    const PEER_ID: DeviceId = DeviceId([2; 16]);

    fn create_position(seq: u64, variant: u8) -> Position {
        let hash = RecordHash([variant; 32]);
        Position { seq, hash }
    }

    fn create_stream(record_count: u64) -> Stream {
        let mut stream = Stream::new(DeviceId([1; 16]));
        for seq in 1..=record_count {
            stream.append(0, create_position(seq - 1, 0), create_position(seq, 0));
        }
        stream
    }

    #[test]
    fn acknowledgment_of_one_branch_covers_only_shared_records_of_another() {
        let mut stream = create_stream(100);
        let restored = stream.append(0, create_position(90, 0), create_position(91, 1));

        stream.raise_watermarks(0, PEER_ID, Watermarks::from_acknowledged(100));

        assert_eq!(
            stream.branches[restored]
                .get_watermarks(PEER_ID)
                .acknowledged,
            90
        );
        assert_eq!(
            [90, 91].map(|seq| stream.find_owner(restored, seq)),
            [0, restored]
        );
    }

    #[test]
    fn keeps_the_lowest_and_the_highest_claim_at_the_limit() {
        let mut stream = create_stream(0);
        let seqs = (1000..1000 + 2 * MAX_CLAIMS_PER_DEVICE as u64).chain([50]);
        for seq in std::iter::once(5000).chain(seqs) {
            stream.add_claim(Claim {
                position: create_position(seq, 0),
                device_id: PEER_ID,
                is_acknowledged: true,
            });
        }

        let seqs = Vec::from_iter(stream.claims.iter().map(|claim| claim.position.seq));
        assert_eq!(seqs.len(), MAX_CLAIMS_PER_DEVICE);
        assert!(seqs.contains(&50) && seqs.contains(&5000), "{seqs:?}");
    }

    #[test]
    fn acknowledgment_after_a_loss_covers_nothing_before_it() {
        let mut stream = create_stream(10);
        assert_eq!(stream.skip_to(create_position(20, 0), None), Some(11));
        assert_eq!(stream.skip_to(create_position(15, 0), None), None);

        stream.raise_watermarks(1, PEER_ID, Watermarks::from_acknowledged(20));

        assert_eq!(stream.branches[0].get_watermarks(PEER_ID).acknowledged, 0);
    }

    #[test]
    fn path_continues_below_a_loss_only_through_its_last_record() {
        for (variant, expected_seq) in [(0, 2), (1, 0)] {
            let mut stream = create_stream(1);
            stream.skip_to(create_position(2, 0), None);
            stream.append(1, create_position(2, 0), create_position(3, 0));
            assert_eq!(stream.find_ancestor_seq(1, 0), 0);

            stream.append(0, create_position(1, 0), create_position(2, variant));

            assert_eq!(stream.find_ancestor_seq(1, 0), expected_seq);
        }
    }

    #[test]
    fn loss_on_another_branch_covers_every_number_that_it_may_have_had() {
        assert_eq!(
            create_stream(10).skip_to(create_position(8, 1), None),
            Some(1)
        );
        let mut stream = create_stream(10);
        stream.append(0, create_position(4, 0), create_position(5, 1));
        assert_eq!(stream.skip_to(create_position(20, 1), Some(4)), Some(5));
        assert_eq!(stream.skip_to(create_position(30, 2), Some(0)), Some(1));
    }
}
