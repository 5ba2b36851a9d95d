//! The uploads of the outbox's original copies.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use sorrel_wire::codec;
use sorrel_wire::mailbox::RefusalReason;

use super::{Outbox, OwnStream, StoredOutbox};
use crate::base::identity::{DeviceId, Identity, Secret};
use crate::base::record::{BlobId, RecordKind};
use crate::base::shares::Dealer;
use crate::base::storage::StorageResult;
use crate::base::timers::Timer;
use crate::base::timing::FULL_RELAY_RETRY_INTERVAL;
use crate::history::{History, StoredRecord};
use crate::mailbox::reader::Reader;
use crate::message::envelope::{CellSealer, MessageKind};
use crate::message::{Report, encode_record};
use crate::roster::group::Group;
use crate::transport::context::Context;
use crate::transport::outgoing::{MessageKeys, OutgoingMessage};
use crate::transport::upload::{RunRequests, Upload, UploadProgress};

/// Size from which a blob that another upload has loaded is worth searching for.
const SHARED_PAYLOAD_BYTES: usize = 64 * 1024;

pub(super) struct PeerUpload {
    pub upload: Upload<Label>,
    /// No upload of this process has had a later record of the current identity.
    queued_seq: u64,
    /// The acknowledgment in a copy that the relay has just confirmed.
    confirmed_report: Option<Report>,
    /// A release from the recipient's mailbox was under way in the last commit.
    was_evicting: bool,
}

pub(super) struct Label {
    pub id: BlobId,
    /// The records between this one and `id` are erased, and get no copy.
    after_seq: u64,
    payload: Bytes,
    /// The acknowledgment in its last cell.
    report: Option<Report>,
}

/// What the outbox reads of the other components.
pub(crate) struct OutboxInputs<'a> {
    pub identity: &'a Identity,
    pub group: &'a Group,
    pub history: &'a History,
    pub build_report: &'a dyn Fn(DeviceId) -> Report,
    pub create_sealer: &'a mut dyn FnMut(DeviceId) -> CellSealer,
}

/// An own record that was loaded in this commit, for the next recipient.
struct LoadedRecord {
    record: StoredRecord,
    /// `None` if it is too large for this process.
    payload: Option<Bytes>,
    dealer: Dealer,
}

impl Outbox {
    pub fn discard_uploads(&mut self) {
        self.uploads.clear();
        self.sole_ticket = None;
        self.deletion_check.cancel_ticket();
    }

    /// Forgets the cells that the upload to `peer_id` has had confirmed.
    pub(super) fn restart_upload(&mut self, peer_id: DeviceId) {
        if let Some(peer) = self.uploads.get_mut(&peer_id) {
            peer.upload = Upload::new(peer.upload.get_last_refusal());
        }
    }

    /// Iterates over the refusals that this process has met, by recipient.
    pub fn iterate_refusals(&self) -> impl Iterator<Item = (DeviceId, RefusalReason)> {
        let uploads = self.uploads.iter();
        uploads.filter_map(|(&peer_id, peer)| Some((peer_id, peer.upload.get_refusal()?)))
    }

    /// Returns whether this process has met a refusal for `peer_id`, and the next attempt is not due yet.
    pub fn has_recent_refusal(&self, peer_id: DeviceId, context: &Context) -> bool {
        let upload = self.uploads.get(&peer_id).map(|peer| &peer.upload);
        upload.is_some_and(|upload| upload.get_refusal().is_some() && upload.is_paused(context))
    }

    pub fn is_busy(&self) -> bool {
        self.awaits_token() || self.uploads.values().any(|peer| peer.upload.is_busy())
    }

    fn awaits_token(&self) -> bool {
        self.sole_ticket.is_some() || self.deletion_check.is_running()
    }

    pub fn has_deferred(&self) -> bool {
        self.has_deferred
    }

    /// Returns the record of `stream` through which nothing makes the outbox busy.
    /// [`Self::send_copies`] has run in this commit.
    pub fn find_attempted_seq(&self, stream: &OwnStream, history: &History) -> u64 {
        let uploads = self.uploads.iter();
        let seqs = uploads
            .filter(|(_, peer)| peer.upload.is_busy())
            .map(|(&peer_id, _)| stream.get_uploaded_seq(peer_id, history));
        let sole_seq = self.awaits_token().then_some(stream.sent_seq);
        seqs.chain(sole_seq)
            .fold(stream.get_head_seq(history), u64::min)
    }

    /// A cell from `peer_id` shows that it is emptying its mailbox.
    pub fn retry_refused(&mut self, peer_id: DeviceId) {
        if let Some(peer) = self.uploads.get_mut(&peer_id) {
            peer.upload.retry_refused();
        }
    }

    /// A refusal for lack of space is not final while this device frees space in that mailbox. So a call
    /// waits for the release, and for the attempt that follows it.
    pub fn update_evictions(&mut self, is_evicting: impl Fn(DeviceId) -> bool) {
        for (&peer_id, peer) in &mut self.uploads {
            let is_evicting = is_evicting(peer_id);
            let was_evicting = std::mem::replace(&mut peer.was_evicting, is_evicting);
            if is_evicting || was_evicting {
                peer.upload.suspend_refusal(!is_evicting);
            }
        }
    }

    /// Stores what the relay has confirmed. A crash before this commits repeats an upload.
    pub fn apply_replies(&mut self, history: &History, context: &mut Context) {
        let mut has_relay_recovered = false;
        for (&peer_id, peer) in &mut self.uploads {
            if peer.upload.apply_replies(context) {
                context.counters.outbox_steps += 1;
                self.leases.renew_lease(peer_id, &mut context.timers);
            }
            while let Some(label) = peer.upload.pop_confirmed() {
                (self.stored).confirm_copies(peer_id, label.after_seq, label.id, history);
                peer.confirmed_report = label.report.or(peer.confirmed_report.take());
                if let Some(&Label { id, after_seq, .. }) = peer.upload.iterate_labels().next() {
                    let seq = id.seq - 1;
                    (self.stored).confirm_copies(peer_id, after_seq, BlobId { seq, ..id }, history);
                }
            }
            let refusal = peer.upload.get_last_refusal();
            let stored_refusal = self.stored.refusals.get(&peer_id).copied();
            has_relay_recovered |= is_independent_of_recipient(stored_refusal) && refusal.is_none();
            if refusal != stored_refusal {
                set_entry(&mut self.stored.refusals, peer_id, refusal);
            }
            if let Some(progress) = peer.upload.take_progress() {
                let first_label = peer.upload.iterate_labels().next();
                let partial = first_label.map(|label| (label.id, progress.confirmed_cells));
                let partial = partial.filter(|&(_, cell_count)| cell_count > 0);
                set_entry(&mut self.stored.partial_uploads, peer_id, partial);
                match progress.has_probed {
                    true => self.probed_peer_ids.insert(peer_id),
                    false => self.probed_peer_ids.remove(&peer_id),
                };
            }
        }
        self.retry_full_relay(has_relay_recovered, context);
    }

    /// Queues and sends copies, one request per recipient in turn. The tokens are checked.
    pub fn send_copies(
        &mut self,
        inputs: OutboxInputs,
        reader: &mut Reader,
        context: &mut Context,
    ) -> StorageResult {
        let (mut records, mut sealers) = (BTreeMap::new(), BTreeMap::new());
        let mut peer_ids = Vec::from_iter(inputs.group.iterate_peer_ids());
        let head_seq = self.get_current_stream().get_head_seq(inputs.history);
        self.has_deferred = false;
        self.deletion_check.poll_ticket(reader);
        // The connection's window may be full before the last recipient's turn.
        if peer_ids.len() > 1 {
            let first_index = context.rng.random_range(0..peer_ids.len());
            peer_ids.rotate_left(first_index);
        }
        // The first pass without work ends the leases, so only later ones are skipped.
        let is_idle = self.has_no_copies(inputs.history);
        if std::mem::replace(&mut self.was_idle, is_idle) && is_idle {
            return Ok(());
        }
        for &peer_id in &peer_ids {
            self.queue_copies(peer_id, &inputs, &mut records, context)?;
        }
        let mut turns = VecDeque::from(peer_ids);
        while let Some(first_id) = turns.pop_front() {
            let recipient_ids = self.select_recipients(first_id, context);
            let mut run_requests = RunRequests::new(recipient_ids.len());
            if recipient_ids.len() > 1 {
                turns.retain(|peer_id| !recipient_ids.contains(peer_id));
            }
            for peer_id in recipient_ids {
                let peer = self.uploads.get_mut(&peer_id).expect("it was selected");
                if !peer.upload.prepare_batch(context) {
                    continue;
                }
                let sealer = sealers
                    .entry(peer_id)
                    .or_insert_with(|| (inputs.create_sealer)(peer_id));
                let marker = if peer.upload.is_appending() {
                    reader.issue_marker(peer_id, head_seq, context)?
                } else {
                    None
                };
                let address = inputs.group.get_address(peer_id);
                (peer.upload).send_request(address, sealer, marker, &mut run_requests, context);
                self.queue_copies(peer_id, &inputs, &mut records, context)?;
                turns.push_back(peer_id);
            }
        }
        (self.deletion_check).request_token(&self.stored.streams, inputs.history, reader);
        Ok(())
    }

    /// Returns whether no recipient lacks a copy, and no state of an earlier upload is left.
    fn has_no_copies(&self, history: &History) -> bool {
        let is_uploaded = |stream: &OwnStream| {
            let head_seq = stream.get_head_seq(history);
            stream.cursors.iter().all(|(&peer_id, cursor)| {
                cursor.confirmed_seq >= head_seq
                    || stream.get_uploaded_seq(peer_id, history) == head_seq
            })
        };
        self.stored.streams.iter().all(is_uploaded)
            && self.stored.refusals.is_empty()
            && self.stored.partial_uploads.is_empty()
            && (self.uploads.values())
                .all(|peer| peer.upload.is_empty() && !peer.upload.is_unloaded)
    }

    /// The backoff after a refusal reaches an hour, and only an attempt shows that a full relay or an
    /// exhausted budget has room again. So one upload retries often, and the others follow its success.
    fn retry_full_relay(&mut self, has_recovered: bool, context: &mut Context) {
        let uploads = self.uploads.values_mut().map(|peer| &mut peer.upload);
        let mut refused = Vec::from_iter(
            uploads.filter(|upload| is_independent_of_recipient(upload.get_refusal())),
        );
        if refused.is_empty() {
            return context.timers.stop(Timer::FullRelayRetry);
        }
        if has_recovered {
            refused.iter_mut().for_each(|upload| upload.retry_refused());
        } else if context.timers.take_expired(Timer::FullRelayRetry) {
            let index = context.rng.random_range(0..refused.len());
            refused[index].retry_refused();
        }
        if !context.timers.is_set(Timer::FullRelayRetry) {
            let delay = FULL_RELAY_RETRY_INTERVAL.mul_f64(context.rng.random_range(0.5..1.0));
            context.timers.start(Timer::FullRelayRetry, delay);
        }
    }

    /// Returns the record that `peer_id` needs after `previous`, or first.
    pub fn find_next_blob(
        &self,
        peer_id: DeviceId,
        previous: Option<BlobId>,
        history: &History,
    ) -> Option<BlobId> {
        let streams = self.stored.streams.iter();
        let mut streams =
            streams.skip_while(|stream| previous.is_some_and(|id| id.sender != stream.sender));
        streams.find_map(|stream| {
            let previous_seq = previous
                .filter(|id| id.sender == stream.sender)
                .map(|id| id.seq);
            let seq = previous_seq.unwrap_or_else(|| stream.get_uploaded_seq(peer_id, history)) + 1;
            let sender = stream.sender;
            (seq <= stream.get_head_seq(history)).then_some(BlobId { sender, seq })
        })
    }

    /// Queues the next copies for `peer_id`, about one batch ahead of what is in flight.
    fn queue_copies(
        &mut self,
        peer_id: DeviceId,
        inputs: &OutboxInputs,
        records: &mut BTreeMap<BlobId, LoadedRecord>,
        context: &mut Context,
    ) -> StorageResult {
        if (context.session).is_under_pressure(inputs.group.get_address(peer_id)) {
            self.skip_remaining_history(peer_id, inputs.history);
        }
        // Only now does that copy take the place of a status, because a later process would upload it without a report.
        let peer = self.uploads.get_mut(&peer_id);
        if let Some(report) = peer.and_then(|peer| peer.confirmed_report.take())
            && report.summaries == (inputs.build_report)(peer_id).summaries
        {
            context.timers.stop(Timer::Acknowledgment(peer_id));
        }
        let has_history = (self.find_remaining_history(peer_id, inputs.history)).is_some();
        let first_id = self.find_next_blob(peer_id, None, inputs.history);
        if first_id.is_none() && self.stored.refusals.contains_key(&peer_id) {
            self.stored.refusals.remove(&peer_id);
        }
        let partial = self.stored.partial_uploads.get(&peer_id);
        if partial.is_some_and(|partial| Some(partial.0) != first_id) {
            self.stored.partial_uploads.remove(&peer_id);
        }
        let refusal = self.get_stored_refusal(peer_id);
        let peer = match self.uploads.entry(peer_id) {
            Entry::Vacant(_) if first_id.is_none() => return Ok(()),
            entry => entry.or_insert_with(|| PeerUpload {
                upload: Upload::new(refusal),
                queued_seq: 0,
                confirmed_report: None,
                was_evicting: false,
            }),
        };
        // An acknowledgment, a release, a loss or another process has moved the starting point.
        if peer
            .upload
            .iterate_labels()
            .next()
            .is_some_and(|label| Some(label.id) != first_id)
        {
            peer.upload = Upload::new(refusal);
        }
        peer.upload.should_limit_overshoot = has_history;
        let was_empty = peer.upload.is_empty();
        peer.upload.is_unloaded = false;
        let has_own_blobs = (first_id.zip(self.last_own_id))
            .is_some_and(|(first, own)| first.sender == own.sender && first.seq <= own.seq);
        if was_empty
            && first_id.is_some()
            && self
                .leases
                .poll_foreign_lease(peer_id, has_own_blobs, context)
        {
            peer.upload = Upload::new(None);
            peer.upload.is_unloaded = true;
            return Ok(());
        }
        let mut last_id = peer
            .upload
            .iterate_labels()
            .next_back()
            .map(|label| label.id);
        let mut after_seq = None;
        while self.uploads[&peer_id].upload.has_room()
            && let Some(id) = self.find_next_blob(peer_id, last_id, inputs.history)
            && !(inputs.history).is_upload_withheld(id, &mut context.database)?
        {
            if last_id
                .replace(id)
                .is_some_and(|last| last.sender != id.sender)
            {
                after_seq = None;
            }
            let loaded = match records.entry(id) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => match self.load_record(id, inputs, context)? {
                    Some(loaded) => entry.insert(loaded),
                    // The recipient gets its deletion instead.
                    None if self.uploads[&peer_id].upload.is_empty() => {
                        self.record_skipped_copy(peer_id, id);
                        (self.stored).confirm_copies(peer_id, id.seq - 1, id, inputs.history);
                        // The next commit advances `sent`.
                        (context.timers).start(Timer::CustodyPlan, Duration::from_millis(1));
                        continue;
                    }
                    None => {
                        self.record_skipped_copy(peer_id, id);
                        after_seq.get_or_insert(id.seq - 1);
                        continue;
                    }
                },
            };
            if loaded.payload.is_none() {
                self.has_deferred = true;
                break;
            }
            let needs_check = loaded.record.header.get_kind() == RecordKind::Deletion;
            #[cfg(feature = "simulation")]
            let needs_check = needs_check && !context.hooks.skips_deletion_check;
            if needs_check && !(self.deletion_check).admit_deletion(id, &self.stored.streams) {
                break;
            }
            let after_seq = after_seq.take().unwrap_or(id.seq - 1);
            self.queue_copy(peer_id, (loaded, after_seq), inputs, context);
        }
        let upload = &self.uploads[&peer_id].upload;
        // Each process reports only the refusals that it has met itself.
        if upload.is_empty() || upload.get_last_refusal().is_some() {
            self.leases.release_lease(peer_id, &mut context.timers);
        } else if was_empty {
            self.leases.renew_lease(peer_id, &mut context.timers);
        }
        Ok(())
    }

    fn queue_copy(
        &mut self,
        peer_id: DeviceId,
        (loaded, after_seq): (&LoadedRecord, u64),
        inputs: &OutboxInputs,
        context: &mut Context,
    ) {
        let (record, payload) = (&loaded.record, loaded.payload.clone().unwrap_or_default());
        let (sender, seq) = (record.id.author, record.id.position.seq);
        let share = loaded.dealer.derive_share(peer_id).value;
        let batch = encode_record(record.header, record.payload_salt, Some(share));
        let trailer = inputs.history.encode_trailer(std::slice::from_ref(record));
        let segments = vec![batch.into(), payload.clone(), trailer];
        let secret = (inputs.history).derive_message_secret(record.id, loaded.dealer.get_secret());
        let mut message = OutgoingMessage::new(MessageKind::Original, secret, segments);
        #[cfg(feature = "simulation")]
        context.hooks.trace_message(
            &message.keys,
            inputs.group.get_address(peer_id),
            record.id,
            crate::transport::hooks::UploadKind::Original,
        );

        let peer = self
            .uploads
            .get_mut(&peer_id)
            .expect("the caller has created it");
        let is_new = self
            .first_own_id
            .is_some_and(|first| first.sender == sender && first.seq <= seq)
            && seq > peer.queued_seq;
        if is_new {
            peer.queued_seq = seq;
        }
        // The relay keeps the first version of a cell, so a replay's report might never arrive.
        let may_carry_report = is_new
            && peer.upload.is_empty()
            && message.keys.has_priority()
            && context.timers.is_set(Timer::Acknowledgment(peer_id));
        let mut report = may_carry_report.then(|| (inputs.build_report)(peer_id));
        match report.as_ref().map(codec::encode) {
            Some(bytes) if bytes.len() <= message.count_padding_bytes() => {
                message.report = bytes.into()
            }
            _ => report = None,
        }
        let (id, is_first) = (BlobId { sender, seq }, peer.upload.is_empty());
        peer.upload.push_message(
            message,
            Label {
                id,
                after_seq,
                report,
                payload,
            },
        );
        let partial = (self.stored.partial_uploads.get(&peer_id)).filter(|partial| partial.0 == id);
        if is_first && (!is_new || partial.is_some()) {
            peer.upload.resume_message(UploadProgress {
                confirmed_cells: partial.map_or(0, |partial| partial.1),
                has_probed: self.probed_peer_ids.contains(&peer_id),
            });
        }
    }

    /// Returns `None` for an erased record.
    fn load_record(
        &self,
        id: BlobId,
        inputs: &OutboxInputs,
        context: &mut Context,
    ) -> StorageResult<Option<LoadedRecord>> {
        let stream = inputs
            .history
            .get_stream(id.sender)
            .expect("the blob exists");
        let record = stream.read_record(0, id.seq, &mut context.database)?;
        if record.is_erased() {
            return Ok(None);
        }
        let payload_bytes = record.header.get_payload_bytes();
        let uploads = self
            .uploads
            .values()
            .filter(|_| payload_bytes >= SHARED_PAYLOAD_BYTES);
        let shared = uploads
            .flat_map(|peer| peer.upload.iterate_labels())
            .find(|label| label.id == id);
        let payload = match shared {
            Some(label) => Some(label.payload.clone()),
            None if payload_bytes > context.max_blob_bytes => None,
            None => Some(record.load_payload(&mut context.database)?),
        };
        let dealer = Dealer::new(inputs.identity, record.id.position.hash);
        Ok(Some(LoadedRecord {
            record,
            payload,
            dealer,
        }))
    }
}

impl StoredOutbox {
    /// See [`OwnStream::confirm_copies`].
    fn confirm_copies(&mut self, peer_id: DeviceId, after_seq: u64, id: BlobId, history: &History) {
        if let Some(stream) = (self.streams.iter_mut()).find(|stream| stream.sender == id.sender) {
            stream.confirm_copies(peer_id, after_seq, id.seq, history);
        }
    }
}

/// Returns the keys of the original copies of `record`, whose custody secret is `secret`.
pub(crate) fn derive_original_keys(
    record: &StoredRecord,
    history: &History,
    secret: Secret,
) -> MessageKeys {
    let batch_bytes = encode_record(record.header, None, Some(Secret([0; 32]))).len();
    let secret = history.derive_message_secret(record.id, secret);
    MessageKeys::new(secret, batch_bytes + history.count_content_bytes(record))
}

fn is_independent_of_recipient(refusal: Option<RefusalReason>) -> bool {
    refusal.is_some_and(|reason| reason != RefusalReason::MailboxQuota)
}

fn set_entry<T>(map: &mut BTreeMap<DeviceId, T>, peer_id: DeviceId, value: Option<T>) {
    match value {
        Some(value) => map.insert(peer_id, value),
        None => map.remove(&peer_id),
    };
}
