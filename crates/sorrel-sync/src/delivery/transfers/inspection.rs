//! Asks the relay which records have an intact copy in a member's undrained mailboxes.

use std::ops::RangeInclusive;

use sorrel_wire::mailbox::{CellState, MAX_BATCH_IDS, WriteOperation, WriteResponse};

use super::TransferInputs;
use super::derive_copy_keys;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::history::StoredRecord;
use crate::roster::{Epoch, Roster};
use crate::transport::context::Context;
use crate::transport::outgoing::MessageKeys;
use crate::transport::request::Requests;
use crate::transport::session::Address;

/// It looks for the first and the last cell of each copy, oldest mailbox first. Only a copy that has both
/// costs the IDs of its inner cells.
pub(super) struct Inspection {
    owner_id: DeviceId,
    /// A copy is intact once these of its cells are found.
    final_cells: Cells,
    /// The mailboxes that no request has reached.
    epochs: RangeInclusive<u64>,
    /// The sequence number of each record, until an intact copy is found.
    missing_seqs: Vec<Option<u64>>,
    candidates: Vec<Candidate>,
    /// What `requests` ask for, in their order.
    lookups: Vec<Lookup>,
    requests: Requests,
    has_token: bool,
}

/// Selects cells of a message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cells {
    Outer,
    Inner,
}

/// A message that may carry a record.
struct Candidate {
    record_index: usize,
    first_epoch: u64,
    keys: MessageKeys,
}

struct Lookup {
    address: Address,
    cells: Cells,
    candidate_indexes: Vec<usize>,
}

impl Inspection {
    pub fn new(owner_id: DeviceId, final_cells: Cells, inputs: &TransferInputs) -> Self {
        Self {
            owner_id,
            final_cells,
            epochs: inputs.peers.get_undrained_epoch(owner_id)..=inputs.group.epoch,
            missing_seqs: Vec::new(),
            candidates: Vec::new(),
            lookups: Vec::new(),
            requests: Requests::default(),
            has_token: false,
        }
    }

    /// Looks for the copy of `record` in the redeposit `number`, and for the originals whose keys are known.
    pub fn push_record(&mut self, record: &StoredRecord, number: u64, inputs: &TransferInputs) {
        for redeposit in [None, Some(number)] {
            for keys in derive_copy_keys(record, redeposit, inputs.identities, inputs.history) {
                self.candidates.push(Candidate {
                    record_index: self.missing_seqs.len(),
                    first_epoch: record.get_first_upload_epoch(),
                    keys,
                });
            }
        }
        self.missing_seqs.push(Some(record.id.position.seq));
    }

    /// Returns whether the inspection is complete.
    pub fn poll(&mut self, roster: &Roster, context: &mut Context) -> StorageResult<bool> {
        while let Some(responses) = self.requests.poll(context) {
            self.apply_responses(responses);
            if self.lookups.is_empty() {
                self.start_outer_lookups(roster, context)?;
            }
            if self.lookups.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the first record above `after_seq` without an intact copy.
    pub fn find_missing_seq(&self, after_seq: u64) -> Option<u64> {
        let mut seqs = self.missing_seqs.iter().flatten().copied();
        seqs.find(|&seq| seq > after_seq)
    }

    /// Returns whether the last inspected mailbox has a token. If a record is missing, that is the current one.
    pub fn has_token(&self) -> bool {
        self.has_token
    }

    fn start_outer_lookups(&mut self, roster: &Roster, context: &mut Context) -> StorageResult {
        let mut cell_count = 0;
        while cell_count < MAX_BATCH_IDS
            && let Some(number) = self.epochs.next()
        {
            let candidate_indexes = Vec::from_iter((0..self.candidates.len()).filter(|&index| {
                let candidate = &self.candidates[index];
                candidate.first_epoch <= number
                    && self.missing_seqs[candidate.record_index].is_some()
            }));
            if !candidate_indexes.is_empty() {
                let epoch = Epoch::load(number, &mut context.database)?;
                cell_count += self.start_lookup(Lookup {
                    address: roster.derive_address(&epoch, self.owner_id),
                    cells: Cells::Outer,
                    candidate_indexes,
                });
            }
        }
        Ok(())
    }

    /// Returns the number of its cells.
    fn start_lookup(&mut self, lookup: Lookup) -> usize {
        let mut cell_ids = Vec::new();
        for &candidate_index in &lookup.candidate_indexes {
            let keys = &self.candidates[candidate_index].keys;
            let indexes = lookup.cells.iterate_indexes(keys.cell_count);
            cell_ids.extend(indexes.map(|index| keys.derive_cell_id(index, &lookup.address)));
        }
        for chunk in cell_ids.chunks(MAX_BATCH_IDS) {
            let cell_ids = chunk.to_vec();
            (self.requests).push(&lookup.address, WriteOperation::Inspect { cell_ids });
        }
        self.lookups.push(lookup);
        cell_ids.len()
    }

    fn apply_responses(&mut self, responses: Vec<WriteResponse>) {
        let (mut all_states, mut has_last_token) = (Vec::new(), false);
        for response in responses {
            if let WriteResponse::Inspected { states, has_token } = response {
                all_states.extend(states);
                has_last_token = has_token;
            }
        }
        let mut states = all_states.into_iter();
        for mut lookup in std::mem::take(&mut self.lookups) {
            if lookup.cells == Cells::Outer {
                self.has_token = has_last_token;
            }
            for index in std::mem::take(&mut lookup.candidate_indexes) {
                let candidate = &self.candidates[index];
                let cell_count = lookup
                    .cells
                    .iterate_indexes(candidate.keys.cell_count)
                    .count();
                let states = states.by_ref().take(cell_count);
                if states.filter(|&state| state == CellState::Stored).count() < cell_count {
                    continue;
                }
                if lookup.cells == self.final_cells || cell_count == candidate.keys.cell_count {
                    self.missing_seqs[candidate.record_index] = None;
                } else {
                    lookup.candidate_indexes.push(index);
                }
            }
            if !lookup.candidate_indexes.is_empty() {
                lookup.cells = Cells::Inner;
                self.start_lookup(lookup);
            }
        }
    }
}

impl Cells {
    fn iterate_indexes(self, cell_count: usize) -> impl Iterator<Item = usize> {
        let is_outer = move |index| index == 0 || index + 1 == cell_count;
        (0..cell_count).filter(move |&index| is_outer(index) == (self == Self::Outer))
    }
}
