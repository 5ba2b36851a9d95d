//! Removes cells from peers' mailboxes: released copies, and statuses that are obsolete.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::base::database::{Cached, Database, Direction, Singleton, Table};
use crate::base::identities::Identities;
use crate::base::identity::DeviceId;
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::base::timers::{Timer, Timers};
use crate::delivery::evictions::EvictionLedger;
use crate::delivery::transfers::derive_copy_keys;
use crate::history::{BranchId, DeletionList, History, StoredRecord, Watermarks};
use crate::peers::exchange::{Exchange, ObsoleteStatus};
use crate::peers::holders::{Holders, build_seqs, find_run_end};
use crate::roster::group::Group;
use crate::roster::{Epoch, Roster};
use crate::transport::context::Context;
use crate::transport::outgoing::MessageKeys;
use crate::transport::request::Requests;

/// Cells after which a step takes no further record, and keys after which its requests take no further
/// mailbox. Each step stores its progress.
const STEP_CELLS: usize = 4096;

/// Most mailboxes with a step in flight, which bounds the work of one commit.
const MAX_ACTIVE_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct Releases {
    /// By mailbox owner, in order.
    tasks: Cached<BTreeMap<DeviceId, Vec<Task>>>,
    active: BTreeMap<DeviceId, Step>,
    /// The tasks that this process has finished, by owner.
    finished_counts: BTreeMap<DeviceId, u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Task {
    /// The owner's mailboxes that may have the cells.
    epochs: RangeInclusive<u64>,
    cells: Cells,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Cells {
    Status(MessageKeys),
    Copies(Copies),
    /// Messages of an unread answer to a repair request.
    Answer(Vec<MessageKeys>),
    /// That many leading cells of one original copy, whose upload is unfinished.
    Prefix(Copies, usize),
    /// The original copies of the own records that a deletion lists, from that index of its list.
    Erased(RecordId, u64),
}

/// The copies of the records of one branch with `after_seq < seq <= through_seq`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Copies {
    pub branch_id: BranchId,
    pub after_seq: u64,
    pub through_seq: u64,
    /// The number of their redeposit, or `None` for the original copies.
    pub redeposit: Option<u64>,
    /// The status that tells the owner what it lacks. It must be confirmed first. 0 if no status is needed.
    pub status_counter: u64,
}

struct Step {
    task: Task,
    /// The last record that it releases, or the next index in a deletion.
    last_seq: u64,
    /// Each with the first epoch in which it can have been uploaded.
    messages: Vec<(u64, MessageKeys)>,
    /// The mailboxes that `requests` have not reached.
    epochs: RangeInclusive<u64>,
    key_count: usize,
    requests: Requests,
}

/// What releases read of the other components.
pub(crate) struct ReleaseInputs<'a> {
    pub identities: &'a Identities,
    pub roster: &'a Roster,
    pub group: &'a Group,
    pub holders: &'a Holders<'a>,
    pub exchange: &'a Exchange,
    pub history: &'a mut History,
    pub evictions: &'a mut EvictionLedger,
}

impl Releases {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.tasks
            .transfer_state(database, Singleton::Releases, direction)
    }

    /// Drops the releases from members' mailboxes, whose second holder may be removed now.
    /// `is_member` covers the previous epoch and the new one, which may admit a removed device again.
    pub fn enter_epoch(&mut self, is_member: impl Fn(DeviceId) -> bool) {
        for (_, tasks) in self
            .tasks
            .iter_mut()
            .filter(|(owner_id, _)| is_member(**owner_id))
        {
            tasks.retain(|task| matches!(task.cells, Cells::Status(_) | Cells::Erased(..)));
        }
        self.tasks.retain(|_, tasks| !tasks.is_empty());
    }

    pub fn discard_steps(&mut self) {
        self.active.clear();
    }

    /// Iterates over the owners with a step in flight that is not refused, and the numbers of their tasks.
    pub fn iterate_backlog(&self) -> impl Iterator<Item = (DeviceId, Range<u64>)> {
        let steps = (self.active.iter()).filter(|(_, step)| step.requests.get_refusal().is_none());
        steps.map(|(&owner_id, _)| {
            let start = self.finished_counts.get(&owner_id).copied().unwrap_or(0);
            let task_count = self.tasks.get(&owner_id).map_or(0, Vec::len);
            (owner_id, start..start + task_count as u64)
        })
    }

    #[cfg(test)]
    pub fn count_held_keys(&self) -> usize {
        self.active.values().map(|step| step.key_count).sum()
    }

    pub fn has_copies(&self, owner_id: DeviceId) -> bool {
        let mut tasks = self.tasks.get(&owner_id).into_iter().flatten();
        tasks.any(|task| {
            matches!(
                task.cells,
                Cells::Copies(_) | Cells::Prefix(..) | Cells::Erased(..)
            )
        })
    }

    /// Returns the highest `through_seq` of the unfinished releases of the branch `id` for `owner_id`, or 0.
    pub fn find_pending_seq(&self, owner_id: DeviceId, id: BranchId) -> u64 {
        let tasks = self.tasks.get(&owner_id).into_iter().flatten();
        let seqs = tasks.filter_map(|task| match task.cells {
            Cells::Copies(copies) if copies.branch_id == id => Some(copies.through_seq),
            _ => None,
        });
        seqs.max().unwrap_or(0)
    }

    pub fn has_answer(&self, owner_id: DeviceId) -> bool {
        let mut tasks = self.tasks.get(&owner_id).into_iter().flatten();
        tasks.any(|task| matches!(task.cells, Cells::Answer(_)))
    }

    /// Releases the first `cell_count` cells of the one copy in `copies`.
    pub fn push_prefix(
        &mut self,
        owner_id: DeviceId,
        epoch: u64,
        copies: Copies,
        cell_count: usize,
    ) {
        self.push_task(owner_id, epoch..=epoch, Cells::Prefix(copies, cell_count));
    }

    pub fn push_copies(&mut self, owner_id: DeviceId, epochs: RangeInclusive<u64>, copies: Copies) {
        self.push_task(owner_id, epochs, Cells::Copies(copies));
    }

    pub fn push_erased(
        &mut self,
        owner_id: DeviceId,
        epochs: RangeInclusive<u64>,
        deletion_id: RecordId,
    ) {
        self.push_task(owner_id, epochs, Cells::Erased(deletion_id, 0));
    }

    pub fn push_answer(&mut self, owner_id: DeviceId, epoch: u64, messages: Vec<MessageKeys>) {
        if !messages.is_empty() {
            self.push_task(owner_id, epoch..=epoch, Cells::Answer(messages));
        }
    }

    pub fn push_statuses(&mut self, statuses: Vec<ObsoleteStatus>) {
        for status in statuses {
            let epochs = status.epoch..=status.epoch;
            self.push_task(status.owner_id, epochs, Cells::Status(status.keys));
        }
    }

    pub fn drive(&mut self, mut inputs: ReleaseInputs, context: &mut Context) -> StorageResult {
        for owner_id in Vec::from_iter(self.tasks.keys().copied()) {
            loop {
                if !self.active.contains_key(&owner_id) {
                    let task = self.tasks.get(&owner_id).and_then(|tasks| tasks.first());
                    let Some(task) = task.filter(|task| {
                        self.active.len() < MAX_ACTIVE_COUNT
                            && task.is_ready(owner_id, &inputs, &context.timers)
                    }) else {
                        break;
                    };
                    if !task.has_second_holder(owner_id, &inputs) {
                        self.cancel_task(owner_id, inputs.evictions, context);
                        continue;
                    }
                    let step = task.build_step(owner_id, &inputs, context)?;
                    if let Cells::Copies(copies) | Cells::Prefix(copies, _) = task.cells
                        && copies.redeposit.is_none()
                        && !step.messages.is_empty()
                        && inputs.group.peers.contains_key(&owner_id)
                    {
                        (inputs.evictions).record_request(
                            owner_id,
                            copies.branch_id,
                            step.last_seq,
                        );
                    }
                    self.active.insert(owner_id, step);
                }
                let step = self.active.get_mut(&owner_id).expect("it was inserted");
                if !step.poll(owner_id, inputs.roster, context)? {
                    break;
                }
                self.finish_step(owner_id, &mut inputs, context);
            }
        }
        self.active
            .retain(|owner_id, _| self.tasks.contains_key(owner_id));
        Ok(())
    }

    fn push_task(&mut self, owner_id: DeviceId, epochs: RangeInclusive<u64>, cells: Cells) {
        let tasks = self.tasks.entry(owner_id).or_default();
        tasks.push(Task { epochs, cells });
    }

    /// Drops the first task for `owner_id`. The next plan decides again.
    fn cancel_task(
        &mut self,
        owner_id: DeviceId,
        evictions: &mut EvictionLedger,
        context: &mut Context,
    ) {
        let task = self.tasks.entry(owner_id).or_default().remove(0);
        if let Cells::Prefix(..) = task.cells {
            evictions.cancel_prefix_release(owner_id);
        }
        self.tasks.retain(|_, tasks| !tasks.is_empty());
        context
            .timers
            .start(Timer::CustodyPlan, context.timing.get_plan_delay());
    }

    /// After a crash before this commits, the step is repeated.
    fn finish_step(
        &mut self,
        owner_id: DeviceId,
        inputs: &mut ReleaseInputs,
        context: &mut Context,
    ) {
        let (Some(step), Some(tasks)) =
            (self.active.remove(&owner_id), self.tasks.get_mut(&owner_id))
        else {
            return;
        };
        // Another process may have finished the task.
        if tasks[0].cells != step.task.cells {
            return;
        }
        let task_count = tasks.len();
        match &mut tasks[0].cells {
            Cells::Status(_) | Cells::Answer(_) | Cells::Prefix(..) => drop(tasks.remove(0)),
            Cells::Erased(..) if step.messages.is_empty() => drop(tasks.remove(0)),
            Cells::Erased(_, index) => *index = step.last_seq,
            Cells::Copies(copies) => {
                copies.after_seq = step.last_seq;
                if inputs.group.peers.contains_key(&owner_id) && copies.redeposit.is_none() {
                    inputs.history.raise_watermarks(
                        copies.branch_id,
                        owner_id,
                        Watermarks::from_released_here(step.last_seq),
                    );
                }
                if step.last_seq == copies.through_seq {
                    tasks.remove(0);
                    context
                        .timers
                        .start(Timer::CustodyPlan, Duration::from_millis(1));
                }
            }
        }
        *self.finished_counts.entry(owner_id).or_default() += (task_count - tasks.len()) as u64;
        self.tasks.retain(|_, tasks| !tasks.is_empty());
    }
}

impl Task {
    fn is_ready(&self, owner_id: DeviceId, inputs: &ReleaseInputs, timers: &Timers) -> bool {
        match self.cells {
            Cells::Copies(copies) | Cells::Prefix(copies, _)
                if inputs.group.peers.contains_key(&owner_id) =>
            {
                inputs
                    .exchange
                    .is_confirmed(owner_id, copies.status_counter)
                    && (copies.find_author_to_notify(inputs.group))
                        .is_none_or(|author| inputs.exchange.are_statuses_confirmed(author, timers))
            }
            _ => true,
        }
    }

    /// Returns whether the holder rule still allows the release. A removed device is owed nothing.
    fn has_second_holder(&self, owner_id: DeviceId, inputs: &ReleaseInputs) -> bool {
        match self.cells {
            Cells::Copies(copies) | Cells::Prefix(copies, _)
                if inputs.group.peers.contains_key(&owner_id) =>
            {
                let mut kept =
                    (inputs.holders)
                        .list_kept(inputs.history, copies.branch_id, owner_id, |_| true);
                if copies.redeposit.is_none() {
                    let watermarks = inputs.history.get_watermarks(copies.branch_id, owner_id);
                    kept.extend(build_seqs(0..watermarks.acknowledged));
                }
                copies.through_seq <= find_run_end(&kept, copies.after_seq)
            }
            _ => true,
        }
    }

    fn build_step(
        &self,
        owner_id: DeviceId,
        inputs: &ReleaseInputs,
        context: &mut Context,
    ) -> StorageResult<Step> {
        let (messages, last_seq) = match &self.cells {
            Cells::Status(keys) => (vec![(0, keys.clone())], 0),
            Cells::Answer(messages) => (messages.iter().map(|keys| (0, keys.clone())).collect(), 0),
            Cells::Copies(copies) | Cells::Prefix(copies, _) => {
                copies.list_messages(inputs, &mut context.database)?
            }
            &Cells::Erased(id, index) => {
                list_erased_messages((id, index), owner_id, inputs, &mut context.database)?
            }
        };
        Ok(Step {
            task: self.clone(),
            last_seq,
            messages,
            epochs: self.epochs.clone(),
            key_count: 0,
            requests: Requests::default(),
        })
    }
}

impl Step {
    /// Returns whether the relay has confirmed the releases in every mailbox.
    fn poll(
        &mut self,
        owner_id: DeviceId,
        roster: &Roster,
        context: &mut Context,
    ) -> StorageResult<bool> {
        while self.requests.poll(context).is_some() {
            let key_count = std::mem::take(&mut self.key_count);
            if !matches!(self.task.cells, Cells::Status(_)) {
                context.counters.cells_released += key_count as u64;
            }
            if self.epochs.is_empty() {
                return Ok(true);
            }
            while self.key_count < STEP_CELLS
                && let Some(number) = self.epochs.next()
            {
                let epoch = Epoch::load(number, &mut context.database)?;
                let address = roster.derive_address(&epoch, owner_id);
                let messages = self
                    .messages
                    .iter()
                    .filter(|(first_epoch, _)| *first_epoch <= number);
                let max_cell_count = match self.task.cells {
                    Cells::Prefix(_, cell_count) => cell_count,
                    _ => usize::MAX,
                };
                let keys = Vec::from_iter(messages.flat_map(|(_, keys)| {
                    keys.iterate_release_keys(&address).take(max_cell_count)
                }));
                self.key_count += keys.len();
                self.requests.push_releases(&address, &keys);
            }
        }
        Ok(false)
    }
}

impl Copies {
    /// Returns the author, if it is a peer whose mailbox must have this device's acknowledgment before the
    /// release. As the last holder, it inspects only the copies that another device has acknowledged.
    pub(super) fn find_author_to_notify(&self, group: &Group) -> Option<DeviceId> {
        let author = self.branch_id.author;
        (self.redeposit.is_none() && self.status_counter > 0 && group.peers.contains_key(&author))
            .then_some(author)
    }

    /// Lists the messages of one step, each with the first epoch in which it can have been uploaded.
    /// Returns them and the step's last record.
    fn list_messages(
        &self,
        inputs: &ReleaseInputs,
        database: &mut Database,
    ) -> StorageResult<(Vec<(u64, MessageKeys)>, u64)> {
        let stream = inputs.history.get_stream_of(self.branch_id);
        let (mut messages, mut cell_count) = (Vec::new(), 0);
        let mut reader = stream.read_branch(self.branch_id.index, self.after_seq, self.through_seq);
        while let Some(record) = reader.read_next(stream, database)? {
            for keys in derive_copy_keys(&record, self.redeposit, inputs.identities, inputs.history)
            {
                cell_count += keys.cell_count;
                messages.push((record.get_first_upload_epoch(), keys));
            }
            if cell_count >= STEP_CELLS {
                return Ok((messages, record.id.position.seq));
            }
        }
        Ok((messages, self.through_seq))
    }
}

/// Like [`Copies::list_messages`], for the own records from `index` of a deletion that `owner_id` has not acknowledged.
fn list_erased_messages(
    (deletion_id, mut index): (RecordId, u64),
    owner_id: DeviceId,
    inputs: &ReleaseInputs,
    database: &mut Database,
) -> StorageResult<(Vec<(u64, MessageKeys)>, u64)> {
    let (mut messages, mut cell_count) = (Vec::new(), 0);
    let list = DeletionList::load(deletion_id, database)?;
    for id in list.iterate_ids().skip(index as usize) {
        if cell_count >= STEP_CELLS {
            break;
        }
        index += 1;
        let Some(record) = StoredRecord::load(Table::Record, id, database)? else {
            continue;
        };
        let branch_id = BranchId {
            author: id.author,
            index: record.branch_index,
        };
        let acknowledged_seq = inputs
            .history
            .get_watermarks(branch_id, owner_id)
            .acknowledged;
        if record.is_local() && id.position.seq > acknowledged_seq {
            for keys in derive_copy_keys(&record, None, inputs.identities, inputs.history) {
                cell_count += keys.cell_count;
                messages.push((record.get_first_upload_epoch(), keys));
            }
        }
    }
    Ok((messages, index))
}
