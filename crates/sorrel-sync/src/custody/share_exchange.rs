//! How a custodian gets a second holder's shares, and with them the secrets that release cells.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::base::database::{Cached, Database, Direction, Singleton, Table};
use crate::base::identity::{DeviceId, Identity};
use crate::base::record::RecordId;
use crate::base::shares::{Dealer, combine_shares};
use crate::base::storage::StorageResult;
use crate::base::time::Instant;
use crate::base::timers::Timer;
use crate::base::timing::URGENT_PLAN_DELAY;
use crate::history::{BranchId, History};
use crate::message::{MAX_STATUS_SHARES, RecordRange, ShareBatch, ShareRequest};
use crate::transport::context::Context;

#[derive(Default)]
pub(crate) struct ShareExchange {
    stored: Cached<StoredShares>,
    failures: Cached<BTreeMap<BranchId, ShareFailure>>,
    /// The peers that have asked for a residue check since the last one.
    residue_requester_ids: BTreeSet<DeviceId>,
}

/// The holders whose answers have left records through `last_seq` without a secret. A forwarded share
/// equals that of its forwarder, so another holder may still have a second one.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ShareFailure {
    last_seq: u64,
    holder_ids: BTreeSet<DeviceId>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredShares {
    /// What this device has asked each peer for, and when.
    requests: BTreeMap<DeviceId, (ShareRequest, Instant)>,
    /// What each peer has asked for.
    peer_requests: BTreeMap<DeviceId, RecordRange>,
    /// The records through here have their secret, if two different shares were to be had.
    secrets_seqs: BTreeMap<BranchId, u64>,
}

impl ShareExchange {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.failures
            .transfer_state(database, Singleton::ShareFailures, direction)?;
        self.stored
            .transfer_state(database, Singleton::Shares, direction)
    }

    pub fn enter_epoch(&mut self) {
        self.stored.requests.clear();
        self.stored.peer_requests.clear();
    }

    pub fn get_secrets_seq(&self, id: BranchId) -> u64 {
        self.stored.secrets_seqs.get(&id).copied().unwrap_or(0)
    }

    pub fn has_failed(&self, id: BranchId, holder_id: DeviceId) -> bool {
        let failure = self.failures.get(&id);
        failure.is_some_and(|failure| failure.holder_ids.contains(&holder_id))
    }

    /// Continues after the records of the branch `id` for which no holder has had a second share. Returns
    /// whether there were any.
    pub fn skip_failed_range(&mut self, id: BranchId) -> bool {
        let last_seq = self.failures.get(&id).map(|failure| failure.last_seq);
        last_seq
            .inspect(|&seq| self.finish_range(id, seq))
            .is_some()
    }

    /// Returns the open request to `peer_id`, and when it was made.
    pub fn get_request(&self, peer_id: DeviceId) -> Option<(ShareRequest, Instant)> {
        self.stored.requests.get(&peer_id).copied()
    }

    /// Asks `peer_id` for its shares of the branch `id` above `after_seq`.
    pub fn request_shares(
        &mut self,
        peer_id: DeviceId,
        id: BranchId,
        after_seq: u64,
        history: &History,
        context: &mut Context,
    ) -> StorageResult {
        let held_seq = history.get_watermarks(id, peer_id).acknowledged;
        let last_seq = held_seq.min(after_seq + MAX_STATUS_SHARES as u64);
        let last = history
            .get_stream_of(id)
            .read_id(id.index, last_seq, &mut context.database)?;
        let range = RecordRange {
            author: id.author,
            after_seq,
            last: last.position,
        };
        self.stored.requests.insert(
            peer_id,
            (ShareRequest::Shares(range), context.timers.get_now()),
        );
        context.timers.start(Timer::Status(peer_id), Duration::ZERO);
        Ok(())
    }

    /// Asks the author of the branch `id` to check full mailboxes for its settled copies.
    pub fn request_residue_check(
        &mut self,
        id: BranchId,
        history: &History,
        context: &mut Context,
    ) {
        let (author, position) = (id.author, history.get_stream_of(id).branches[id.index].head);
        if self.get_request(author).is_none() {
            let request = ShareRequest::ResidueCheck(RecordId { author, position });
            self.stored
                .requests
                .insert(author, (request, context.timers.get_now()));
            context.timers.start(Timer::Status(author), Duration::ZERO);
        }
    }

    pub fn take_residue_requests(&mut self) -> BTreeSet<DeviceId> {
        std::mem::take(&mut self.residue_requester_ids)
    }

    pub fn withdraw_requests(&mut self, author: DeviceId) {
        self.stored
            .requests
            .retain(|_, (request, _)| RecordRange::from(*request).author != author);
    }

    /// Takes the request in the newest status of `peer_id`.
    pub fn apply_request(
        &mut self,
        peer_id: DeviceId,
        request: Option<ShareRequest>,
        context: &mut Context,
    ) {
        if let Some(request) = request {
            if let ShareRequest::ResidueCheck(_) = request {
                self.residue_requester_ids.insert(peer_id);
            }
            self.stored.peer_requests.insert(peer_id, request.into());
            context.timers.start(Timer::Status(peer_id), Duration::ZERO);
        } else if self.stored.peer_requests.contains_key(&peer_id) {
            self.stored.peer_requests.remove(&peer_id);
        }
    }

    /// Returns the shares that `peer_id` has asked for, of the records whose blob this device has.
    pub fn build_batch(
        &self,
        peer_id: DeviceId,
        identity: &Identity,
        history: &History,
        database: &mut Database,
    ) -> StorageResult<Option<ShareBatch>> {
        let Some(&range) = self.stored.peer_requests.get(&peer_id) else {
            return Ok(None);
        };
        let mut shares = BTreeMap::new();
        if let Some(id) = history.locate_record(range.get_last_id(), database)? {
            let stream = history.get_stream_of(id);
            let after_seq = range
                .after_seq
                .max(range.last.seq.saturating_sub(MAX_STATUS_SHARES as u64));
            let mut reader = stream.read_branch(id.index, after_seq, range.last.seq);
            while let Some(record) = reader.read_next(stream, database)? {
                let is_own = record.id.author == identity.device_id
                    && (record.has_payload() || record.is_erased());
                let own_share = || {
                    Dealer::new(identity, record.id.position.hash).derive_share(identity.device_id)
                };
                let share = is_own.then(own_share).or(record.share);
                shares.extend(share.map(|share| (record.id.position.seq, share)));
            }
        }
        Ok(Some(ShareBatch { range, shares }))
    }

    /// Combines the answer of `peer_id` with this device's shares.
    pub fn apply_batch(
        &mut self,
        peer_id: DeviceId,
        batch: &ShareBatch,
        history: &History,
        context: &mut Context,
    ) -> StorageResult {
        let (range, database) = (batch.range, &mut context.database);
        if self
            .get_request(peer_id)
            .is_none_or(|(requested, _)| range != requested.into())
        {
            return Ok(());
        }
        self.stored.requests.remove(&peer_id);
        context.timers.start(Timer::CustodyPlan, URGENT_PLAN_DELAY);
        let id = history.locate_record(range.get_last_id(), database)?;
        let Some(id) = id.filter(|_| range.after_seq < range.last.seq) else {
            return Ok(());
        };
        let stream = history.get_stream_of(id);
        let mut reader = stream.read_branch(id.index, range.after_seq, range.last.seq);
        let mut is_complete = true;
        while let Some(mut record) = reader.read_next(stream, database)? {
            let shares = record
                .share
                .as_ref()
                .zip(batch.shares.get(&record.id.position.seq));
            if let Some(secret) = shares.and_then(|(own, other)| combine_shares(own, other)) {
                record.secret = Some(secret);
                record.save(Table::Record, database)?;
            }
            is_complete &= record.secret.is_some() || record.share.is_none();
        }
        if is_complete {
            self.finish_range(id, range.last.seq);
        } else {
            let failure = self.failures.entry(id).or_default();
            failure.last_seq = range.last.seq.max(failure.last_seq);
            failure.holder_ids.insert(peer_id);
        }
        Ok(())
    }

    fn finish_range(&mut self, id: BranchId, last_seq: u64) {
        self.failures.remove(&id);
        let secrets_seq = self.stored.secrets_seqs.entry(id).or_default();
        *secrets_seq = last_seq.max(*secrets_seq);
    }
}
