//! Which records a last holder keeps in a member's mailboxes. `transfers` inspects and uploads them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::EvictionLedger;
use crate::base::identity::DeviceId;
use crate::history::{BranchId, History, Stream};

/// The newest records that [`EvictionLedger::start_sampled_redeposit`] inspects completely.
const NEWEST_RECORD_COUNT: u64 = 16;

/// Records of one branch, of which their last holder keeps a copy in a member's mailboxes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Redeposit {
    pub number: u64,
    pub after_seq: u64,
    pub through_seq: u64,
    /// Each record through here had an intact copy, or has got one.
    pub confirmed_seq: u64,
}

/// The redeposit of records that wait behind a gap, and so are on no branch yet.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OrphanRedeposit {
    /// Its range includes the gaps.
    redeposit: Redeposit,
    /// The stream's count when it last started over.
    orphan_count: u64,
}

/// Where the records of a redeposit are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Branch(BranchId),
    /// Behind a gap in the stream of that author.
    Orphans(DeviceId),
}

impl EvictionLedger {
    pub fn get_redeposit(&self, owner_id: DeviceId, id: BranchId) -> Option<Redeposit> {
        self.get_record(owner_id, id)?.redeposit
    }

    /// Iterates over the redeposits for `owner_id`, those of orphans last.
    pub fn iterate_redeposits(
        &self,
        owner_id: DeviceId,
    ) -> impl Iterator<Item = (Source, Redeposit)> {
        (self.iterate_all_redeposits()).filter_map(move |(id, source, redeposit)| {
            (id == owner_id).then_some((source, redeposit))
        })
    }

    /// Iterates over the redeposits with their owners.
    pub fn iterate_all_redeposits(&self) -> impl Iterator<Item = (DeviceId, Source, Redeposit)> {
        let records = self.stored.records.iter();
        let of_orphans = records.clone().filter_map(|(key, record)| {
            Some((
                key.0,
                Source::Orphans(key.1.author),
                record.orphan_redeposit?.redeposit,
            ))
        });
        (records
            .filter_map(|(key, record)| Some((key.0, Source::Branch(key.1), record.redeposit?))))
        .chain(of_orphans)
    }

    /// Makes the redeposit of the branch `id` for `owner_id` cover the records `seqs`.
    pub fn start_redeposit(&mut self, owner_id: DeviceId, id: BranchId, seqs: Range<u64>) {
        let known = self.get_redeposit(owner_id, id);
        if known.is_some_and(|known| known.after_seq <= seqs.start && seqs.end <= known.through_seq)
        {
            return;
        }
        self.stored.redeposit_count += 1;
        let mut redeposit =
            known.unwrap_or(Redeposit::new(self.stored.redeposit_count, seqs.clone()));
        redeposit.through_seq = redeposit.through_seq.max(seqs.end);
        if seqs.start < redeposit.after_seq {
            (redeposit.after_seq, redeposit.confirmed_seq) = (seqs.start, seqs.start);
        }
        self.get_record_mut(owner_id, id).redeposit = Some(redeposit);
    }

    /// Like [`Self::start_redeposit`], but a new redeposit leaves all but its newest records to the samples.
    /// Every device learns of a loss in any shard, and must not then inspect its whole backlog.
    pub fn start_sampled_redeposit(&mut self, owner_id: DeviceId, id: BranchId, seqs: Range<u64>) {
        let is_new = self.get_redeposit(owner_id, id).is_none();
        let confirmed_seq = seqs.start.max(seqs.end.saturating_sub(NEWEST_RECORD_COUNT));
        self.start_redeposit(owner_id, id, seqs);
        if is_new {
            self.set_confirmed_seq(owner_id, Source::Branch(id), confirmed_seq);
        }
    }

    /// Makes a redeposit for `owner_id` cover the orphans of `stream`. It starts over when they change, and
    /// this returns whether it has.
    pub fn start_orphan_redeposit(&mut self, owner_id: DeviceId, stream: &Stream) -> bool {
        let id = BranchId::first(stream.author);
        let known = (self.get_record(owner_id, id)).and_then(|record| record.orphan_redeposit);
        let (orphan_count, through_seq) = (stream.orphan_count, stream.highest_orphan_seq);
        if known.is_some_and(|known| {
            known.orphan_count == orphan_count && through_seq <= known.redeposit.through_seq
        }) {
            return false;
        }
        self.stored.redeposit_count += 1;
        let number = known.map_or(self.stored.redeposit_count, |known| known.redeposit.number);
        let redeposit = Redeposit::new(number, 0..through_seq);
        self.get_record_mut(owner_id, id).orphan_redeposit = Some(OrphanRedeposit {
            redeposit,
            orphan_count,
        });
        true
    }

    /// Hands each redeposit whose orphans have all joined a branch to that branch, which releases it in time.
    /// It waits while that branch has a redeposit of its own.
    pub fn adopt_orphan_redeposits(&mut self, history: &History) {
        for (owner_id, source, redeposit) in Vec::from_iter(self.iterate_all_redeposits()) {
            let Source::Orphans(author) = source else {
                continue;
            };
            let Some(stream) = history
                .get_stream(author)
                .filter(|stream| stream.orphan_count == 0)
            else {
                continue;
            };
            let (through_seq, mut branches) = (redeposit.through_seq, stream.iterate_branches());
            if let Some((id, branch)) = branches.find(|(_, branch)| {
                branch.pruned_seq < through_seq && through_seq <= branch.head.seq
            }) {
                if self.get_redeposit(owner_id, id).is_some() {
                    continue;
                }
                self.get_record_mut(owner_id, id).redeposit = Some(Redeposit::new(
                    redeposit.number,
                    branch.pruned_seq..through_seq,
                ));
            }
            (self.get_record_mut(owner_id, BranchId::first(author))).orphan_redeposit = None;
            self.remove_empty_records();
        }
    }

    /// Records that each of the records `seqs` has a copy. That is void once another process has replaced the
    /// redeposit `number`, or has rewound it below them.
    pub fn confirm_redeposit(
        &mut self,
        owner_id: DeviceId,
        (source, number): (Source, u64),
        seqs: Range<u64>,
    ) {
        let is_next = self
            .iterate_redeposits(owner_id)
            .any(|(known_source, known)| {
                (known_source, known.number) == (source, number)
                    && seqs.contains(&known.confirmed_seq)
            });
        if is_next {
            self.set_confirmed_seq(owner_id, source, seqs.end);
        }
    }

    /// Starts the redeposits for `owner_id` over. Returns whether there are any.
    pub fn rewind_redeposits(&mut self, owner_id: DeviceId) -> bool {
        let redeposits = Vec::from_iter(self.iterate_redeposits(owner_id));
        for &(source, redeposit) in &redeposits {
            self.set_confirmed_seq(owner_id, source, redeposit.after_seq);
        }
        !redeposits.is_empty()
    }

    /// Removes and returns the redeposits of branches that satisfy `is_needless`, for their release.
    pub fn take_redeposits(
        &mut self,
        is_needless: impl Fn(DeviceId, BranchId, &Redeposit) -> bool,
    ) -> Vec<((DeviceId, BranchId), Redeposit)> {
        let mut taken = Vec::new();
        self.update_records(|key @ (owner_id, id), record| {
            let redeposit =
                (record.redeposit).take_if(|redeposit| is_needless(owner_id, id, redeposit));
            taken.extend(redeposit.map(|redeposit| (key, redeposit)));
        });
        taken
    }

    fn set_confirmed_seq(&mut self, owner_id: DeviceId, source: Source, seq: u64) {
        let redeposit = match source {
            Source::Branch(id) => self.get_record_mut(owner_id, id).redeposit.as_mut(),
            Source::Orphans(author) => {
                let record = self.get_record_mut(owner_id, BranchId::first(author));
                (record.orphan_redeposit.as_mut()).map(|orphans| &mut orphans.redeposit)
            }
        };
        redeposit.expect("the redeposit exists").confirmed_seq = seq;
    }
}

impl Redeposit {
    pub fn new(number: u64, seqs: Range<u64>) -> Self {
        Self {
            number,
            after_seq: seqs.start,
            through_seq: seqs.end,
            confirmed_seq: seqs.start,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.through_seq <= self.confirmed_seq
    }
}
