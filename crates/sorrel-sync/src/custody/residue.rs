//! Finds copies that are in a full mailbox again, although they were released or acked.
//!
//! A relay node that returns after the tombstones have expired can bring them back. No watermark shows
//! that, so a device probes a mailbox that stays under pressure after a refusal for its settled records. It asks the other
//! authors to do the same, since only they have the keys of their copies.

use std::collections::BTreeMap;

use sorrel_wire::mailbox::{
    CellState, MAX_BATCH_IDS, RefusalReason, WriteOperation, WriteResponse,
};

use super::{Copies, PlannerInputs};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::base::timers::Timer;
use crate::delivery::transfers::derive_copy_keys;
use crate::history::BranchId;
use crate::peers::holders::{Seqs, build_seqs};
use crate::transport::context::Context;
use crate::transport::request::Requests;

/// By mailbox owner.
#[derive(Default)]
pub(crate) struct ResidueChecks(BTreeMap<DeviceId, Check>);

struct Check {
    epoch: u64,
    /// Each branch is still to be probed through this record. The newest records go first.
    branches: Vec<(BranchId, u64)>,
    probe: Option<Probe>,
}

struct Probe {
    branch_id: BranchId,
    /// The record of each probed cell.
    seqs: Vec<u64>,
    requests: Requests,
}

impl ResidueChecks {
    /// Returns whether a check is running that is not held up by a refusal.
    pub fn is_busy(&self) -> bool {
        let is_refused = |probe: &Probe| probe.requests.get_refusal().is_some();
        (self.0.values()).any(|check| !check.probe.as_ref().is_some_and(is_refused))
    }

    /// All mailboxes are drained.
    pub fn drive(&mut self, inputs: &mut PlannerInputs, context: &mut Context) -> StorageResult {
        let (group, timing) = (inputs.group, context.timing);
        self.0.retain(|_, check| check.epoch == group.epoch);
        let requester_ids = inputs.shares.take_residue_requests();
        for owner_id in group.iterate_peer_ids() {
            let timer = Timer::ResidueCheck(owner_id);
            let is_refused =
                inputs.outbox.get_stored_refusal(owner_id) == Some(RefusalReason::MailboxQuota);
            // Blobs can pass through the few free cells, so the end of a refusal proves nothing.
            if !is_refused
                && !context
                    .session
                    .is_under_pressure(group.get_address(owner_id))
            {
                context.timers.stop(timer);
            } else if is_refused && !context.timers.is_set(timer) {
                // An ordinary release, or the owner itself, usually makes room first.
                context.timers.start(timer, timing.get_answer_timeout());
            }
            let is_requested =
                requester_ids.iter().any(|&id| id != owner_id) && is_lagging(owner_id, inputs);
            if (context.timers.is_expired(timer) || is_requested) && !self.0.contains_key(&owner_id)
            {
                self.0.insert(owner_id, Check::new(owner_id, inputs));
            }
            if let Some(check) = self.0.get_mut(&owner_id)
                && check.advance(owner_id, inputs, context)?
            {
                self.0.remove(&owner_id);
                if context.timers.is_expired(timer) {
                    context.timers.restart(
                        timer,
                        timing.get_poll_timeout().max(timing.get_answer_timeout()),
                    );
                    request_checks(owner_id, inputs, context);
                }
            }
        }
        Ok(())
    }
}

impl Check {
    fn new(owner_id: DeviceId, inputs: &PlannerInputs) -> Self {
        let branches = inputs.history.iterate_branches().map(|(id, branch)| {
            let watermarks = branch.get_watermarks(owner_id);
            let seq = match inputs.identities.contains_id(id.author) {
                true => watermarks.acknowledged.max(watermarks.released_here),
                false => watermarks
                    .get_settled_seq()
                    .min(inputs.shares.get_secrets_seq(id)),
            };
            (id, seq)
        });
        Self {
            epoch: inputs.group.epoch,
            branches: branches.collect(),
            probe: None,
        }
    }

    /// Returns whether every branch is probed.
    fn advance(
        &mut self,
        owner_id: DeviceId,
        inputs: &mut PlannerInputs,
        context: &mut Context,
    ) -> StorageResult<bool> {
        loop {
            if let Some(probe) = &mut self.probe {
                let Some(responses) = probe.requests.poll(context) else {
                    return Ok(false);
                };
                probe.release_stored_copies(responses, owner_id, inputs);
                self.probe = None;
            }
            let Some((branch_id, through_seq)) = self.branches.pop() else {
                return Ok(true);
            };
            let base_seq = inputs.history.get_stream_of(branch_id).branches[branch_id.index]
                .base
                .seq;
            let after_seq = through_seq
                .saturating_sub(MAX_BATCH_IDS as u64)
                .max(base_seq);
            if base_seq < after_seq {
                self.branches.push((branch_id, after_seq));
            }
            let copies = build_copies(branch_id, after_seq, through_seq);
            self.probe = Some(Probe::new(copies, owner_id, inputs, context)?);
        }
    }
}

impl Probe {
    /// Probes the first cell of each of `copies` whose keys this device has.
    fn new(
        copies: Copies,
        owner_id: DeviceId,
        inputs: &PlannerInputs,
        context: &mut Context,
    ) -> StorageResult<Self> {
        let (branch_id, address) = (copies.branch_id, inputs.group.get_address(owner_id));
        let stream = inputs.history.get_stream_of(branch_id);
        let mut reader = stream.read_branch(branch_id.index, copies.after_seq, copies.through_seq);
        let (mut seqs, mut cell_ids) = (Vec::new(), Vec::new());
        while let Some(record) = reader.read_next(stream, &mut context.database)? {
            for keys in derive_copy_keys(&record, None, inputs.identities, inputs.history) {
                seqs.push(record.id.position.seq);
                cell_ids.push(keys.derive_cell_id(0, address));
            }
        }
        let mut requests = Requests::default();
        for chunk in cell_ids.chunks(MAX_BATCH_IDS) {
            let cell_ids = chunk.to_vec();
            requests.push(address, WriteOperation::Probe { cell_ids });
        }
        Ok(Self {
            branch_id,
            seqs,
            requests,
        })
    }

    /// Releases the stored copies that their owner has acknowledged, or that a second holder keeps. A status
    /// has named the latter before their first release.
    fn release_stored_copies(
        &self,
        responses: Vec<WriteResponse>,
        owner_id: DeviceId,
        inputs: &mut PlannerInputs,
    ) {
        let (id, epoch) = (self.branch_id, inputs.group.epoch);
        let states = responses.into_iter().flat_map(|response| match response {
            WriteResponse::Probed(states) => states,
            _ => Vec::new(),
        });
        let stored =
            (self.seqs.iter().zip(states)).filter(|(_, state)| *state == CellState::Stored);
        let stored = Seqs::from_iter(stored.map(|(&seq, _)| seq - 1..seq));
        let mut releasable = inputs
            .holders
            .list_kept(inputs.history, id, owner_id, |_| true);
        releasable.extend(build_seqs(
            0..inputs.history.get_watermarks(id, owner_id).acknowledged,
        ));
        for range in &stored & &releasable {
            let copies = build_copies(id, range.start, range.end);
            inputs.releases.push_copies(owner_id, epoch..=epoch, copies);
        }
    }
}

fn build_copies(branch_id: BranchId, after_seq: u64, through_seq: u64) -> Copies {
    Copies {
        branch_id,
        after_seq,
        through_seq,
        redeposit: None,
        status_counter: 0,
    }
}

/// Returns whether `owner_id` has not acknowledged some record, as the owner of a full mailbox has not.
fn is_lagging(owner_id: DeviceId, inputs: &PlannerInputs) -> bool {
    let mut branches = inputs.history.iterate_branches();
    branches.any(|(_, branch)| branch.get_watermarks(owner_id).acknowledged < branch.head.seq)
}

/// Asks the other authors that may have had copies in the mailbox of `owner_id` to check it.
fn request_checks(owner_id: DeviceId, inputs: &mut PlannerInputs, context: &mut Context) {
    for author in inputs.group.iterate_peer_ids().filter(|&id| id != owner_id) {
        let id = BranchId::first(author);
        if inputs
            .history
            .get_watermarks(id, owner_id)
            .get_settled_seq()
            > 0
        {
            inputs
                .shares
                .request_residue_check(id, inputs.history, context);
        }
    }
}
