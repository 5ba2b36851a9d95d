//! The records that version 1 has applied without an inbox entry or a loss report.
//!
//! Those are the headers of blobs that the members had pruned, and history that arrived after the inbox
//! had skipped it.

use std::collections::BTreeSet;

use crate::database::Database;
use crate::history::{InboxBounds, StoredContent};
use crate::identity::DeviceId;
use crate::record::RecordId;
use crate::storage::StorageResult;

pub(super) struct Omissions {
    own_id: DeviceId,
    /// The inbox entries that version 1 has ever appended, one per delivered record.
    delivered_count: u64,
    /// The records of other authors that are not in `ranges`.
    record_count: u64,
    /// The author, and the first and the last number, of records whose blobs never arrived.
    ranges: Vec<(DeviceId, u64, u64)>,
}

impl Omissions {
    pub fn new(own_id: DeviceId, inbox: &InboxBounds) -> Self {
        Self {
            own_id,
            delivered_count: inbox.count_appended(),
            record_count: 0,
            ranges: Vec::new(),
        }
    }

    /// Counts an applied record. With `is_header_only`, this device has never had its blob.
    pub fn add_record(&mut self, id: RecordId, is_header_only: bool) {
        let seq = id.position.seq;
        match self.ranges.last_mut() {
            _ if id.author == self.own_id => {}
            _ if !is_header_only => self.record_count += 1,
            Some((author, _, last_seq))
                if *author == id.author && (*last_seq..=*last_seq + 1).contains(&seq) =>
            {
                *last_seq = seq;
            }
            _ => self.ranges.push((id.author, seq, seq)),
        }
    }

    /// Lists the authors of the records whose blobs never arrived.
    pub fn list_authors(&self) -> BTreeSet<DeviceId> {
        self.ranges.iter().map(|&(author, ..)| author).collect()
    }

    /// Once the app has pruned a record, only `delivered_count` shows that some had no inbox entry.
    pub fn report_losses(self, inbox: &mut InboxBounds, database: &mut Database) -> StorageResult {
        for (sender, first_seq, last_seq) in self.ranges {
            let report = StoredContent::Lost {
                sender,
                first_seq,
                last_seq,
            };
            inbox.append(database, report)?;
        }
        if self.record_count > self.delivered_count {
            inbox.append(database, StoredContent::LostHistory)?;
        }
        Ok(())
    }
}
