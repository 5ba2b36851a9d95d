//! Checks of the `sent`, `delivered` and `synced` reports.

use std::time::Duration;

use sorrel_sync::{BlobState, DeviceId};
use sorrel_wire::CELL_BYTES;
use sorrel_wire::aead::{NONCE_BYTES, TAG_BYTES};
use sorrel_wire::signature::Signature;

use super::{BlobId, DeviceHandle, Oracle, Violation};

impl Oracle {
    /// Checks the report that the blobs of `author` up to `seq` have reached `state`.
    pub fn check_report(
        &mut self,
        author: DeviceHandle,
        seq: u64,
        state: BlobState,
    ) -> Result<(), Violation> {
        if state >= BlobState::Sent {
            let sent_through = &mut self.installations[author.0].app.sent_through;
            let previous_seq = std::mem::replace(sent_through, seq.max(*sent_through));
            for blob in self.list_own_blobs(author, previous_seq, seq) {
                self.check_sent(blob)?;
            }
        }
        if state == BlobState::Delivered {
            let delivered_through = &mut self.installations[author.0].app.delivered_through;
            let previous_seq = std::mem::replace(delivered_through, seq.max(*delivered_through));
            for blob in self.list_own_blobs(author, previous_seq, seq) {
                self.check_delivered(blob)?;
            }
        }
        Ok(())
    }

    /// A blob that was sent before `connected_at` is in the mailbox, or a status or its author's
    /// removal names it. So a device that has drained its mailbox has the blob or knows of the gap.
    pub fn check_synced(
        &mut self,
        device: DeviceHandle,
        connected_at: Duration,
    ) -> Result<(), Violation> {
        let device_id = self.get_device_id(device);
        self.installations[device.0].app.has_synced = true;
        // Until a copy has recovered, it may lack the key or the mailbox that a peer uses, and
        // another installation may have acked the cells.
        if self.installations[device.0].is_recovering || self.has_removal(device_id) {
            return Ok(());
        }
        for author in self.iterate_installations() {
            let authored_blobs = &self.installations[author.0].authored_blobs;
            let sent_count = authored_blobs.partition_point(|blob| {
                let sent_at = self.blobs[blob.0].sent_at;
                sent_at.is_some_and(|sent_at| sent_at < connected_at)
            });
            let app = self.get_app(device);
            let missing_blob = (authored_blobs[..sent_count].iter().rev().copied())
                .take_while(|blob| {
                    blob.0 >= self.first_intact_blob
                        && !app.seen_blobs.contains(blob)
                        && !app.unowed_blobs.contains(blob)
                })
                .filter(|blob| self.blobs[blob.0].roster.is_member(device_id))
                .last();
            let author_id = self.get_device_id(author);
            // Lost cells may have included the author's introduction.
            if let Some(blob) = missing_blob
                && author_id != device_id
                && self.blobs[blob.0].stream_seq <= self.count_kept_blobs(author, &[device])
                && (!self.has_recent_cell_loss || self.list_roster(device).contains(&author_id))
                && !self.has_lost_every_holder(device, blob)
            {
                return Err(Violation::PrematureSynced { device, blob });
            }
        }
        Ok(())
    }

    fn list_own_blobs(&self, author: DeviceHandle, after_seq: u64, last_seq: u64) -> Vec<BlobId> {
        let blobs = self.get_app(author).outbox.range(after_seq + 1..);
        let blobs = blobs.take_while(|(seq, _)| **seq <= last_seq);
        blobs.map(|(_, blob)| *blob).collect()
    }

    /// Returns the recipients of `blob` that nobody has removed, and whose add record cannot be void.
    fn list_remaining_recipients(&self, blob: BlobId) -> Vec<DeviceId> {
        let blob = &self.blobs[blob.0];
        (self.identities.keys().copied())
            .filter(|&id| blob.roster.is_member(id) && id != self.get_device_id(blob.author))
            .filter(|&id| self.is_certain_member(id))
            .collect()
    }

    fn check_sent(&mut self, blob_id: BlobId) -> Result<(), Violation> {
        let blob = &mut self.blobs[blob_id.0];
        blob.sent_at.get_or_insert(self.now);
        let (author, stream_seq, record_id) = (blob.author, blob.stream_seq, blob.record_id);
        // A lower bound for any encoding of a signed record in authenticated cells.
        let required_cells = (blob.blob_bytes + size_of::<Signature>())
            .div_ceil(CELL_BYTES - NONCE_BYTES - TAG_BYTES);
        let has_removal = self.has_removal(self.get_device_id(author));
        let author = &mut self.installations[author.0];
        author.sent_count = stream_seq.max(author.sent_count);
        if !has_removal {
            author.sent_count_before_removal = author.sent_count;
        }
        for device_id in self.list_remaining_recipients(blob_id) {
            let replicated_cells = self.replicated_cells.get(&(device_id, record_id));
            let replicated_cells = replicated_cells.copied().unwrap_or(0);
            if replicated_cells < required_cells && !self.is_served(device_id, blob_id) {
                return Err(Violation::PrematureSent {
                    recipient: self.get_handle(device_id),
                    blob: blob_id,
                    replicated_cells,
                    required_cells,
                });
            }
        }
        Ok(())
    }

    fn check_delivered(&mut self, blob: BlobId) -> Result<(), Violation> {
        self.blobs[blob.0].delivered_at.get_or_insert(self.now);
        for device_id in self.list_remaining_recipients(blob) {
            if !self.is_served(device_id, blob) {
                let recipient = self.get_handle(device_id);
                return Err(Violation::PrematureDelivered { recipient, blob });
            }
        }
        Ok(())
    }
}
