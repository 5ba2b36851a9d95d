//! What a device knows about one author's stream: its branches, who holds them, and what is missing.
//!
//! A stream has one branch unless its author was restored from a backup and wrote again. A branch
//! stands for the whole path from the first record to its head; its index is local to a device.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::identity::DeviceId;
use crate::record::Position;
use crate::time::Instant;

/// Most unresolved claims kept per holder: more than the branches of any real stream.
const MAX_CLAIMS_PER_HOLDER: usize = 16;

/// Names a branch on this device. Branch 0 of the device's own stream is the one that it writes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct BranchId {
    pub author: DeviceId,
    pub index: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Stream {
    pub author: DeviceId,
    /// Never empty. A branch comes after its parent.
    pub branches: Vec<Branch>,
    pub orphan_count: u64,
    pub highest_orphan_seq: u64,
    /// Orphans were stored without checking whether they can be applied.
    pub has_unchecked_orphans: bool,
    /// The app hears of missing records through here: a peer has held them, or their author has sent
    /// this device a successor. Later ones may exist nowhere, and a sleeper would never say so.
    pub awaited_seq: u64,
    /// Where the history ends that this device lacks: the next record was sent to it or to its adder.
    /// A fork has several.
    pub history_heads: Vec<Position>,
    /// The last missing record of each history that the inbox has skipped. Neither it nor an ancestor
    /// enters the inbox later.
    pub skipped_heads: Vec<Position>,
    /// The highest orphan that has entered the inbox, or zero.
    pub delivered_orphan_seq: u64,
    /// Heads that peers have named and this device lacks. A later status withdraws none: its sender
    /// may have been restored, while another holder still has the records.
    pub claims: Vec<Claim>,
    /// Set unless the author is a member: only these heads and their predecessors are valid.
    pub cutoffs: Option<Vec<CutoffChain>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Branch {
    /// The parent's index and the last sequence number shared with it.
    pub fork: Option<(usize, u64)>,
    pub head: Position,
    /// A member without an entry has the default. A removed device has one only while its mailbox
    /// may hold cells of this branch.
    pub marks: BTreeMap<DeviceId, Marks>,
    pub watch: Option<Watch>,
    /// Records through here have their custody secret, if two different shares were to be had.
    pub secrets_seq: u64,
    /// The app has pruned the inbox entries through here.
    pub consumed_seq: u64,
    pub pruned_seq: u64,
}

/// How far one other device has come on a branch. The marks never decrease.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marks {
    /// It holds the records through here.
    pub acknowledged: u64,
    /// Through here it must fetch what it lacks from a holder: nobody uploads its copies any more.
    pub released: u64,
    /// This device itself has released its copies through here. An author goes by this mark, because
    /// it may have uploaded copies again after a custodian released them.
    pub released_here: u64,
    /// This device has deposited its copies again through here. Zero once those are released.
    pub redeposited: u64,
    /// For a removed device: the head at its removal.
    pub final_seq: Option<u64>,
}

/// Waits for another device to settle a branch, and takes over custody if none does.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Watch {
    /// The head when the watch began.
    pub seq: u64,
    pub started_at: Instant,
    pub taken_over_at: Option<Instant>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub holder: DeviceId,
    pub head: Position,
}

/// The chain that is followed back from a head which a removal keeps.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CutoffChain {
    pub head: Position,
    /// The missing record at which it stops, or `None` once it reaches an applied record.
    pub missing: Option<Position>,
}

impl Marks {
    pub fn from_acknowledged(acknowledged: u64) -> Self {
        Self {
            acknowledged,
            ..Self::default()
        }
    }

    /// Returns the sequence number through which the device needs no copy in its mailbox.
    pub fn get_settled_seq(self) -> u64 {
        self.acknowledged.max(self.released)
    }
}

impl Branch {
    pub fn get_marks(&self, device_id: DeviceId) -> Marks {
        self.marks.get(&device_id).copied().unwrap_or_default()
    }

    /// Returns the least `select`ed mark of `device_ids`, and at most the head.
    pub fn find_least_mark(
        &self,
        device_ids: impl Iterator<Item = DeviceId>,
        select: impl Fn(Marks) -> u64,
    ) -> u64 {
        let marks = device_ids.map(|device_id| select(self.get_marks(device_id)));
        marks.fold(self.head.seq, u64::min)
    }
}

impl Stream {
    pub fn new(author: DeviceId, is_member: bool) -> Self {
        Self {
            author,
            branches: vec![Branch::default()],
            orphan_count: 0,
            highest_orphan_seq: 0,
            has_unchecked_orphans: false,
            awaited_seq: 0,
            history_heads: Vec::new(),
            skipped_heads: Vec::new(),
            delivered_orphan_seq: 0,
            claims: Vec::new(),
            cutoffs: (!is_member).then(Vec::new),
        }
    }

    pub fn find_longest_branch(&self) -> usize {
        let indexes = (0..self.branches.len()).rev();
        let longest = indexes.max_by_key(|&index| self.branches[index].head.seq);
        longest.expect("a stream has a branch")
    }

    pub fn get_highest_seq(&self) -> u64 {
        self.branches[self.find_longest_branch()].head.seq
    }

    /// Iterates over the branches that have a record.
    pub fn iterate_branches(&self) -> impl Iterator<Item = (BranchId, &Branch)> {
        let branches = self.branches.iter().enumerate();
        branches
            .filter(|(_, branch)| branch.head.seq > 0)
            .map(|(index, branch)| {
                let author = self.author;
                (BranchId { author, index }, branch)
            })
    }

    /// Returns the branch that the record `seq` on the path of branch `index` was appended to.
    pub fn find_owner(&self, mut index: usize, seq: u64) -> usize {
        while let Some((parent, _)) = self.branches[index]
            .fork
            .filter(|&(_, shared)| seq <= shared)
        {
            index = parent;
        }
        index
    }

    /// Returns the number of leading records that two branches have in common.
    pub fn count_shared_records(&self, mut first: usize, mut second: usize) -> u64 {
        let mut count = self.branches[first]
            .head
            .seq
            .min(self.branches[second].head.seq);
        while first != second {
            let child = &self.branches[first.max(second)];
            let (parent, shared) = child.fork.expect("only branch 0 has no parent");
            (first, second, count) = (first.min(second), parent, count.min(shared));
        }
        count
    }

    /// Extends the stream with `position`, whose `parent` is on branch `parent_index`. Returns the
    /// branch that it is on: a new one if `parent` already has a successor.
    pub fn append(&mut self, parent_index: usize, parent: Position, position: Position) -> usize {
        self.history_heads.retain(|&head| head != position);
        let parent_branch = &mut self.branches[parent_index];
        if parent_branch.head == parent {
            parent_branch.head = position;
            return parent_index;
        }
        let members = parent_branch
            .marks
            .iter()
            .filter(|(_, marks)| marks.final_seq.is_none());
        let shared_marks = members.map(|(&device_id, marks)| {
            let shared = Marks {
                acknowledged: marks.acknowledged.min(parent.seq),
                released: marks.released.min(parent.seq),
                ..Marks::default()
            };
            (device_id, shared)
        });
        let branch = Branch {
            fork: Some((parent_index, parent.seq)),
            head: position,
            marks: shared_marks.collect(),
            pruned_seq: parent.seq,
            ..Branch::default()
        };
        self.branches.push(branch);
        self.branches.len() - 1
    }

    /// Raises the marks of `device_id` on branch `index`, and on the
    /// records that other branches share with it. Returns whether any mark rose.
    pub fn raise_marks(
        &mut self,
        index: usize,
        device_id: DeviceId,
        is_member: bool,
        to: Marks,
    ) -> bool {
        let mut has_risen = false;
        for other_index in 0..self.branches.len() {
            let shared = self.count_shared_records(index, other_index);
            let branch = &mut self.branches[other_index];
            if is_member || branch.marks.contains_key(&device_id) {
                let marks = branch.marks.entry(device_id).or_default();
                let previous = *marks;
                marks.acknowledged = marks.acknowledged.max(to.acknowledged.min(shared));
                marks.released = marks.released.max(to.released.min(shared));
                marks.released_here = marks.released_here.max(to.released_here.min(shared));
                marks.redeposited = marks.redeposited.max(to.redeposited.min(shared));
                has_risen |= *marks != previous;
            }
        }
        has_risen
    }

    /// Returns whether the record `position` may be skipped history. A restored author reuses sequence
    /// numbers, so only the hash chain can confirm it.
    pub fn may_be_skipped(&self, position: Position) -> bool {
        (self.skipped_heads.iter()).any(|head| position.seq <= head.seq)
    }

    pub fn raise_awaited_seq(&mut self, seq: u64) {
        self.awaited_seq = self.awaited_seq.max(seq);
    }

    pub fn add_claim(&mut self, claim: Claim) {
        if self.claims.contains(&claim) {
            return;
        }
        self.claims.push(claim);
        self.has_unchecked_orphans |= self.may_be_skipped(claim.head);
        let held = self
            .claims
            .iter()
            .filter(|other| other.holder == claim.holder);
        if held.clone().count() > MAX_CLAIMS_PER_HOLDER {
            let lowest = held.min_by_key(|other| other.head).copied();
            self.claims.retain(|other| Some(*other) != lowest);
        }
    }

    /// Returns the heads that this device knows of and cannot reach yet.
    pub fn list_missing_heads(&self) -> Vec<Position> {
        match &self.cutoffs {
            Some(chains) => chains.iter().filter_map(|chain| chain.missing).collect(),
            None => self.claims.iter().map(|claim| claim.head).collect(),
        }
    }

    /// Returns the number of records that are known to exist and are not stored. With a fork in the
    /// gap it is a lower bound, and zero only if nothing is missing.
    pub fn count_missing_records(&self) -> u64 {
        let highest_seq = self.iterate_unapplied_seqs().max();
        highest_seq.map_or(0, |seq| self.count_missing_through(seq))
    }

    /// Like [`Self::count_missing_records`], through `awaited_seq` and without the history that the
    /// inbox has skipped.
    pub fn count_awaited_records(&self) -> u64 {
        self.count_awaited_after(self.delivered_orphan_seq)
    }

    /// Like [`Self::count_awaited_records`], while a member has yet to answer a repair request. A
    /// member's gap below skipped history then counts too, because it may be on another branch.
    pub fn count_requested_records(&self) -> u64 {
        match self.cutoffs {
            Some(_) => self.count_awaited_records(),
            None => self.count_awaited_after(0),
        }
    }

    fn count_awaited_after(&self, after_seq: u64) -> u64 {
        let is_behind = self.awaited_seq > self.get_highest_seq();
        let seqs = self.iterate_unapplied_seqs();
        let highest_seq = seqs
            .filter(|&seq| is_behind || seq <= self.awaited_seq)
            .max();
        let seq = highest_seq.unwrap_or(0).min(self.awaited_seq);
        (self.count_missing_through(seq)).min(seq.saturating_sub(after_seq))
    }

    fn count_missing_through(&self, unapplied_seq: u64) -> u64 {
        let stored_count = self.get_highest_seq() + self.orphan_count;
        unapplied_seq.saturating_sub(stored_count).max(1)
    }

    /// Iterates over the sequence numbers of the known heads that are valid and not applied.
    fn iterate_unapplied_seqs(&self) -> impl Iterator<Item = u64> {
        let kept_seqs = (self.cutoffs.iter().flatten())
            .filter(|chain| chain.missing.is_some())
            .map(|chain| chain.head.seq);
        (self.claims.iter().map(|claim| claim.head.seq))
            .chain((self.orphan_count > 0).then_some(self.highest_orphan_seq))
            .filter(|_| self.cutoffs.is_none())
            .chain(kept_seqs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::RecordHash;

    #[test]
    fn acknowledgment_of_one_branch_covers_only_shared_records_of_another() {
        let create_position = |seq, variant| Position {
            seq,
            hash: RecordHash([variant; 32]),
        };
        let peer_id = DeviceId([2; 16]);
        let mut stream = Stream::new(DeviceId([1; 16]), true);
        for seq in 1..=100 {
            stream.append(0, create_position(seq - 1, 0), create_position(seq, 0));
        }
        let restored = stream.append(0, create_position(90, 0), create_position(91, 1));

        let marks = Marks::from_acknowledged(100);
        stream.raise_marks(0, peer_id, true, marks);

        assert_eq!(
            stream.branches[restored].get_marks(peer_id).acknowledged,
            90
        );
        assert_eq!(
            [90, 91].map(|seq| stream.find_owner(restored, seq)),
            [0, restored]
        );
    }
}
