//! Uploads records that this device holds: in answer to a repair request, or as a redeposit.

mod answer;
mod unread;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sorrel_wire::codec;
use sorrel_wire::mailbox::RefusalReason;

pub(crate) use self::answer::MAX_PACKED_BYTES;
use self::answer::{Progress, find_lacked_record, omit_outbox, pack_records};
pub(crate) use self::unread::UnreadAnswer;
use crate::context::Context;
use crate::custody::Releases;
use crate::database::{Cached, Database, Direction, Singleton};
use crate::envelope::{CellSealer, MessageKind};
use crate::group::Group;
use crate::history::{BranchId, History, StoredRecord};
use crate::identity::{DeviceId, Identity, Secret};
use crate::message::{LackedRecord, MAX_REPAIR_RANGES, RepairAnswer, RepairRequest, encode_record};
use crate::outbox::Outbox;
use crate::outgoing::{MessageKeys, OutgoingMessage};
use crate::record::RecordId;
use crate::storage::StorageResult;
use crate::timers::Timer;
use crate::upload::{Upload, UploadProgress};

/// No message is loaded while those for all recipients have the size of this many largest blobs.
const MAX_QUEUED_BLOB_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct Transfers {
    stored: Cached<StoredTransfers>,
    retired_answers: Cached<Vec<UnreadAnswer>>,
    partial_messages: Cached<PartialMessages>,
    /// The recipients whose redeposits have stopped at pressure.
    pressured_owners: Cached<BTreeSet<DeviceId>>,
    /// Those of them for which this process has made a status due, to learn whether it lasts.
    probed_ids: BTreeSet<DeviceId>,
    /// The recipients whose redeposits [`Self::rewind_redeposits_once`] has repeated.
    rewound_owner_ids: Cached<BTreeSet<DeviceId>>,
    /// By recipient: the refusal of the last attempt, after which a new process starts with one cell.
    refusals: Cached<BTreeMap<DeviceId, RefusalReason>>,
    uploads: BTreeMap<DeviceId, Upload<Label>>,
    /// The last [`Self::send_records`] has left a blob that is too large for this process.
    has_deferred: bool,
}

/// By recipient: the message whose upload is under way in this epoch.
pub(crate) type PartialMessages = BTreeMap<DeviceId, (MessageKeys, UploadProgress)>;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredTransfers {
    /// The requests of the current epoch, until their senders withdraw them.
    answers: BTreeMap<DeviceId, Answer>,
    redeposits: BTreeMap<(DeviceId, BranchId), Redeposit>,
    /// Counts the redeposits, so that none meets the tombstones of an earlier one.
    redeposit_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    request: RepairRequest,
    /// What remains after the confirmed messages.
    progress: Progress,
    /// `None` until the request is planned.
    lacked: Option<Vec<LackedRecord>>,
    /// The last messages, confirmed or queued.
    messages: VecDeque<MessageKeys>,
}

/// Released records of one branch, which their last holder puts back into a mailbox.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Redeposit {
    pub number: u64,
    pub after_seq: u64,
    pub through_seq: u64,
    confirmed_seq: u64,
}

/// What the confirmation of a message means.
enum Label {
    Answer {
        nonce: u64,
        progress: Progress,
    },
    /// It is void once another process has changed the redeposit's `after_seq`, or has rewound it below
    /// `previous_seq`.
    Redeposit {
        id: BranchId,
        after_seq: u64,
        previous_seq: u64,
        seq: u64,
    },
}

/// An answer or a redeposit, with its recipient.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TransferId {
    Answer { peer_id: DeviceId, nonce: u64 },
    Redeposit { peer_id: DeviceId, number: u64 },
}

/// What transfers read of the other components.
pub(crate) struct TransferInputs<'a> {
    pub identity: &'a Identity,
    pub group: &'a Group,
    pub history: &'a History,
    pub outbox: &'a Outbox,
    pub releases: &'a Releases,
    pub create_sealer: &'a mut dyn FnMut(DeviceId) -> CellSealer,
}

impl TransferId {
    fn get_peer_id(self) -> DeviceId {
        let (Self::Answer { peer_id, .. } | Self::Redeposit { peer_id, .. }) = self;
        peer_id
    }
}

impl Transfers {
    pub fn transfer(&mut self, database: &mut Database, direction: Direction) -> StorageResult {
        self.retired_answers
            .transfer(database, Singleton::RetiredAnswers, direction)?;
        self.partial_messages
            .transfer(database, Singleton::PartialMessages, direction)?;
        self.pressured_owners
            .transfer(database, Singleton::PressuredOwners, direction)?;
        self.rewound_owner_ids
            .transfer(database, Singleton::RewoundOwners, direction)?;
        self.refusals
            .transfer(database, Singleton::TransferRefusals, direction)?;
        self.stored
            .transfer(database, Singleton::Transfers, direction)
    }

    pub fn discard_uploads(&mut self) {
        self.uploads.clear();
        self.probed_ids.clear();
    }

    pub fn is_busy(&self) -> bool {
        self.uploads.values().any(Upload::is_busy)
    }

    pub fn has_deferred(&self) -> bool {
        self.has_deferred
    }

    /// Iterates over the transfers that have records left.
    pub fn iterate_ids(&self) -> impl Iterator<Item = TransferId> {
        let answers = self.stored.answers.iter();
        let answer_ids = answers.filter_map(|(&peer_id, answer)| {
            let nonce = answer.request.nonce;
            (!answer.progress.ranges.is_empty()).then_some(TransferId::Answer { peer_id, nonce })
        });
        let redeposits = self.stored.redeposits.iter();
        answer_ids.chain(redeposits.filter_map(|(&(peer_id, _), redeposit)| {
            let number = redeposit.number;
            (redeposit.confirmed_seq < redeposit.through_seq)
                .then_some(TransferId::Redeposit { peer_id, number })
        }))
    }

    /// Like [`Self::is_busy`], for the transfers `ids`.
    pub fn is_busy_with(&self, ids: &[TransferId]) -> bool {
        self.iterate_ids().filter(|id| ids.contains(id)).any(|id| {
            self.uploads
                .get(&id.get_peer_id())
                .is_some_and(Upload::is_busy)
        })
    }

    pub fn get_refusal(&self, peer_id: DeviceId) -> Option<RefusalReason> {
        self.uploads.get(&peer_id)?.get_refusal()
    }

    pub fn retry_refused(&mut self, peer_id: DeviceId) {
        if let Some(upload) = self.uploads.get_mut(&peer_id) {
            upload.retry_refused();
        }
    }

    /// Returns the answer for a status, once the relay has confirmed all its records.
    pub fn get_answer(&self, peer_id: DeviceId) -> Option<RepairAnswer> {
        let answer = self.stored.answers.get(&peer_id)?;
        let lacked = answer.lacked.as_ref()?;
        answer.progress.ranges.is_empty().then(|| RepairAnswer {
            nonce: answer.request.nonce,
            last_sent: answer.progress.last_sent,
            lacked: lacked.clone(),
        })
    }

    /// Takes the request in the newest status of `peer_id`. [`Self::plan_answers`] starts on it.
    pub fn apply_request(&mut self, peer_id: DeviceId, request: Option<RepairRequest>) {
        let known_nonce = self
            .stored
            .answers
            .get(&peer_id)
            .map(|answer| answer.request.nonce);
        if known_nonce == request.as_ref().map(|request| request.nonce) {
            return;
        }
        self.uploads.remove(&peer_id);
        self.stored.answers.remove(&peer_id);
        if let Some(mut request) = request {
            request.ranges.truncate(MAX_REPAIR_RANGES);
            let answer = Answer {
                request,
                progress: Progress::default(),
                lacked: None,
                messages: VecDeque::new(),
            };
            self.stored.answers.insert(peer_id, answer);
        }
    }

    /// Serves the requested ranges that this device has, or has gained in the streams of
    /// `changed_authors`. All its mailboxes are drained. Unless `may_lack`, a request for any other waits.
    pub fn plan_answers(
        &mut self,
        changed_authors: Option<&BTreeSet<DeviceId>>,
        may_lack: bool,
        (history, outbox): (&History, &Outbox),
        context: &mut Context,
    ) -> StorageResult {
        for peer_id in Vec::from_iter(self.stored.answers.keys().copied()) {
            let answer = &self.stored.answers[&peer_id];
            let is_unknown = |id: RecordId| {
                answer.lacked.as_ref().is_none_or(|lacked| {
                    changed_authors.is_none_or(|authors| authors.contains(&id.author))
                        && lacked.iter().any(|lacked| lacked.id == id)
                })
            };
            let (mut gained, mut lacked) = (Vec::new(), Vec::new());
            for &range in answer
                .request
                .ranges
                .iter()
                .filter(|range| is_unknown(range.get_last_id()))
            {
                match find_lacked_record(
                    range.get_last_id(),
                    peer_id,
                    history,
                    &mut context.database,
                )? {
                    Some(record) => lacked.push(record),
                    None => gained.push(range),
                }
            }
            if answer.lacked.is_some() && gained.is_empty() || !may_lack && !lacked.is_empty() {
                continue;
            }
            let answer = self
                .stored
                .answers
                .get_mut(&peer_id)
                .expect("the key was listed");
            let lacked = answer.lacked.get_or_insert(lacked);
            for range in gained {
                lacked.retain(|lacked| lacked.id != range.get_last_id());
                answer.progress.ranges.extend(omit_outbox(
                    range,
                    peer_id,
                    history,
                    outbox,
                    &mut context.database,
                )?);
            }
            self.uploads.remove(&peer_id);
            if answer.progress.ranges.is_empty() {
                context.timers.start(Timer::Status(peer_id), Duration::ZERO);
            }
        }
        Ok(())
    }

    /// Deposits the records of the branch `id` from `after_seq` through `through_seq` for `owner_id`.
    pub fn start_redeposit(
        &mut self,
        owner_id: DeviceId,
        id: BranchId,
        after_seq: u64,
        through_seq: u64,
    ) {
        let known = self.stored.redeposits.get(&(owner_id, id));
        if known.is_none_or(|known| after_seq < known.after_seq || known.through_seq < through_seq)
        {
            let stored = &mut *self.stored;
            stored.redeposit_count += 1;
            let redeposit = stored
                .redeposits
                .entry((owner_id, id))
                .or_insert(Redeposit {
                    number: stored.redeposit_count,
                    after_seq,
                    through_seq,
                    confirmed_seq: after_seq,
                });
            redeposit.through_seq = redeposit.through_seq.max(through_seq);
            if after_seq < redeposit.after_seq {
                // The cells that it repeats keep their IDs, so the relay stores them once.
                redeposit.after_seq = after_seq;
                redeposit.confirmed_seq = after_seq;
                self.uploads.remove(&owner_id);
            }
        }
    }

    /// Makes the redeposits for `owner_id` unconfirmed, because the relay may have lost them. Returns
    /// whether there are any.
    pub fn rewind_redeposits(&mut self, owner_id: DeviceId) -> bool {
        let mut has_redeposit = false;
        let redeposits = self.stored.redeposits.iter_mut();
        for (_, redeposit) in redeposits.filter(|(key, _)| key.0 == owner_id) {
            redeposit.confirmed_seq = redeposit.after_seq;
            has_redeposit = true;
        }
        if has_redeposit {
            self.uploads.remove(&owner_id);
            self.partial_messages.remove(&owner_id);
        }
        has_redeposit
    }

    /// Like [`Self::rewind_redeposits`], once until one of them ends. To a probe, the cells that a draining
    /// owner has acked look lost too, and further repetitions would keep it from ever finishing.
    pub fn rewind_redeposits_once(&mut self, owner_id: DeviceId) {
        if !self.rewound_owner_ids.contains(&owner_id) && self.rewind_redeposits(owner_id) {
            self.rewound_owner_ids.insert(owner_id);
        }
    }

    /// Returns the last confirmed record of the redeposit of the branch `id` for `owner_id`, if it is unfinished.
    pub fn find_redeposit_progress(&self, owner_id: DeviceId, id: BranchId) -> Option<u64> {
        let redeposit = self.stored.redeposits.get(&(owner_id, id))?;
        (redeposit.confirmed_seq < redeposit.through_seq).then_some(redeposit.confirmed_seq)
    }

    pub fn has_unfinished_redeposit(&self, owner_id: DeviceId) -> bool {
        let mut ids = self.iterate_ids();
        ids.any(|id| matches!(id, TransferId::Redeposit { peer_id, .. } if peer_id == owner_id))
    }

    /// Returns the last record of the redeposit of the branch `id` for `owner_id`.
    pub fn find_redeposit_end(&self, owner_id: DeviceId, id: BranchId) -> Option<u64> {
        Some(self.stored.redeposits.get(&(owner_id, id))?.through_seq)
    }

    /// Removes and returns the redeposits that satisfy `is_needless`, for their release.
    pub fn take_redeposits(
        &mut self,
        is_needless: impl Fn(DeviceId, BranchId, &Redeposit) -> bool,
    ) -> Vec<((DeviceId, BranchId), Redeposit)> {
        let taken = Vec::from_iter(
            self.stored
                .redeposits
                .extract_if(.., |&(owner_id, id), redeposit| {
                    is_needless(owner_id, id, redeposit)
                }),
        );
        for ((owner_id, _), _) in &taken {
            self.uploads.remove(owner_id);
            self.rewound_owner_ids.remove(owner_id);
        }
        taken
    }

    pub fn apply_replies(&mut self, context: &mut Context) {
        for (&peer_id, upload) in &mut self.uploads {
            let previous_refusal = upload.get_last_refusal();
            context.counters.request_steps += u64::from(upload.apply_replies(context));
            while let Some(label) = upload.pop_confirmed() {
                match label {
                    Label::Answer { nonce, progress } => self
                        .stored
                        .record_progress(peer_id, nonce, progress, context),
                    Label::Redeposit {
                        id,
                        after_seq,
                        previous_seq,
                        seq,
                    } => {
                        if let Some(redeposit) = self.stored.redeposits.get_mut(&(peer_id, id))
                            && redeposit.after_seq == after_seq
                            && previous_seq <= redeposit.confirmed_seq
                        {
                            redeposit.confirmed_seq = redeposit.confirmed_seq.max(seq);
                            if seq == redeposit.through_seq {
                                let delay = context.timing.get_plan_delay();
                                context.timers.start(Timer::CustodyPlan, delay);
                            }
                        }
                    }
                }
            }
            // Only a change is stored, so that two processes do not keep overwriting each other's value.
            match upload.get_last_refusal() {
                refusal if refusal == previous_refusal => {}
                Some(refusal) => drop(self.refusals.insert(peer_id, refusal)),
                None => drop(self.refusals.remove(&peer_id)),
            }
            if let Some(progress) = upload.take_progress() {
                match upload.get_first_keys() {
                    Some(keys) => self
                        .partial_messages
                        .insert(peer_id, (keys.clone(), progress)),
                    None => self.partial_messages.remove(&peer_id),
                };
            }
        }
    }

    /// Queues and sends messages. [`Self::plan_answers`] has run.
    pub fn send_records(&mut self, inputs: TransferInputs, context: &mut Context) -> StorageResult {
        let owner_ids = self.stored.redeposits.keys().map(|&(owner_id, _)| owner_id);
        let peer_ids = BTreeSet::from_iter(self.stored.answers.keys().copied().chain(owner_ids));
        self.uploads.retain(|peer_id, _| peer_ids.contains(peer_id));
        self.has_deferred = false;
        self.record_pressure(inputs.group, context);
        let due_ids = BTreeSet::from_iter(self.iterate_ids().map(TransferId::get_peer_id));
        if self.refusals.keys().any(|id| !due_ids.contains(id)) {
            self.refusals.retain(|id, _| due_ids.contains(id));
        }
        let max_queued_bytes = context.max_blob_bytes.saturating_mul(MAX_QUEUED_BLOB_COUNT);
        if self.count_queued_bytes() >= max_queued_bytes {
            let paused = self
                .uploads
                .values_mut()
                .filter(|upload| upload.is_paused(context));
            paused.for_each(Upload::unload_messages);
        }
        for peer_id in peer_ids {
            let mut upload = self
                .uploads
                .remove(&peer_id)
                .unwrap_or_else(|| Upload::new(self.refusals.get(&peer_id).copied()));
            let (mut sealer, other_bytes) = (None, self.count_queued_bytes());
            let may_load = |upload: &Upload<Label>, context: &Context| {
                other_bytes + upload.count_queued_bytes() < max_queued_bytes
                    && !upload.is_paused(context)
            };
            loop {
                while upload.has_room()
                    && may_load(&upload, context)
                    && let Some((message, label)) =
                        self.build_message(peer_id, &upload, &inputs, context)?
                {
                    let is_first = upload.is_empty();
                    upload.push_message(message, label);
                    if is_first {
                        let partial = (self.partial_messages.get(&peer_id))
                            .filter(|(keys, _)| Some(keys) == upload.get_first_keys());
                        upload.resume_message(partial.map(|partial| partial.1).unwrap_or_default());
                    }
                }
                if !upload.prepare_request(context) {
                    break;
                }
                let sealer = sealer.get_or_insert_with(|| (inputs.create_sealer)(peer_id));
                upload.send_request(inputs.group.get_address(peer_id), sealer, None, context);
            }
            upload.is_unloaded = due_ids.contains(&peer_id) && !may_load(&upload, context);
            self.uploads.insert(peer_id, upload);
        }
        Ok(())
    }

    /// Stores where redeposits have met pressure, since a later process would upload before any report.
    fn record_pressure(&mut self, group: &Group, context: &mut Context) {
        let mut owner_ids = BTreeSet::from_iter(self.iterate_ids().filter_map(|id| {
            matches!(id, TransferId::Redeposit { .. }).then_some(id.get_peer_id())
        }));
        owner_ids.retain(|&owner_id| {
            let pressure = context.session.get_pressure(group.get_address(owner_id));
            let is_stored = self.pressured_owners.contains(&owner_id);
            if pressure.is_none() && is_stored && self.probed_ids.insert(owner_id) {
                context
                    .timers
                    .start(Timer::Status(owner_id), Duration::ZERO);
            }
            pressure.unwrap_or(is_stored)
        });
        if *self.pressured_owners != owner_ids {
            *self.pressured_owners = owner_ids;
        }
    }

    fn count_queued_bytes(&self) -> usize {
        self.uploads.values().map(Upload::count_queued_bytes).sum()
    }

    /// Builds the message that follows those in `upload`.
    fn build_message(
        &mut self,
        peer_id: DeviceId,
        upload: &Upload<Label>,
        inputs: &TransferInputs,
        context: &mut Context,
    ) -> StorageResult<Option<(OutgoingMessage, Label)>> {
        // Stopping at pressure leaves room in the mailbox for new records and statuses.
        let is_under_pressure = context
            .session
            .is_under_pressure(inputs.group.get_address(peer_id));
        if let Some(answer) = self.stored.answers.get(&peer_id) {
            let queued = upload.iterate_labels().rev().find_map(|label| match label {
                Label::Answer { progress, .. } => Some(progress),
                Label::Redeposit { .. } => None,
            });
            let previous = queued.unwrap_or(&answer.progress);
            if !previous.ranges.is_empty() {
                let (nonce, mut progress) = (answer.request.nonce, previous.clone());
                // An earlier report may precede the drain that this request follows.
                let is_filled = is_under_pressure
                    && (context.session.has_new_pressure() || upload.has_confirmed_cells());
                // One more message could use all the remaining room. The first is always sent.
                let should_stop = is_filled && progress.last_sent.is_some();
                let records = match should_stop {
                    true => Vec::new(),
                    false => progress.take_records(inputs.history, context)?,
                };
                let is_deferred = !should_stop && records.is_empty() && !progress.ranges.is_empty();
                self.has_deferred |= is_deferred;
                if is_filled && !is_deferred {
                    progress.ranges.clear();
                    progress.has_filled_mailbox = true;
                }
                if !records.is_empty() {
                    let message = pack_records(&records, (peer_id, nonce), inputs, context)?;
                    let answer = self.stored.answers.get_mut(&peer_id);
                    answer.expect("it was found").record_message(&message.keys);
                    return Ok(Some((message, Label::Answer { nonce, progress })));
                }
                if queued.is_none() {
                    self.stored
                        .record_progress(peer_id, nonce, progress, context);
                }
            }
        }
        if self.pressured_owners.contains(&peer_id) {
            return Ok(None);
        }
        for (id, redeposit, previous_seq) in self.stored.sort_redeposits(peer_id, upload, inputs) {
            let stream = inputs.history.get_stream_of(id);
            let after_seq = previous_seq.max(stream.branches[id.index].pruned_seq);
            let through_seq = redeposit.find_upload_limit(peer_id, id, inputs);
            if through_seq <= after_seq {
                continue;
            }
            let mut reader = stream.read_branch(id.index, after_seq, through_seq);
            if let Some(record) = reader.read_next(stream, &mut context.database)? {
                if record.header.payload_bytes as usize > context.max_blob_bytes {
                    self.has_deferred = true;
                    continue;
                }
                let secret = derive_redeposit_secret(inputs.identity, redeposit.number, record.id);
                let batch = encode_record(record.header, record.payload_salt, None);
                let payload = record.load_payload(&mut context.database)?;
                let trailer = inputs.history.encode_trailer(std::slice::from_ref(&record));
                let segments = vec![batch.into(), payload, trailer];
                let message = OutgoingMessage::new(MessageKind::Transfer, secret, segments);
                #[cfg(feature = "simulation")]
                context.hooks.trace_message(
                    &message.keys,
                    inputs.group.get_address(peer_id),
                    Some(record.id),
                );
                return Ok(Some((
                    message,
                    Label::Redeposit {
                        id,
                        after_seq: redeposit.after_seq,
                        previous_seq,
                        seq: record.id.position.seq,
                    },
                )));
            }
        }
        Ok(None)
    }
}

impl Redeposit {
    /// Returns the record at which the upload pauses, because the outbox puts the later ones into the same
    /// mailbox. A release, a probe that misses one of them, or a new epoch raises it.
    fn find_upload_limit(&self, owner_id: DeviceId, id: BranchId, inputs: &TransferInputs) -> u64 {
        // The outbox does not upload the records with which an original has continued the branch.
        let stream = (inputs.outbox.find_stream(id))
            .filter(|stream| self.through_seq <= stream.get_head_seq(inputs.history));
        stream
            .map_or(u64::MAX, |stream| {
                stream.find_absent_seq(owner_id, inputs.history)
            })
            .min(self.through_seq)
    }
}

impl StoredTransfers {
    /// Returns the redeposits for `owner_id` by priority, each with its last queued or confirmed record.
    ///
    /// All stop at pressure, so known releases go first. An author's own presumed releases go last, since
    /// it misses fewer of them than of another author's.
    fn sort_redeposits(
        &self,
        owner_id: DeviceId,
        upload: &Upload<Label>,
        inputs: &TransferInputs,
    ) -> Vec<(BranchId, Redeposit, u64)> {
        let redeposits = self.redeposits.iter().filter(|(key, _)| key.0 == owner_id);
        let mut redeposits = Vec::from_iter(redeposits.map(|(&(_, id), &redeposit)| {
            let mut labels = upload.iterate_labels().rev();
            let queued_seq = labels.find_map(|label| match *label {
                Label::Redeposit {
                    id: queued_id,
                    after_seq,
                    seq,
                    ..
                } if (queued_id, after_seq) == (id, redeposit.after_seq) => Some(seq),
                _ => None,
            });
            (id, redeposit, queued_seq.unwrap_or(redeposit.confirmed_seq))
        }));
        redeposits.sort_by_key(|&(id, _, previous_seq)| {
            let watermarks = inputs.history.get_watermarks(id, owner_id);
            let requested_seq = inputs.releases.get_requested_seq(owner_id, id);
            let is_presumed = watermarks.get_settled_seq().max(requested_seq) <= previous_seq;
            (is_presumed, is_presumed && id.author == inputs.group.own_id)
        });
        redeposits
    }

    fn record_progress(
        &mut self,
        peer_id: DeviceId,
        nonce: u64,
        progress: Progress,
        context: &mut Context,
    ) {
        if let Some(answer) = self
            .answers
            .get_mut(&peer_id)
            .filter(|answer| answer.request.nonce == nonce)
        {
            answer.progress = progress;
            if answer.progress.has_filled_mailbox {
                context
                    .timers
                    .start(Timer::CustodyPlan, context.timing.get_plan_delay());
            }
            if answer.progress.ranges.is_empty() {
                context.timers.start(Timer::Status(peer_id), Duration::ZERO);
            }
        }
    }
}

/// Returns the keys of the message with which the redeposit `number` carries `record`.
pub(crate) fn derive_redeposit_keys(
    identity: &Identity,
    number: u64,
    record: &StoredRecord,
    history: &History,
) -> MessageKeys {
    let batch_bytes = encode_record(record.header, None, None).len();
    let secret = derive_redeposit_secret(identity, number, record.id);
    MessageKeys::new(secret, batch_bytes + history.count_content_bytes(record))
}

fn derive_redeposit_secret(identity: &Identity, number: u64, id: RecordId) -> Secret {
    identity.derive_secret("redeposit", &codec::encode(&(number, id)))
}
