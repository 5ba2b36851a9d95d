//! The part of an upload that goes out as [shared writes](sorrel_wire::shared).

use std::ops::Range;

use sorrel_wire::CELL_BYTES;
use sorrel_wire::frame::Tag;
use sorrel_wire::mailbox::{MAX_BATCH_CELLS, WriteOperation, WriteRequest};

use super::{BatchState, MAX_WINDOW_CELLS, Upload, iterate_cells};
use crate::message::envelope::{CellSealer, SharedRun};
use crate::transport::context::Context;
use crate::transport::outgoing::{MessageKeys, OutgoingMessage};
use crate::transport::session::Address;

/// Least number of cells in a run. Each message with a run needs requests of its own.
const MIN_RUN_CELLS: usize = 8;

/// The consecutive requests that use one upload of a run.
pub(crate) struct RunRequests {
    request_count: usize,
    sent_count: usize,
    run: Option<SharedRun>,
}

impl RunRequests {
    pub fn new(request_count: usize) -> Self {
        Self {
            request_count,
            sent_count: 0,
            run: None,
        }
    }

    /// Sends the append `operation` together with the cells `indexes` of `message`.
    pub(super) fn send_next(
        &mut self,
        address: &Address,
        sealer: &CellSealer,
        operation: WriteOperation,
        (message, indexes): (&OutgoingMessage, Range<usize>),
        context: &mut Context,
    ) -> Tag {
        context.counters.count_write(&operation, true);
        context.counters.data_cells_appended += indexes.len() as u64;
        let encrypt_run = || message.encrypt_run(indexes.clone(), &mut context.rng);
        let run = self.run.get_or_insert_with(encrypt_run);
        let request = WriteRequest {
            write_key: address.write_key.clone(),
            operation,
        };
        let cell_ids = indexes.map(|index| message.keys.derive_cell_id(index, address));
        let (request, mut shared) = sealer.seal_run(run, request, &address.mailbox_id, cell_ids);
        self.sent_count += 1;
        shared.is_last_use = self.sent_count == self.request_count;
        // Equal parts, so that a stalled mailbox does not hold the whole run in the upload window.
        let uplink_bytes = request.entries.len() + shared.bodies.len() / self.request_count;
        let (now, rng) = (context.timers.get_now(), &mut context.rng);
        let run_cells = (uplink_bytes / CELL_BYTES).max(1);
        (context.session).send_shared_write(address, (request, shared), run_cells, now, rng)
    }
}

impl<Label> Upload<Label> {
    /// Returns the run of the request that [`Self::prepare_batch`] would prepare.
    pub fn find_next_run(&self, context: &Context) -> Option<(&MessageKeys, Range<usize>)> {
        let (message, indexes) = match self.find_ready_batch() {
            Some((index, offset)) => self.find_batch_run(index, offset)?,
            None if self.should_probe => return None,
            None => self.find_run(self.get_unsent_offset(), self.plan_batch(context)?)?,
        };
        Some((&message.keys, indexes))
    }

    /// Returns the message and the index of the first cell that may still need an append.
    pub fn find_next_cell(&self) -> Option<(&Label, usize)> {
        let appended = (self.batches.iter()).take_while(|batch| {
            matches!(
                batch.state,
                BatchState::Appending(_) | BatchState::Confirmed
            )
        });
        let mut index =
            self.confirmed_cells + appended.map(|batch| batch.cell_count).sum::<usize>();
        for (message, label) in &self.messages {
            match index.checked_sub(message.keys.cell_count) {
                Some(later_index) => index = later_index,
                None => return Some((label, index)),
            }
        }
        None
    }

    /// Returns the number of open cells from which an upload that is ahead should let this one catch up.
    /// `None` means that this one has failed or is throttled.
    pub fn find_catch_up_threshold(&self, context: &Context) -> Option<usize> {
        if self.should_limit_overshoot
            || self.window_cells < MAX_WINDOW_CELLS
            || self.backoff.has_failed()
        {
            return None;
        }
        let is_pending = |state| matches!(state, &BatchState::Ready(_) | &BatchState::Probing(_));
        let has_room = self.batches.iter().any(|batch| is_pending(&batch.state))
            || self.plan_batch(context).is_some();
        // A full window may mean a stalled mailbox, so the others keep half of theirs.
        Some(if has_room { 1 } else { MAX_WINDOW_CELLS / 2 })
    }

    /// Returns the size, at most `max_cells`, that gives the next batch the same end for every recipient.
    pub(super) fn align_batch(&self, max_cells: usize) -> usize {
        let has_run =
            |message: &OutgoingMessage| message.get_shareable_indexes().len() >= MIN_RUN_CELLS;
        let mut cells = iterate_cells(&self.messages, self.get_unsent_offset()).take(max_cells);
        match cells.next() {
            Some((message, index)) if has_run(message) => max_cells
                .min(message.keys.cell_count - index)
                .min(MAX_BATCH_CELLS - index % MAX_BATCH_CELLS),
            Some(_) => 1 + cells.take_while(|(message, _)| !has_run(message)).count(),
            None => 0,
        }
    }

    /// Returns the run of the batch `index`, which starts at `offset`, if it is to append all its cells.
    pub(super) fn find_batch_run(
        &self,
        index: usize,
        offset: usize,
    ) -> Option<(&OutgoingMessage, Range<usize>)> {
        match &self.batches[index].state {
            BatchState::Ready(Some(is_needed)) if !is_needed.contains(&false) => {
                self.find_run(offset, is_needed.len())
            }
            _ => None,
        }
    }

    /// Returns the run among `cell_count` cells from `offset`.
    pub(super) fn find_run(
        &self,
        offset: usize,
        cell_count: usize,
    ) -> Option<(&OutgoingMessage, Range<usize>)> {
        let (message, index) = iterate_cells(&self.messages, offset).next()?;
        let shareable = message.get_shareable_indexes();
        let indexes = index.max(shareable.start)..(index + cell_count).min(shareable.end);
        (indexes.len() >= MIN_RUN_CELLS && !self.was_malformed).then_some((message, indexes))
    }
}
