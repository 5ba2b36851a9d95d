//! Sets of a shard's replicas, with which a vote names its partners.

use serde::{Deserialize, Serialize};

use crate::map::{MAX_REPLICA_COUNT, ShardEntry};
use sorrel_wire::frame::NodeId;

/// Bit `i` stands for `replicas[i]` of the shard, in the epoch of the message.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSet(pub u8);

/// The replicas beside whose votes a vote counts, including the voter.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartnerSet {
    /// The replicas.
    pub replicas: ReplicaSet,
    /// For each, the last process that the voter has heard. A restarted node is heard before it pulls, so
    /// a write that its pull has missed does not count beside a vote of its earlier process.
    pub process_tags: [ProcessTag; MAX_REPLICA_COUNT],
}

/// In the order of the replicas, the partners of each that has voted.
pub type PartnerSets = [Option<PartnerSet>; MAX_REPLICA_COUNT];

/// Two encoded bytes of a process's `boot_id`. The default matches any process.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessTag(u16);

impl ProcessTag {
    /// Returns the tag of the process with `boot_id`, which is never the default.
    pub fn from_boot_id(boot_id: u64) -> Self {
        Self((boot_id % 0x3fff) as u16 + 1)
    }

    fn matches(self, other: Self) -> bool {
        self == other || self.0 == 0 || other.0 == 0
    }
}

impl PartnerSet {
    /// Counts beside any vote.
    pub const ALL: Self = Self {
        replicas: ReplicaSet::ALL,
        process_tags: [ProcessTag(0); MAX_REPLICA_COUNT],
    };

    /// Returns false if the replicas with `index` and `other_index` have voted, and the former does not name
    /// the latter, or they name different processes for either.
    pub fn accepts(partner_sets: &PartnerSets, index: usize, other_index: usize) -> bool {
        let (Some(own), Some(other)) = (&partner_sets[index], &partner_sets[other_index]) else {
            return true;
        };
        let has_same_process = |i: usize| own.process_tags[i].matches(other.process_tags[i]);
        own.replicas.contains(other_index)
            && has_same_process(index)
            && has_same_process(other_index)
    }
}

impl ReplicaSet {
    /// Every replica.
    pub const ALL: Self = Self(u8::MAX);

    /// Returns whether the set has the replica with `index`.
    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    /// Returns the number of replicas in the set.
    pub fn count_replicas(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns a largest set of voters whose votes all count together. `partner_sets` has the partners of
    /// each replica that has voted.
    pub fn select_mutual_partners(partner_sets: &PartnerSets) -> Self {
        let is_mutual = |candidate: &Self| {
            let members = (0..MAX_REPLICA_COUNT).filter(|index| candidate.contains(*index));
            members.clone().all(|index| {
                partner_sets[index].is_some()
                    && (members.clone())
                        .all(|other| PartnerSet::accepts(partner_sets, index, other))
            })
        };
        let voters = Self::from_flags(partner_sets.iter().map(Option::is_some));
        if is_mutual(&voters) {
            return voters;
        }
        let candidates = (0..voters.0).map(Self).filter(is_mutual);
        (candidates.max_by_key(|candidate| candidate.count_replicas())).unwrap_or_default()
    }

    fn from_flags(flags: impl Iterator<Item = bool>) -> Self {
        Self(
            flags
                .zip(0..)
                .map(|(is_set, index)| u8::from(is_set) << index)
                .sum(),
        )
    }
}

impl ShardEntry {
    /// Returns the replicas that match `is_selected`.
    pub fn select_replicas(&self, is_selected: impl Fn(NodeId) -> bool) -> ReplicaSet {
        ReplicaSet::from_flags(self.replicas.iter().copied().map(is_selected))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_votes_only_beside_those_of_their_partners() {
        let cases = [
            ([Some(0b111), Some(0b111), None, None, None], 0b011),
            ([Some(0b011), Some(0b011), Some(0b111), None, None], 0b011),
            ([Some(0b011), None, Some(0b111), None, None], 0b100),
            (
                [
                    Some(0b01111),
                    Some(0b11011),
                    Some(0b11111),
                    Some(0b11111),
                    Some(0b10100),
                ],
                0b01101,
            ),
            ([None; 5], 0),
        ];
        for (bits, expected) in cases {
            let build_set = |bits| PartnerSet {
                replicas: ReplicaSet(bits),
                ..PartnerSet::ALL
            };
            let selected =
                ReplicaSet::select_mutual_partners(&bits.map(|bits| bits.map(build_set)));
            assert_eq!(selected, ReplicaSet(expected), "{bits:?}");
        }
    }

    #[test]
    fn counts_no_vote_beside_one_that_names_another_process_of_its_voter() {
        let build_set = |tags: [u16; 5]| PartnerSet {
            process_tags: tags.map(ProcessTag),
            ..PartnerSet::ALL
        };
        for (second_tags, expected_count) in [([1, 2, 9, 0, 0], 2), ([9, 2, 3, 0, 0], 1)] {
            let sets = [Some([1, 2, 3, 0, 0]), Some(second_tags), None, None, None];
            let selected =
                ReplicaSet::select_mutual_partners(&sets.map(|tags| tags.map(build_set)));
            assert_eq!(selected.count_replicas(), expected_count, "{second_tags:?}");
        }
    }
}
