//! Uploads records that this device holds: in answer to a repair request, or as a redeposit.

mod answer;
mod attachments;
mod copy_keys;
mod inspection;
mod redeposits;
mod unread;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sorrel_wire::mailbox::RefusalReason;

pub(crate) use self::answer::MAX_PACKED_BYTES;
use self::answer::{Progress, find_lacked_record, omit_outbox, pack_records};
pub(crate) use self::attachments::Attachments;
use self::attachments::plan_attachments;
pub(crate) use self::copy_keys::derive_copy_keys;
#[cfg(test)]
pub(crate) use self::copy_keys::derive_redeposit_keys;
#[cfg(test)]
pub(crate) use self::redeposits::RewindBackoff;
use self::redeposits::{RedepositState, Section};
pub(crate) use self::unread::UnreadAnswer;
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::encoding::Tagged;
use crate::base::identities::Identities;
use crate::base::identity::DeviceId;
use crate::base::record::{RecordId, RecordKind};
use crate::base::storage::StorageResult;
use crate::base::timers::Timer;
use crate::delivery::evictions::EvictionLedger;
use crate::delivery::outbox::Outbox;
use crate::history::History;
use crate::message::envelope::CellSealer;
use crate::message::{
    DeletionDigest, LackedRecord, MAX_REPAIR_RANGES, RecordRange, RepairAnswer, RepairRequest,
};
use crate::peers::holders::Holders;
use crate::peers::peer_table::PeerTable;
use crate::roster::Roster;
use crate::roster::group::Group;
use crate::transport::context::Context;
use crate::transport::outgoing::{MessageKeys, OutgoingMessage};
use crate::transport::upload::{RunRequests, Upload, UploadProgress};

/// No message is loaded while those for all recipients have the size of this many largest blobs.
const MAX_QUEUED_BLOB_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct Transfers {
    /// The requests of the current epoch, until their senders withdraw them.
    answers: Cached<BTreeMap<DeviceId, Answer>>,
    /// For some of those answers.
    attachments: Cached<BTreeMap<DeviceId, Attachments>, Tagged>,
    retired_answers: Cached<Vec<UnreadAnswer>>,
    partial_messages: Cached<PartialMessages>,
    redeposit_state: RedepositState,
    /// By recipient: the refusal of the last attempt, after which a new process starts with one cell.
    refusals: Cached<BTreeMap<DeviceId, RefusalReason>>,
    uploads: BTreeMap<DeviceId, Upload<Label>>,
    /// The last [`Self::send_records`] has left a blob that is too large for this process.
    has_deferred: bool,
}

/// By recipient: the message whose upload is under way in this epoch.
pub(crate) type PartialMessages = BTreeMap<DeviceId, (MessageKeys, UploadProgress)>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    request: RepairRequest,
    /// What remains after the confirmed messages.
    progress: Progress,
    /// `None` until the whole request is planned.
    lacked: Option<Vec<LackedRecord>>,
    /// The last messages, confirmed or queued.
    messages: VecDeque<MessageKeys>,
}

/// What the confirmation of a message means.
enum Label {
    Answer {
        nonce: u64,
        progress: Progress,
        deletion_ids: Vec<RecordId>,
    },
    Redeposit(Section),
}

/// An answer or a redeposit, with its recipient.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TransferId {
    Answer { peer_id: DeviceId, nonce: u64 },
    Redeposit { peer_id: DeviceId, number: u64 },
}

/// What transfers read of the other components.
pub(crate) struct TransferInputs<'a> {
    pub identities: &'a Identities,
    pub roster: &'a Roster,
    pub group: &'a Group,
    pub history: &'a History,
    pub outbox: &'a Outbox,
    /// The own deletions whose check is running. A message with one of them waits.
    pub unchecked_ids: &'a [RecordId],
    /// Whether a release of copies from that member's mailbox is unfinished.
    pub has_pending_release: &'a dyn Fn(DeviceId) -> bool,
    pub peers: &'a PeerTable,
    /// No received message is too large for this process, so it also runs the probes.
    pub is_drained: bool,
    pub build_holders: &'a dyn Fn() -> Holders<'a>,
    pub create_sealer: &'a mut dyn FnMut(DeviceId) -> CellSealer,
}

impl TransferId {
    fn get_peer_id(self) -> DeviceId {
        let (Self::Answer { peer_id, .. } | Self::Redeposit { peer_id, .. }) = self;
        peer_id
    }
}

impl Transfers {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.retired_answers
            .transfer_state(database, Singleton::RetiredAnswers, direction)?;
        self.partial_messages
            .transfer_state(database, Singleton::PartialMessages, direction)?;
        (self.attachments).transfer_state(database, Singleton::AnswerAttachments, direction)?;
        self.redeposit_state.transfer_state(database, direction)?;
        self.refusals
            .transfer_state(database, Singleton::TransferRefusals, direction)?;
        self.answers
            .transfer_state(database, Singleton::Answers, direction)
    }

    pub fn discard_uploads(&mut self) {
        self.uploads.clear();
        self.redeposit_state.discard_requests();
    }

    pub fn is_busy(&self) -> bool {
        self.uploads.values().any(Upload::is_busy) || self.redeposit_state.is_busy()
    }

    pub fn has_deferred(&self) -> bool {
        self.has_deferred
    }

    /// Iterates over the transfers that have records left.
    pub fn iterate_ids(&self, evictions: &EvictionLedger) -> impl Iterator<Item = TransferId> {
        let answers = self.answers.iter();
        let answer_ids = answers.filter_map(|(&peer_id, answer)| {
            let nonce = answer.request.nonce;
            (!answer.progress.ranges.is_empty()).then_some(TransferId::Answer { peer_id, nonce })
        });
        let redeposits = evictions.iterate_all_redeposits();
        answer_ids.chain(redeposits.filter_map(|(peer_id, _, redeposit)| {
            let number = redeposit.number;
            (!redeposit.is_finished()).then_some(TransferId::Redeposit { peer_id, number })
        }))
    }

    /// Like [`Self::is_busy`], for the transfers `ids`.
    pub fn is_busy_with(&self, ids: &[TransferId], evictions: &EvictionLedger) -> bool {
        self.iterate_ids(evictions)
            .filter(|id| ids.contains(id))
            .any(|id| {
                let peer_id = id.get_peer_id();
                self.uploads.get(&peer_id).is_some_and(Upload::is_busy)
                    || self.redeposit_state.is_busy_with(peer_id)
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
        let answer = (self.answers.get(&peer_id)).filter(|answer| !answer.is_push())?;
        let lacked = answer.lacked.as_ref()?;
        let has_attachments = self.count_attachment_messages(peer_id) > 0;
        answer.progress.ranges.is_empty().then(|| RepairAnswer {
            nonce: answer.request.nonce,
            last_sent: answer.progress.last_sent,
            lacked: lacked.clone(),
            has_attachments: has_attachments.then_some(true),
        })
    }

    /// Returns a part of the answer, for an interim status: the requested ranges that end at a record which this device
    /// has reported as lost, and that satisfy `is_settled`. They have no attachments.
    pub fn build_interim_answer(
        &self,
        peer_id: DeviceId,
        is_settled: &dyn Fn(RecordId) -> bool,
        history: &History,
        database: &mut Database,
    ) -> StorageResult<Option<RepairAnswer>> {
        let Some(answer) = self
            .answers
            .get(&peer_id)
            .filter(|answer| !answer.is_push())
        else {
            return Ok(None);
        };
        let mut lacked = Vec::new();
        for &range in &answer.request.ranges {
            let (id, shared_seq) = (
                range.get_last_id(),
                self.get_shared_seq(peer_id, range.author),
            );
            if history.is_skipped_end(id)
                && history.iterate_deferred_ends().all(|(end, _)| end != id)
                && is_settled(id)
                // The status names no orphan.
                && (history.find_lowest_orphan_seq(id.author, database)?).is_none_or(|seq| seq > id.position.seq)
                && plan_attachments(range, (&[], shared_seq), history, database)?.is_none()
            {
                lacked.extend(find_lacked_record(id, peer_id, history, database)?);
            }
        }
        Ok((!lacked.is_empty()).then_some(RepairAnswer {
            nonce: answer.request.nonce,
            last_sent: None,
            lacked,
            has_attachments: None,
        }))
    }

    /// Takes the request in the newest status of `peer_id`. [`Self::plan_answers`] starts on it.
    pub fn apply_request(
        &mut self,
        peer_id: DeviceId,
        (request, digests): (Option<RepairRequest>, Option<&[DeletionDigest]>),
        history: &History,
        database: &mut Database,
    ) -> StorageResult {
        let known_nonce = self
            .answers
            .get(&peer_id)
            .map(|answer| answer.request.nonce);
        if known_nonce == request.as_ref().map(|request| request.nonce)
            || request.is_none() && self.is_pushing(peer_id)
        {
            return Ok(());
        }
        self.uploads.remove(&peer_id);
        self.answers.remove(&peer_id);
        self.attachments.remove(&peer_id);
        if let Some(mut request) = request {
            request.ranges.truncate(MAX_REPAIR_RANGES);
            let answer = Answer {
                request,
                progress: Progress::default(),
                lacked: None,
                messages: VecDeque::new(),
            };
            self.answers.insert(peer_id, answer);
            if let Some(digests) = digests {
                let shared_seqs = history.find_shared_deletions(digests, database)?;
                (self.attachments).insert(peer_id, Attachments::from_shared_seqs(shared_seqs));
            }
        }
        Ok(())
    }

    /// Serves the requested ranges that this device has, or has gained in the streams of
    /// `changed_authors`. With `may_lack` its mailboxes are drained. Otherwise a request that names any
    /// other range gets its records, but no answer, and is planned again after a drain.
    pub fn plan_answers(
        &mut self,
        changed_authors: Option<&BTreeSet<DeviceId>>,
        may_lack: bool,
        (history, outbox): (&History, &Outbox),
        context: &mut Context,
    ) -> StorageResult {
        for peer_id in Vec::from_iter(self.answers.keys().copied()) {
            let answer = &self.answers[&peer_id];
            let has_started =
                answer.progress.last_sent.is_some() || !answer.progress.ranges.is_empty();
            if !may_lack && answer.lacked.is_none() && has_started {
                continue;
            }
            let is_unknown = |id: RecordId| {
                answer.lacked.as_ref().is_none_or(|lacked| {
                    changed_authors.is_none_or(|authors| authors.contains(&id.author))
                        && lacked.iter().any(|lacked| lacked.id == id)
                })
            };
            let (mut gained, mut lacked, mut attached) =
                (Vec::new(), Vec::new(), Vec::<RecordRange>::new());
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
                    Some(record) => {
                        lacked.push(record);
                        if answer.lacked.is_none() {
                            let shared_seq = self.get_shared_seq(peer_id, range.author);
                            let database = &mut context.database;
                            attached.extend(plan_attachments(
                                range,
                                (&attached, shared_seq),
                                history,
                                database,
                            )?);
                        }
                    }
                    None => gained.push(range),
                }
            }
            let is_partial = !may_lack && !lacked.is_empty();
            if (answer.lacked.is_some() || is_partial) && gained.is_empty() {
                continue;
            }
            let answer = self.answers.get_mut(&peer_id).expect("the key was listed");
            if answer.lacked.is_none() && !is_partial {
                (answer.progress, answer.lacked) = (Progress::default(), Some(lacked));
            }
            answer.progress.ranges.extend(attached);
            for range in gained {
                if let Some(lacked) = &mut answer.lacked {
                    lacked.retain(|lacked| lacked.id != range.get_last_id());
                }
                answer.progress.ranges.extend(omit_outbox(
                    range,
                    peer_id,
                    history,
                    outbox,
                    &mut context.database,
                )?);
            }
            self.uploads.remove(&peer_id);
            if answer.progress.ranges.is_empty() && answer.lacked.is_some() {
                context.timers.start(Timer::Status(peer_id), Duration::ZERO);
            }
        }
        Ok(())
    }

    pub fn apply_replies(&mut self, evictions: &mut EvictionLedger, context: &mut Context) {
        for (&peer_id, upload) in &mut self.uploads {
            let previous_refusal = upload.get_last_refusal();
            context.counters.request_steps += u64::from(upload.apply_replies(context));
            while let Some(label) = upload.pop_confirmed() {
                match label {
                    Label::Answer {
                        nonce,
                        progress,
                        deletion_ids,
                    } => {
                        if !deletion_ids.is_empty() {
                            (self.attachments.entry(peer_id).or_default())
                                .insert_deletions(&deletion_ids);
                        }
                        record_progress(&mut self.answers, peer_id, nonce, progress, context)
                    }
                    Label::Redeposit(section) => section.confirm(peer_id, evictions),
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
    pub fn send_records(
        &mut self,
        inputs: TransferInputs,
        evictions: &mut EvictionLedger,
        context: &mut Context,
    ) -> StorageResult {
        let owner_ids = evictions
            .iterate_all_redeposits()
            .map(|(owner_id, ..)| owner_id);
        let peer_ids = BTreeSet::from_iter(self.answers.keys().copied().chain(owner_ids));
        self.uploads.retain(|peer_id, _| peer_ids.contains(peer_id));
        self.has_deferred = false;
        self.drive_redeposits(evictions, &inputs, context)?;
        let due_ids = BTreeSet::from_iter(self.iterate_ids(evictions).map(TransferId::get_peer_id));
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
                let address = inputs.group.get_address(peer_id);
                upload.send_request(address, sealer, None, &mut RunRequests::new(1), context);
            }
            upload.is_unloaded = due_ids.contains(&peer_id)
                && (!may_load(&upload, context) || !inputs.unchecked_ids.is_empty());
            self.uploads.insert(peer_id, upload);
        }
        Ok(())
    }

    /// Returns the record of `author` through which `peer_id` has this device's deletions.
    fn get_shared_seq(&self, peer_id: DeviceId, author: DeviceId) -> Option<u64> {
        let attachments = self.attachments.get(&peer_id)?;
        attachments.shared_seqs.get(&author).copied()
    }

    /// Counts the leading messages of the answer for `peer_id` that no release may remove.
    fn count_attachment_messages(&self, peer_id: DeviceId) -> usize {
        (self.attachments.get(&peer_id)).map_or(0, |attachments| attachments.message_count)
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
        if let Some(answer) = self.answers.get(&peer_id) {
            let queued = upload.iterate_labels().rev().find_map(|label| match label {
                Label::Answer { progress, .. } => Some(progress),
                Label::Redeposit(_) => None,
            });
            let previous = queued.unwrap_or(&answer.progress);
            if !previous.ranges.is_empty() {
                let (nonce, mut progress) = (answer.request.nonce, previous.clone());
                // An earlier report may precede the drain that this request follows.
                let has_attachment_range = previous.has_attachment_range();
                let is_filled = is_under_pressure
                    && !has_attachment_range
                    && (context.session.has_new_pressure() || upload.has_confirmed_cells());
                // One more message could use all the remaining room. The first is always sent.
                let should_stop = is_filled && progress.last_sent.is_some();
                let attachments = self.attachments.get(&peer_id);
                let is_attached = |id| {
                    attachments.is_some_and(|known| known.contains_deletion(id))
                        || upload.iterate_labels().any(|label| {
                            matches!(label, Label::Answer { deletion_ids, .. } if deletion_ids.contains(&id))
                        })
                };
                let records = match should_stop {
                    true => Vec::new(),
                    false => progress.take_records(inputs.history, is_attached, context)?,
                };
                if (records.iter()).any(|record| inputs.unchecked_ids.contains(&record.id)) {
                    return Ok(None);
                }
                let is_deferred = !should_stop && records.is_empty() && !progress.ranges.is_empty();
                self.has_deferred |= is_deferred;
                if is_filled && !is_deferred {
                    progress.ranges.clear();
                    progress.has_filled_mailbox = true;
                }
                if !records.is_empty() {
                    let message = pack_records(&records, (peer_id, nonce), inputs, context)?;
                    let answer = self.answers.get_mut(&peer_id).expect("it was found");
                    answer.record_message(&message.keys);
                    if has_attachment_range {
                        self.attachments.entry(peer_id).or_default().message_count =
                            answer.messages.len();
                    }
                    let deletions = (records.iter())
                        .filter(|record| record.header.get_kind() == RecordKind::Deletion);
                    let deletion_ids = deletions.map(|record| record.id).collect();
                    return Ok(Some((
                        message,
                        Label::Answer {
                            nonce,
                            progress,
                            deletion_ids,
                        },
                    )));
                }
                if queued.is_none() {
                    record_progress(&mut self.answers, peer_id, nonce, progress, context);
                }
            }
        }
        self.build_redeposit_message(peer_id, upload, inputs, context)
    }
}

fn record_progress(
    answers: &mut BTreeMap<DeviceId, Answer>,
    peer_id: DeviceId,
    nonce: u64,
    progress: Progress,
    context: &mut Context,
) {
    if let Some(answer) = answers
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
