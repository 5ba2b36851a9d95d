//! A replica's answer to a coordinator.

use sorrel_store::{ShardId, StoreError, Update};
use sorrel_wire::frame::NodeId;
use sorrel_wire::mailbox::RefusalReason;
use sorrel_wire::{Cell, CellId, MailboxId};

use super::context::Context;
use super::space;
use super::subscriptions::Subscriptions;
use crate::map::Epoch;
use crate::message::{MailboxWrite, Operation, PeerMessage, RequestId, Vote};

/// Applies `write` and sends the vote to `coordinator_id`.
pub fn handle_write(
    context: &mut Context,
    subscriptions: &mut Subscriptions,
    coordinator_id: NodeId,
    request_id: RequestId,
    epoch: Epoch,
    write: &MailboxWrite,
) -> Result<(), StoreError> {
    let vote = compute_vote(context, subscriptions, epoch, write)?;
    let is_promise = matches!(vote, Vote::Stored { .. } | Vote::Probed(_));
    let message = PeerMessage::Vote {
        request_id,
        epoch,
        vote,
    };
    if is_promise {
        // A duplicate or a probe may refer to a write that is not durable yet, so they wait too.
        let position = context.store.get_applied_position();
        context.send_when_durable(position, coordinator_id, message);
    } else {
        context.send_message(coordinator_id, message);
    }
    Ok(())
}

/// Applies an ack that another replica has received.
pub fn handle_remove(
    context: &mut Context,
    subscriptions: &mut Subscriptions,
    mailbox_id: MailboxId,
    cell_ids: &[CellId],
) -> Result<(), StoreError> {
    let entry = context.map.get_shard(context.get_shard(&mailbox_id));
    if !entry.is_holder(context.get_node_id()) {
        return Ok(());
    }
    match subscriptions.apply_update(context, Update::from_removals(mailbox_id, cell_ids)) {
        // Anti-entropy delivers the tombstones later. If no replica stores them, the mailbox's next
        // subscription receives the cells and acks them again.
        Ok(_) | Err(StoreError::Busy | StoreError::DiskFull) => Ok(()),
        Err(error) => Err(error),
    }
}

fn compute_vote(
    context: &mut Context,
    subscriptions: &mut Subscriptions,
    epoch: Epoch,
    write: &MailboxWrite,
) -> Result<Vote, StoreError> {
    let mailbox_id = write.mailbox_id;
    let shard = context.get_shard(&mailbox_id);
    let entry = context.map.get_shard(shard);
    let is_writable = context.is_voter(shard) || entry.joining.contains(&context.get_node_id());
    // The fence: once a joining replica may have read from this one, older epochs store nothing.
    if entry.epoch != epoch || !is_writable || !write.is_within_limits() {
        return Ok(Vote::Abstained);
    }
    if context.is_deferred_queue_full() {
        return Ok(Vote::Busy);
    }
    let vote = match &write.operation {
        Operation::Update { append, remove } => {
            apply_update(context, subscriptions, shard, mailbox_id, append, remove)?
        }
        Operation::Probe(cell_ids) => {
            let states = cell_ids.iter();
            let states = states.map(|cell_id| context.store.get_state(&mailbox_id, cell_id));
            Vote::Probed(states.collect::<Result<_, _>>()?)
        }
    };
    // A joining replica stores writes so that it can catch up, but does not vote.
    Ok(if context.is_voter(shard) {
        vote
    } else {
        Vote::Abstained
    })
}

fn apply_update(
    context: &mut Context,
    subscriptions: &mut Subscriptions,
    shard: ShardId,
    mailbox_id: MailboxId,
    append: &[Cell],
    remove: &[CellId],
) -> Result<Vote, StoreError> {
    let level = context.get_shard_space_level(shard);
    let quota_cells = context.options.mailbox_quota_cells;
    let update = Update {
        mailbox_id,
        append,
        remove,
        max_cell_count: space::get_mailbox_limit(level, quota_cells),
        record: None,
    };
    match subscriptions.apply_update(context, update) {
        Ok(applied) => Ok(Vote::Stored {
            is_under_pressure: space::is_under_pressure(level, applied.cell_count, quota_cells),
        }),
        Err(StoreError::LimitExceeded { cell_count, .. }) if cell_count > quota_cells => {
            Ok(Vote::Refused(RefusalReason::MailboxQuota))
        }
        Err(StoreError::LimitExceeded { .. } | StoreError::DiskFull) => {
            Ok(Vote::Refused(RefusalReason::RelayFull))
        }
        Err(StoreError::Busy) => Ok(Vote::Busy),
        Err(error) => Err(error),
    }
}
