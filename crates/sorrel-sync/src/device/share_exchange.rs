//! How a custodian gets the second share that it needs to release another author's records.

use std::time::Duration;

use super::Device;
use super::holders::Holders;
use crate::database::Table;
use crate::history::{BranchReader, StoredRecord};
use crate::identity::DeviceId;
use crate::message::{MAX_STATUS_SHARES, RecordRange, ShareBatch};
use crate::shares::{Dealer, Share, combine_shares};
use crate::storage::{Storage, StorageError};
use crate::stream::BranchId;
use crate::time::Timers;

impl<S: Storage> Device<S> {
    /// Asks a holder for its shares of the records after `after_seq`, and one more holder each time
    /// that `timeout` passes without an answer.
    pub(super) fn request_shares(
        &mut self,
        id: BranchId,
        after_seq: u64,
        laggard_id: DeviceId,
        holders: &Holders,
        timeout: Duration,
        timers: &Timers,
    ) -> Result<(), StorageError> {
        let requests = self
            .state
            .peers
            .values()
            .filter_map(|peer| peer.custody.share_request);
        let last_requested_at = requests
            .filter(|(range, _)| range.author == id.author)
            .map(|(_, time)| time)
            .max();
        if last_requested_at.is_some_and(|time| !timers.is_due(time + timeout)) {
            return Ok(());
        }
        // A holder that answered the takeover's poll is online, and one that has been a member for
        // long has shares of its own rather than forwarded ones.
        let candidates = holders
            .iterate_others(laggard_id)
            .filter(|&(holder_id, held_seq)| {
                held_seq > after_seq && self.state.peers[&holder_id].custody.share_request.is_none()
            });
        let rank = |&(holder_id, _): &(DeviceId, u64)| {
            (
                self.is_polled(holder_id),
                self.state.roster.get_seniority(holder_id),
            )
        };
        if let Some((holder_id, held_seq)) = candidates.min_by_key(rank) {
            let last_seq = held_seq.min(after_seq + MAX_STATUS_SHARES as u64);
            let last = self.state.streams[&id.author]
                .read_record(&mut self.database, id.index, last_seq)?
                .id
                .position;
            let range = RecordRange {
                author: id.author,
                after_seq,
                last,
            };
            self.state.get_peer_mut(holder_id).custody.share_request = Some((range, timers.now));
            self.schedule_status(holder_id, Duration::ZERO);
            timers.wake_at(timers.now + timeout);
        }
        Ok(())
    }

    /// Returns this device's shares of `range`, if it holds all those records.
    pub(super) fn collect_shares(
        &mut self,
        range: RecordRange,
    ) -> Result<Option<ShareBatch>, StorageError> {
        let Some(records) = self.read_shared_range(range)? else {
            return Ok(None);
        };
        let own_id = self.identity.device_id;
        let shares = records
            .iter()
            .filter_map(|record| {
                Some((record.id.position.seq, self.get_share_for(record, own_id)?))
            })
            .collect();
        Ok(Some(ShareBatch { range, shares }))
    }

    /// Returns the share that this device passes on with `record`. An author gives `holder` its own.
    pub(super) fn get_share_for(&self, record: &StoredRecord, holder: DeviceId) -> Option<Share> {
        match record.id.author == self.identity.device_id {
            true => Some(Dealer::new(&self.identity, record.id.position.hash).derive_share(holder)),
            false => record.share.clone(),
        }
    }

    /// Combines the shares that `sender` was asked for with this device's own.
    pub(super) fn combine_received_shares(
        &mut self,
        sender: DeviceId,
        batch: &ShareBatch,
    ) -> Result<(), StorageError> {
        let range = batch.range;
        if self.state.peers[&sender]
            .custody
            .share_request
            .is_none_or(|(requested, _)| requested != range)
        {
            return Ok(());
        }
        let records = self.read_shared_range(range)?.unwrap_or_default();
        let branch_index = records.last().map(|record| record.branch_index);
        for mut record in records {
            let shares = record
                .share
                .as_ref()
                .zip(batch.shares.get(&record.id.position.seq));
            if let Some(secret) = shares.and_then(|(own, other)| combine_shares(own, other)) {
                record.secret = Some(secret);
                self.database.put(record.get_key(Table::Record), &record)?;
            }
        }
        let stream = self.state.get_stream_mut(range.author);
        for (index, owner) in
            (0..stream.branches.len()).flat_map(|index| Some(index).zip(branch_index))
        {
            let shared_seq = stream
                .count_shared_records(index, owner)
                .min(range.last.seq);
            let branch = &mut stream.branches[index];
            branch.secrets_seq = branch.secrets_seq.max(shared_seq);
        }
        for peer in self.state.peers.values_mut() {
            if peer
                .custody
                .share_request
                .is_some_and(|(requested, _)| requested.author == range.author)
            {
                peer.custody.share_request = None;
            }
        }
        self.schedule_urgent_review();
        Ok(())
    }

    fn read_shared_range(
        &mut self,
        range: RecordRange,
    ) -> Result<Option<Vec<StoredRecord>>, StorageError> {
        let is_within_limit =
            range.last.seq.saturating_sub(range.after_seq) <= MAX_STATUS_SHARES as u64;
        let Some(stream) = self
            .state
            .streams
            .get(&range.author)
            .filter(|_| is_within_limit)
        else {
            return Ok(None);
        };
        let Some(index) = stream.find_branch(&mut self.database, range.last)? else {
            return Ok(None);
        };
        let mut reader = BranchReader::new(range.author, index, range.after_seq, range.last.seq);
        std::iter::from_fn(|| reader.read_next(stream, &mut self.database).transpose())
            .collect::<Result<_, _>>()
            .map(Some)
    }
}
