//! Updates and probes, and the ways in which they fail.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use sorrel_wire::channel::{ChannelHeader, Context, Sealed};
use sorrel_wire::frame::{DownstreamBody, Failure, Tag};
use sorrel_wire::mailbox::{CellState, WriteOperation, WriteRequest, WriteResponse};
use sorrel_wire::{Cell, CellId, MailboxId};

use super::mailboxes::Replication;
use super::{ModelRelay, PendingWrite, RelayAction, RelayTask, Update, UpdateFault};
use crate::engine::time::MINUTE;
use crate::simulate::network::ConnectionId;
use crate::simulate::oracle::RosterView;

impl ModelRelay {
    pub(super) fn accept_write(
        &mut self,
        now: Duration,
        (connection_id, tag): (ConnectionId, Tag),
        header: ChannelHeader,
        sealed: Sealed,
        sender_roster: Rc<RosterView>,
    ) {
        let channel = self.open_channel(header);
        let request_nonce = sealed.nonce;
        let request: WriteRequest = channel
            .open(Context::Write, sealed)
            .expect("a device sent a write request that does not open");
        assert!(request.operation.is_within_limits(), "oversize batch");
        if let WriteOperation::Update { append, .. } = &request.operation {
            append.iter().for_each(|cell| self.check_nonce(cell));
        }
        let write = PendingWrite {
            connection_id,
            tag,
            channel,
            request_nonce,
            request,
            sender_roster,
        };
        if self.rng.random_bool(self.faults.lost_request) {
            return;
        }
        if self.faults.max_request_delay.is_zero() {
            self.execute_write(now, write);
        } else {
            self.defer_task(self.faults.max_request_delay, RelayTask::Write(write));
        }
    }

    /// A cell starts with its nonce. Only a retransmission of the same ciphertext may repeat one.
    fn check_nonce(&mut self, cell: &Cell) {
        let body = cell.body.as_ref();
        let (nonce, tag) = (body.first_chunk().zip(body.last_chunk())).expect("a cell has 1 KiB");
        let first_tag = self.cell_tags.entry(*nonce).or_insert(*tag);
        assert_eq!(first_tag, tag, "a device reused a nonce");
    }

    pub(super) fn execute_write(&mut self, now: Duration, write: PendingWrite) {
        let mailbox_id = write.request.write_key.derive_mailbox_id();
        if self
            .blocked_routes
            .contains(&(write.connection_id, mailbox_id))
        {
            return;
        }
        let outcome = match write.request.operation {
            WriteOperation::Seal
            | WriteOperation::AddToken(_)
            | WriteOperation::ClaimSlot(_)
            | WriteOperation::ReadSlot => Some(Err(Failure::Malformed)),
            WriteOperation::Probe { cell_ids } => {
                self.probed_cell_count += cell_ids.len() as u64;
                let get_state = |cell_id: &CellId| self.mailboxes.get_state(mailbox_id, *cell_id);
                let states = cell_ids.iter().map(get_state).collect();
                let removed_ids = (cell_ids.into_iter())
                    .filter(|cell_id| get_state(cell_id) == CellState::Removed);
                let action = RelayAction::ReportedRemoved(mailbox_id, removed_ids.collect());
                self.actions.push_back(action);
                Some(Ok(WriteResponse::Probed(states)))
            }
            WriteOperation::Update { append, release } => {
                let released_ids = release.iter().map(|key| key.derive_cell_id(&mailbox_id));
                let update = Update {
                    mailbox_id,
                    append,
                    released_ids: released_ids.collect(),
                    sender_roster: write.sender_roster,
                };
                self.execute_update(now, write.connection_id, update)
            }
        };
        let body = match outcome {
            None => return,
            Some(Err(failure)) => DownstreamBody::Failure(failure),
            Some(Ok(response)) => {
                let request_nonce = write.request_nonce;
                let context = Context::Response { request_nonce };
                DownstreamBody::Response(write.channel.seal(context, &response, &mut self.rng))
            }
        };
        self.transmit((write.connection_id, write.tag), body);
    }

    /// Returns the answer, or `None` if the device gets none.
    fn execute_update(
        &mut self,
        now: Duration,
        connection_id: ConnectionId,
        update: Update,
    ) -> Option<Result<WriteResponse, Failure>> {
        let mailbox_id = update.mailbox_id;
        let scripted_fault = (self.scripted_faults.get_mut(&mailbox_id))
            .filter(|_| !update.append.is_empty())
            .and_then(VecDeque::pop_front);
        if let Some(fault) = scripted_fault {
            return self.inject_fault(now, connection_id, update, fault);
        }

        let admission =
            (self.mailboxes).check_limits(mailbox_id, &update.append, &update.released_ids);
        if self.rng.random_bool(self.faults.minority_write) {
            self.store_cells(mailbox_id, &update.append, Replication::Minority);
            // A refused update never spreads: the other replicas are at their limit.
            let task = match admission.is_ok() && self.rng.random() {
                true => RelayTask::Apply(update),
                false => RelayTask::LoseMinorityCells(update),
            };
            self.defer_task(5 * MINUTE, task);
            return Some(admission.map_or_else(
                |reason| Ok(WriteResponse::Refused(reason)),
                |()| Err(Failure::Unavailable),
            ));
        }
        if let Err(reason) = admission {
            return Some(Ok(WriteResponse::Refused(reason)));
        }
        if self.rng.random_bool(self.faults.duplicate_request) {
            let max_delay = 2 * self.mailboxes.limits.tombstone_lifetime;
            self.defer_task(max_delay, RelayTask::Apply(update.clone()));
        }
        self.apply_update(now, update);
        if self.rng.random_bool(self.faults.lost_confirmation) {
            return self
                .rng
                .random_bool(0.5)
                .then_some(Err(Failure::Unavailable));
        }
        let is_under_pressure = self.mailboxes.is_under_pressure(mailbox_id);
        Some(Ok(WriteResponse::Confirmed { is_under_pressure }))
    }

    fn inject_fault(
        &mut self,
        now: Duration,
        connection_id: ConnectionId,
        update: Update,
        fault: UpdateFault,
    ) -> Option<Result<WriteResponse, Failure>> {
        match fault {
            UpdateFault::LostRequest => None,
            UpdateFault::LostConfirmation => {
                self.apply_update(now, update);
                self.actions.push_back(RelayAction::Reset(connection_id));
                None
            }
            UpdateFault::MinorityWrite(lifetime) => {
                self.store_cells(update.mailbox_id, &update.append, Replication::Minority);
                let task = RelayTask::LoseMinorityCells(update);
                self.actions
                    .push_back(RelayAction::Schedule(lifetime, task));
                Some(Err(Failure::Unavailable))
            }
        }
    }

    pub(super) fn apply_update(&mut self, now: Duration, mut update: Update) {
        let mailbox_id = update.mailbox_id;
        update.released_ids.retain(|&cell_id| {
            let is_effective =
                self.remove_cell(now, mailbox_id, cell_id) || self.has_tombstones_for_absent_cells;
            if is_effective {
                self.mailboxes.add_tombstone(now, mailbox_id, cell_id);
            }
            is_effective
        });
        let appended_ids = update.append.iter().map(|cell| cell.id).collect();
        self.actions.extend([
            RelayAction::Released(mailbox_id, update.released_ids, update.sender_roster),
            RelayAction::Appended(mailbox_id, appended_ids),
        ]);
        self.store_cells(mailbox_id, &update.append, Replication::Majority);
    }

    /// Replaces a cell with a tombstone. Returns whether it was stored.
    pub(super) fn remove_cell(
        &mut self,
        now: Duration,
        mailbox_id: MailboxId,
        cell_id: CellId,
    ) -> bool {
        let Some(cell) = self.mailboxes.delete(mailbox_id, cell_id) else {
            return false;
        };
        self.mailboxes.add_tombstone(now, mailbox_id, cell_id);
        if self.rng.random_bool(self.faults.resurrection) {
            let lifetime = self.mailboxes.limits.tombstone_lifetime;
            let task = RelayTask::Apply(Update {
                mailbox_id,
                append: vec![cell],
                released_ids: Vec::new(),
                sender_roster: Rc::default(),
            });
            let delay = lifetime.mul_f64(self.rng.random_range(1.0..2.0));
            self.actions.push_back(RelayAction::Schedule(delay, task));
        }
        true
    }

    fn defer_task(&mut self, max_delay: Duration, task: RelayTask) {
        let delay = max_delay.mul_f64(self.rng.random());
        self.actions.push_back(RelayAction::Schedule(delay, task));
    }
}
