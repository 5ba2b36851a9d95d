//! Deletes the blobs that neither the app nor any member needs.

use super::Device;
use crate::database::{Key, Table};
use crate::error::DeviceError;
use crate::history::{BranchReader, StoredRecord};
use crate::inbox::Cursor;
use crate::storage::{Storage, StorageError};
use crate::stream::BranchId;

impl<S: Storage> Device<S> {
    /// Deletes the inbox entries up to `through`, and the blobs that are out of the inbox and that
    /// every member has acknowledged, own ones included. Returns the number of blobs deleted.
    ///
    /// A blob that a member lacks is kept for repair, and a later call deletes it. Devices that are
    /// added by this one do not get pruned blobs. The only member of a group keeps its own blobs.
    pub fn prune(&mut self, through: Option<Cursor>) -> Result<u64, DeviceError> {
        self.transact(|device| {
            let through = device.validate_cursor(through)?;
            let streams = &mut device.state.streams;
            device
                .state
                .core
                .inbox
                .prune(&mut device.database, through, |database, id| {
                    // An entry that follows skipped history is an orphan, and on no branch.
                    let record: Option<StoredRecord> =
                        database.get(Key::new(Table::Record).with_record(id))?;
                    if let Some((record, stream)) = record.zip(streams.get_mut(&id.author)) {
                        stream.branches[record.branch_index].consumed_seq = id.position.seq;
                    }
                    Ok(())
                })?;
            let branch_ids = device.state.list_branch_ids();
            Ok(branch_ids
                .into_iter()
                .map(|id| device.prune_branch(id))
                .sum::<Result<_, _>>()?)
        })
    }

    /// A pruned record keeps its header, so that positions stay resolvable and chains verifiable.
    fn prune_branch(&mut self, id: BranchId) -> Result<u64, StorageError> {
        let (own_id, stream) = (self.identity.device_id, &self.state.streams[&id.author]);
        let branch = &stream.branches[id.index];
        let mut member_ids = self
            .state
            .roster
            .iterate_members()
            .filter(|&member_id| member_id != own_id)
            .peekable();
        // A group of one may be a restored backup, whose later members still need its blobs.
        if id.author == own_id && member_ids.peek().is_none() {
            return Ok(0);
        }
        let acknowledged_seq = branch.find_least_mark(member_ids, |marks| marks.acknowledged);
        #[cfg(feature = "simulation")]
        let acknowledged_seq = self
            .simulation
            .distort_prunable_seq(acknowledged_seq, branch.head.seq);
        let through_seq = if id.author == own_id || self.state.core.inbox.count_stored() == 0 {
            acknowledged_seq
        } else {
            acknowledged_seq.min(branch.consumed_seq)
        };
        if through_seq <= branch.pruned_seq {
            return Ok(0);
        }
        let mut reader = BranchReader::new(id.author, id.index, branch.pruned_seq, through_seq);
        let mut pruned_count = 0;
        while let Some(mut record) = reader.read_next(stream, &mut self.database)? {
            pruned_count += u64::from(record.has_payload());
            (record.payload_salt, record.share, record.secret) = (None, None, None);
            self.database.delete(record.get_key(Table::Payload))?;
            self.database.put(record.get_key(Table::Record), &record)?;
        }
        self.state.get_branch_mut(id).pruned_seq = through_seq;
        Ok(pruned_count)
    }
}
