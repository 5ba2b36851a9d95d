//! Keeps a copy of each record that only this device holds in the mailboxes of a member that lacks it.
//!
//! The custody plan names the records. A redeposit inspects one window of them at a time, and uploads those
//! without an intact copy. It stores only how far it has come, and starts over when copies may have vanished.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::copy_keys::derive_redeposit_secret;
use super::inspection::{Cells, Inspection};
use super::{Label, TransferInputs, Transfers};
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::base::time::Instant;
use crate::base::timers::Timer;
use crate::delivery::evictions::{EvictionLedger, Source};
use crate::history::{BranchId, History, StoredRecord};
use crate::message::encode_record;
use crate::message::envelope::{FRAGMENT_BYTES, MessageKind};
use crate::peers::holders::find_run_end;
use crate::transport::context::Context;
use crate::transport::outgoing::OutgoingMessage;
use crate::transport::upload::Upload;

/// Upload batches after which a window takes no further record: 2 MiB, or less on a slow link.
const WINDOW_BATCH_COUNT: usize = 32;

/// The cells that a record takes of a window at least, which covers its lookups in two mailboxes.
const MIN_RECORD_CELLS: usize = 8;

/// Random records of each redeposit in a sample.
const SAMPLE_RECORD_COUNT: usize = 8;

/// What the redeposits keep beside their ranges, all by mailbox owner.
#[derive(Default)]
pub(super) struct RedepositState {
    /// Their redeposits have stopped at pressure. A later process would upload before any report of it.
    pressured_ids: Cached<BTreeSet<DeviceId>>,
    /// Those of them for which this process has made a status due, to learn whether it lasts.
    probed_ids: BTreeSet<DeviceId>,
    rewind_backoffs: Cached<BTreeMap<DeviceId, RewindBackoff>>,
    windows: BTreeMap<DeviceId, Window>,
    /// `None` until the next commit starts it.
    samples: BTreeMap<DeviceId, Option<Inspection>>,
    /// Their next upload waits for the answer to a probe or an inspection.
    waiting_ids: BTreeSet<DeviceId>,
}

/// Spaces the rewinds for cells that their owner may have acked.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RewindBackoff {
    rewind_count: u32,
    ends_at: Instant,
}

/// Some records of one redeposit.
#[derive(Clone)]
pub(super) struct Section {
    source: Source,
    number: u64,
    seqs: Range<u64>,
}

struct Window {
    section: Section,
    started_at: Instant,
    inspection: Inspection,
}

impl RedepositState {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        (self.pressured_ids).transfer_state(database, Singleton::PressuredOwners, direction)?;
        (self.rewind_backoffs).transfer_state(database, Singleton::RewindBackoffs, direction)
    }

    pub fn discard_requests(&mut self) {
        self.probed_ids.clear();
        self.windows.clear();
        self.samples.clear();
        self.waiting_ids.clear();
    }

    pub fn is_busy(&self) -> bool {
        !self.waiting_ids.is_empty()
    }

    pub fn is_busy_with(&self, owner_id: DeviceId) -> bool {
        self.waiting_ids.contains(&owner_id)
    }

    /// Returns whether the backoff of `owner_id` has ended, and then starts one of twice its length.
    ///
    /// An owner that drains in short syncs acks cells and sends no status. Rewinds at a fixed interval could
    /// keep it from ever finishing, and a fixed number of them would leave later losses unrepaired.
    fn take_rewind(&mut self, owner_id: DeviceId, context: &Context) -> bool {
        let (backoff, now) = (
            self.rewind_backoffs.get(&owner_id),
            context.timers.get_now(),
        );
        if backoff.is_some_and(|backoff| now < backoff.ends_at) {
            return false;
        }
        let rewind_count = backoff.map_or(0, |backoff| backoff.rewind_count);
        let backoff = RewindBackoff {
            rewind_count: rewind_count + 1,
            ends_at: now + context.timing.get_rewind_backoff(rewind_count),
        };
        self.rewind_backoffs.insert(owner_id, backoff);
        true
    }
}

impl Transfers {
    /// Starts the redeposits for `owner_id` over, because copies may have vanished.
    pub fn rewind_redeposits(&mut self, owner_id: DeviceId, evictions: &mut EvictionLedger) {
        if evictions.rewind_redeposits(owner_id) {
            self.discard_window(owner_id);
            self.partial_messages.remove(&owner_id);
            self.redeposit_state.samples.remove(&owner_id);
        }
    }

    /// Forgets what this process has inspected and queued for `owner_id`.
    pub fn discard_window(&mut self, owner_id: DeviceId) {
        self.uploads.remove(&owner_id);
        self.redeposit_state.windows.remove(&owner_id);
    }

    /// Inspects a few confirmed records of each redeposit for `owner_id`, and rewinds all if one is missing.
    pub fn request_sample(&mut self, owner_id: DeviceId) {
        self.redeposit_state.samples.entry(owner_id).or_default();
    }

    /// A redeposit for `owner_id` has ended.
    pub fn handle_ended_redeposit(&mut self, owner_id: DeviceId) {
        self.uploads.remove(&owner_id);
        self.redeposit_state.rewind_backoffs.remove(&owner_id);
    }

    /// Runs the inspections, after which [`Self::build_redeposit_message`] knows the missing records.
    pub(super) fn drive_redeposits(
        &mut self,
        evictions: &mut EvictionLedger,
        inputs: &TransferInputs,
        context: &mut Context,
    ) -> StorageResult {
        let owner_ids = BTreeSet::from_iter(evictions.iterate_all_redeposits().map(|(id, ..)| id));
        let state = &mut self.redeposit_state;
        state.waiting_ids.clear();
        state.samples.retain(|id, _| owner_ids.contains(id));
        // The process may have been suspended for weeks.
        state.windows.retain(|id, window| {
            owner_ids.contains(id) && !context.session.is_established_after(window.started_at)
        });
        if !state.pressured_ids.is_subset(&owner_ids) {
            state.pressured_ids.retain(|id| owner_ids.contains(id));
        }
        for owner_id in owner_ids {
            self.drive_sample(owner_id, evictions, inputs, context)?;
            if !self.poll_pressure(owner_id, inputs, context) {
                self.advance_redeposits(owner_id, evictions, inputs, context)?;
            }
        }
        Ok(())
    }

    /// Builds the message for the missing record that follows those in `upload`.
    pub(super) fn build_redeposit_message(
        &self,
        owner_id: DeviceId,
        upload: &Upload<Label>,
        inputs: &TransferInputs,
        context: &mut Context,
    ) -> StorageResult<Option<(OutgoingMessage, Label)>> {
        let Some(section) = self.find_next_upload(owner_id, upload) else {
            return Ok(None);
        };
        let seqs = section.seqs.end - 1..section.seqs.end;
        let Some(record) =
            (section.source).read_first(seqs, inputs.history, &mut context.database)?
        else {
            return Ok(None);
        };
        if inputs.unchecked_ids.contains(&record.id) {
            return Ok(None);
        }
        let secret =
            derive_redeposit_secret(inputs.identities.get_current(), section.number, record.id);
        let batch = encode_record(record.header, record.payload_salt, None);
        let payload = record.load_payload(&mut context.database)?;
        let trailer = inputs.history.encode_trailer(std::slice::from_ref(&record));
        let segments = vec![batch.into(), payload, trailer];
        let message = OutgoingMessage::new(MessageKind::Transfer, secret, segments);
        #[cfg(feature = "simulation")]
        context.hooks.trace_message(
            &message.keys,
            inputs.group.get_address(owner_id),
            record.id,
            crate::transport::hooks::UploadKind::Redeposit(section.number),
        );
        Ok(Some((message, Label::Redeposit(section))))
    }

    /// Returns whether the pressure at which the redeposits for `owner_id` have stopped may last.
    fn poll_pressure(
        &mut self,
        owner_id: DeviceId,
        inputs: &TransferInputs,
        context: &mut Context,
    ) -> bool {
        let state = &mut self.redeposit_state;
        if !state.pressured_ids.contains(&owner_id) {
            return false;
        }
        let pressure = (context.session).get_pressure(inputs.group.get_address(owner_id));
        if pressure == Some(false) {
            state.pressured_ids.remove(&owner_id);
        } else if pressure.is_none() && state.probed_ids.insert(owner_id) {
            (context.timers).start(Timer::Status(owner_id), Duration::ZERO);
        }
        pressure != Some(false)
    }

    /// Confirms the records with an intact copy, up to the first one that needs an upload.
    fn advance_redeposits(
        &mut self,
        owner_id: DeviceId,
        evictions: &mut EvictionLedger,
        inputs: &TransferInputs,
        context: &mut Context,
    ) -> StorageResult {
        // A probe can rewind the outbox, which then uploads the originals again.
        let awaits_probe =
            inputs.is_drained && inputs.peers.awaits_probe(owner_id, &context.timers);
        while let Some(mut window) = self.take_window(owner_id, evictions, inputs, context)? {
            let is_inspected = !awaits_probe && window.inspection.poll(inputs.roster, context)?;
            let mut section = window.section.clone();
            let mut missing_seq = window.inspection.find_missing_seq(section.seqs.start);
            // A deletion may have erased it since the window began.
            while let Some(seq) = missing_seq.filter(|_| is_inspected)
                && (section.source)
                    .read_first(seq - 1..seq, inputs.history, &mut context.database)?
                    .is_none()
            {
                missing_seq = window.inspection.find_missing_seq(seq);
            }
            self.redeposit_state.windows.insert(owner_id, window);
            if !is_inspected {
                self.redeposit_state.waiting_ids.insert(owner_id);
                break;
            }
            section.seqs.end = missing_seq.map_or(section.seqs.end, |seq| seq - 1);
            section.confirm(owner_id, evictions);
            if missing_seq.is_some() {
                // Stopping at pressure leaves room in the mailbox for new records and statuses.
                if (context.session).is_under_pressure(inputs.group.get_address(owner_id)) {
                    self.redeposit_state.pressured_ids.insert(owner_id);
                    self.redeposit_state.windows.remove(&owner_id);
                }
                break;
            }
        }
        Ok(())
    }

    /// Returns the window that begins with the most urgent record: the current one, or a new one.
    fn take_window(
        &mut self,
        owner_id: DeviceId,
        evictions: &mut EvictionLedger,
        inputs: &TransferInputs,
        context: &mut Context,
    ) -> StorageResult<Option<Window>> {
        let mut current = self.redeposit_state.windows.remove(&owner_id);
        // An unfinished release could remove a copy after its inspection.
        if (inputs.has_pending_release)(owner_id) {
            return Ok(None);
        }
        for section in self.list_due_sections(owner_id, evictions, inputs) {
            if let Some(mut window) = current.take_if(|window| window.section.is_start_of(&section))
            {
                window.section.seqs.start = section.seqs.start;
                return Ok(Some(window));
            }
            let window = Window::new(owner_id, section, inputs, context)?;
            if !window.section.seqs.is_empty() {
                return Ok(Some(window));
            }
            self.has_deferred = true;
        }
        Ok(None)
    }

    /// Lists the next records of each unfinished redeposit for `owner_id`. All stop at pressure, so those go
    /// last whose originals this device can neither inspect nor knows to be released.
    fn list_due_sections(
        &self,
        owner_id: DeviceId,
        evictions: &mut EvictionLedger,
        inputs: &TransferInputs,
    ) -> Vec<Section> {
        let (mut sections, mut uncertain_sections) = (Vec::new(), Vec::new());
        let redeposits = evictions.iterate_redeposits(owner_id);
        let unfinished = redeposits.filter(|(_, redeposit)| !redeposit.is_finished());
        for (source, redeposit) in Vec::from_iter(unfinished) {
            let build_section = |seqs| Section {
                source,
                number: redeposit.number,
                seqs,
            };
            let seqs = trim_seqs(
                redeposit.confirmed_seq..redeposit.through_seq,
                owner_id,
                source,
                inputs,
            );
            build_section(0..seqs.start.min(redeposit.through_seq)).confirm(owner_id, evictions);
            let certain_seq = match source {
                Source::Orphans(_) => 0,
                Source::Branch(id) if inputs.identities.contains_id(id.author) => seqs.end,
                Source::Branch(id) => (inputs
                    .history
                    .get_watermarks(id, owner_id)
                    .get_settled_seq())
                .max(evictions.get_requested_seq(owner_id, id))
                .min(seqs.end),
            };
            if seqs.start < certain_seq {
                sections.push(build_section(seqs.start..certain_seq));
            } else if !seqs.is_empty() {
                uncertain_sections.push(build_section(seqs));
            }
        }
        [sections, uncertain_sections].concat()
    }

    /// Returns the records after those in `upload`, through the next one that the window lacks.
    fn find_next_upload(&self, owner_id: DeviceId, upload: &Upload<Label>) -> Option<Section> {
        let state = &self.redeposit_state;
        if state.waiting_ids.contains(&owner_id) || state.pressured_ids.contains(&owner_id) {
            return None;
        }
        let window = state.windows.get(&owner_id)?;
        let queued_seq = upload.iterate_labels().rev().find_map(|label| match label {
            Label::Redeposit(queued) if queued.number == window.section.number => {
                Some(queued.seqs.end)
            }
            _ => None,
        });
        let after_seq = queued_seq.unwrap_or(0).max(window.section.seqs.start);
        let seqs = after_seq..window.inspection.find_missing_seq(after_seq)?;
        Some(Section {
            seqs,
            ..window.section
        })
    }

    fn drive_sample(
        &mut self,
        owner_id: DeviceId,
        evictions: &mut EvictionLedger,
        inputs: &TransferInputs,
        context: &mut Context,
    ) -> StorageResult {
        let mut sample = match self.redeposit_state.samples.remove(&owner_id) {
            None => return Ok(()),
            Some(None) => self.draw_sample(owner_id, evictions, inputs, context)?,
            Some(Some(sample)) => sample,
        };
        let state = &mut self.redeposit_state;
        if !sample.poll(inputs.roster, context)? {
            state.samples.insert(owner_id, Some(sample));
        } else if sample.find_missing_seq(0).is_some()
            // Without a token nothing is acked there, so no rewind deposits a record twice.
            && (!sample.has_token() || state.take_rewind(owner_id, context))
        {
            self.rewind_redeposits(owner_id, evictions);
            // Its confirmation says whether the mailbox is still under pressure.
            (context.timers).start(Timer::Status(owner_id), Duration::ZERO);
        }
        Ok(())
    }

    /// Releases and rollbacks remove runs of records, so a sample has the records at which one would begin
    /// or end, and some random ones.
    fn draw_sample(
        &self,
        owner_id: DeviceId,
        evictions: &EvictionLedger,
        inputs: &TransferInputs,
        context: &mut Context,
    ) -> StorageResult<Inspection> {
        let mut sample = Inspection::new(owner_id, Cells::Outer, inputs);
        for (source, redeposit) in evictions.iterate_redeposits(owner_id) {
            let range = trim_seqs(
                redeposit.after_seq..redeposit.confirmed_seq,
                owner_id,
                source,
                inputs,
            );
            let (first_seq, record_count) = (
                range.start + 1,
                range.end.saturating_sub(range.start) as usize,
            );
            let mut seqs = BTreeSet::from([first_seq, range.end]);
            if let Source::Branch(id) = source {
                let released_seq = inputs.history.get_watermarks(id, owner_id).released;
                seqs.extend([released_seq, released_seq + 1]);
            }
            let indexes = rand::seq::index::sample(
                &mut context.rng,
                record_count,
                record_count.min(SAMPLE_RECORD_COUNT),
            );
            seqs.extend(indexes.iter().map(|index| first_seq + index as u64));
            seqs.retain(|seq| (first_seq..=range.end).contains(seq));
            for seq in seqs {
                if let Some(record) =
                    source.read_first(seq - 1..range.end, inputs.history, &mut context.database)?
                {
                    sample.push_record(&record, redeposit.number, inputs);
                }
            }
        }
        Ok(sample)
    }
}

impl Source {
    /// Reads its first record in `seqs` that has a blob.
    fn read_first(
        self,
        seqs: Range<u64>,
        history: &History,
        database: &mut Database,
    ) -> StorageResult<Option<StoredRecord>> {
        match self {
            Self::Branch(id) => {
                let stream = history.get_stream_of(id);
                let mut records = stream.read_branch(id.index, seqs.start, seqs.end);
                while let Some(record) = records.read_next(stream, database)? {
                    if !record.is_erased() {
                        return Ok(Some(record));
                    }
                }
                Ok(None)
            }
            Self::Orphans(author) => {
                let mut orphans = history
                    .get_stream_of(BranchId::first(author))
                    .scan_orphans(seqs.start);
                while let Some((_, record)) = orphans.read_next(database)?
                    && record.id.position.seq <= seqs.end
                {
                    if record.has_payload() {
                        return Ok(Some(record));
                    }
                }
                Ok(None)
            }
        }
    }
}

impl Section {
    /// Records that each of its records has a copy.
    pub(super) fn confirm(&self, owner_id: DeviceId, evictions: &mut EvictionLedger) {
        evictions.confirm_redeposit(owner_id, (self.source, self.number), self.seqs.clone());
    }

    /// Returns whether it has the first record of `other`, and none after its last.
    fn is_start_of(&self, other: &Self) -> bool {
        (self.source, self.number) == (other.source, other.number)
            && self.seqs.contains(&other.seqs.start)
            && self.seqs.end <= other.seqs.end
    }
}

impl Window {
    /// Takes the first records of `section`. It is empty if the first blob is too large for this process.
    fn new(
        owner_id: DeviceId,
        mut section: Section,
        inputs: &TransferInputs,
        context: &mut Context,
    ) -> StorageResult<Self> {
        let mut inspection = Inspection::new(owner_id, Cells::Inner, inputs);
        let (seqs, history) = (&mut section.seqs, inputs.history);
        let mut room_cells = WINDOW_BATCH_COUNT * context.session.get_batch_limit();
        let through_seq = std::mem::replace(&mut seqs.end, seqs.start);
        while room_cells > 0 {
            let Some(record) = (section.source).read_first(
                seqs.end..through_seq,
                history,
                &mut context.database,
            )?
            else {
                seqs.end = through_seq;
                break;
            };
            if record.header.get_payload_bytes() > context.max_blob_bytes {
                break;
            }
            inspection.push_record(&record, section.number, inputs);
            let cell_count = record.header.get_payload_bytes() / FRAGMENT_BYTES;
            room_cells = room_cells.saturating_sub(cell_count.max(MIN_RECORD_CELLS));
            seqs.end = record.id.position.seq;
        }
        Ok(Self {
            section,
            started_at: context.timers.get_now(),
            inspection,
        })
    }
}

/// Omits the leading records of `seqs` that are pruned or that `owner_id` has received, and those from the
/// first one on that the outbox is still to upload for it.
fn trim_seqs(
    seqs: Range<u64>,
    owner_id: DeviceId,
    source: Source,
    inputs: &TransferInputs,
) -> Range<u64> {
    let Source::Branch(id) = source else {
        return seqs;
    };
    let history = inputs.history;
    let received = (inputs.build_holders)().list_surely_received(history, id, owner_id);
    let pruned_seq = history.get_stream_of(id).branches[id.index].pruned_seq;
    // The outbox does not upload the records with which an original has continued the branch.
    let uploaded_seq = inputs.outbox.find_stream(id).and_then(|stream| {
        let seq = stream.get_uploaded_seq(owner_id, history);
        (seq < stream.get_head_seq(history)).then_some(seq)
    });
    find_run_end(&received, seqs.start.max(pruned_seq))
        ..seqs.end.min(uploaded_seq.unwrap_or(u64::MAX))
}
