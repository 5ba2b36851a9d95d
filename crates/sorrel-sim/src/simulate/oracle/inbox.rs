//! The record of sends, and the checks of inbox entries against it.

use std::rc::Rc;

use sorrel_sync::{AppliedRecord, InboxEntry, RecordId};

use super::{Blob, BlobId, DeviceHandle, Oracle, RosterView, Violation};
use crate::history::{Observation, PayloadDigest};

impl Oracle {
    /// Registers a committed send. `roster` is that of the author.
    pub fn record_send(
        &mut self,
        author: DeviceHandle,
        seq: u64,
        record_id: RecordId,
        data: &[u8],
        roster: Rc<RosterView>,
    ) -> BlobId {
        let blob = BlobId(self.blobs.len());
        let digest = PayloadDigest::compute(data);
        let installation = &mut self.installations[author.0];
        installation.authored_blobs.push(blob);
        let stream_seq = installation.authored_blobs.len() as u64;
        let app = &mut installation.app;
        self.blobs.push(Blob {
            author,
            seq,
            predecessor: app.outbox.values().next_back().copied(),
            stream_seq,
            digest,
            blob_bytes: data.len(),
            record_id,
            roster,
            sent_at: None,
            delivered_at: None,
            is_pruned_anywhere: false,
        });
        let previous_blob = app.outbox.insert(seq, blob);
        assert_eq!(previous_blob, None, "{author:?} reused seq={seq}");
        app.seen_blobs.insert(blob);
        app.retained_blobs.insert(blob);
        let key = (installation.device_id, seq);
        self.blobs_by_seq.entry(key).or_default().push(blob);
        self.blobs_by_record.insert(record_id, blob);
        self.history.record(Observation::Queued {
            sender: author,
            seq: stream_seq,
            digest,
        });
        blob
    }

    pub fn check_inbox_entry(
        &mut self,
        recipient: DeviceHandle,
        entry: &InboxEntry,
    ) -> Result<BlobId, Violation> {
        let digest = PayloadDigest::compute(&entry.data);
        let candidates = self.blobs_by_seq.get(&(entry.sender, entry.seq));
        let blob = (candidates.into_iter().flatten().copied())
            .find(|blob| self.blobs[blob.0].digest == digest)
            .ok_or(Violation::UnknownBlob {
                recipient,
                sender: entry.sender,
                seq: entry.seq,
            })?;
        self.check_leak(recipient, blob)?;
        for skipped_blob in self.list_skipped_blobs(recipient, blob)? {
            let app = &mut self.installations[recipient.0].app;
            app.seen_blobs.insert(skipped_blob);
            let observation = self.blobs[skipped_blob.0].build_reception(recipient);
            self.history.record(observation);
        }
        self.history
            .record(self.blobs[blob.0].build_reception(recipient));
        let app = &mut self.installations[recipient.0].app;
        app.cursor = Some(entry.cursor);
        app.inbox.push(blob);
        app.seen_blobs.insert(blob);
        app.retained_blobs.insert(blob);
        match self.history.get_interim_verdict() {
            verdict if verdict.is_clean() => Ok(blob),
            verdict => Err(Violation::History(verdict.clone())),
        }
    }

    /// Requires an exemption for each record that `device` has applied without its blob. The inbox
    /// reveals such a record only once it has a successor.
    pub fn check_skipped_records(&mut self, device: DeviceHandle) -> Result<(), Violation> {
        for blob in self.iterate_blobs() {
            let record_id = self.blobs[blob.0].record_id;
            if !self.get_app(device).seen_blobs.contains(&blob)
                && !self.is_excused(device, blob)
                && self.find_applied_record(device, record_id) == Some(AppliedRecord::Pruned)
            {
                return Err(Violation::SkippedBlob { device, blob });
            }
        }
        Ok(())
    }

    /// Iterates from `last_blob` through its predecessors, up to one that `device` has seen.
    pub(super) fn iterate_unseen_chain(
        &self,
        device: DeviceHandle,
        last_blob: Option<BlobId>,
    ) -> impl Iterator<Item = BlobId> {
        let seen_blobs = &self.get_app(device).seen_blobs;
        std::iter::successors(last_blob, |blob| self.blobs[blob.0].predecessor)
            .take_while(|blob| !seen_blobs.contains(blob))
    }

    /// Returns the predecessors of `blob` that `recipient` has not seen, oldest first.
    fn list_skipped_blobs(
        &self,
        recipient: DeviceHandle,
        blob: BlobId,
    ) -> Result<Vec<BlobId>, Violation> {
        let predecessor = self.blobs[blob.0].predecessor;
        let mut skipped_blobs: Vec<BlobId> =
            self.iterate_unseen_chain(recipient, predecessor).collect();
        skipped_blobs.reverse();
        match skipped_blobs.iter().find(|&&blob| {
            !self.is_excused(recipient, blob) && !self.is_history_unreachable(recipient, blob)
        }) {
            None => Ok(skipped_blobs),
            Some(&predecessor) => Err(Violation::MissingPredecessor {
                recipient,
                blob,
                predecessor,
            }),
        }
    }
}
