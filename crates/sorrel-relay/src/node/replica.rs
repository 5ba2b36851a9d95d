//! A replica's answer to a coordinator.

use sorrel_store::{EntryState, MailboxRange, Record, SpaceClass, StoreError, Update};
use sorrel_wire::frame::NodeId;
use sorrel_wire::mailbox::RefusalReason;
use sorrel_wire::{CellId, MailboxId};

use super::acceptor::Acceptor;
use super::context::{Context, space};
use super::record::RecordState;
use super::subscriptions::Subscriptions;
use crate::map::Epoch;
use crate::message::{MailboxWrite, Operation, PartnerSet, PeerMessage, Removal, RequestId, Vote};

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
    context.counters.busy_votes += u64::from(matches!(vote, Vote::Busy));
    let is_promise = !vote.is_transient() && !matches!(vote, Vote::Refused(_));
    let message = PeerMessage::Vote {
        request_id,
        epoch,
        vote,
        partners: match is_promise {
            true => (context.partners).get_partner_set(context.get_shard(&write.mailbox_id)),
            false => PartnerSet::ALL,
        },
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
    removal: &Removal,
) -> Result<(), StoreError> {
    let mailbox_id = removal.mailbox_id;
    let shard = context.get_shard(&mailbox_id);
    // An empty shard that has not caught up stays empty, so that it can be imported.
    if !context
        .map
        .get_shard(shard)
        .is_holder(context.get_node_id())
        || context.corrupt_cells.isolated_shards.contains(&shard)
        || (!context.is_voter(shard) && context.summarize_shard(shard).cell_count == 0)
    {
        return Ok(());
    }
    let previous = context.load_record(&mailbox_id)?;
    // An ack is free and a record is permanent, so only a cell that was paid for admits a new one.
    if removal.cell_ids.is_empty() && previous == RecordState::default() {
        return Ok(());
    }
    let Some(record) = previous.apply_token_update(&removal.token_update) else {
        return Ok(());
    };
    match subscriptions.replace_record(context, mailbox_id, &previous, &record, &removal.cell_ids) {
        // Anti-entropy delivers the tombstones later. If no replica stores them, the mailbox's next
        // subscription receives the cells and acks them again.
        Err(StoreError::Busy | StoreError::DiskFull) => {
            context.counters.dropped_acks += 1;
            Ok(())
        }
        result => result,
    }
}

fn compute_vote(
    context: &mut Context,
    subscriptions: &mut Subscriptions,
    epoch: Epoch,
    write: &MailboxWrite,
) -> Result<Vote, StoreError> {
    let shard = context.get_shard(&write.mailbox_id);
    let entry = context.map.get_shard(shard);
    let is_writable = context.is_voter(shard) || entry.joining.contains(&context.get_node_id());
    // The fence: once a joining replica may have read from this one, older epochs store nothing.
    if entry.epoch != epoch || !write.is_within_limits() {
        return Ok(Vote::Abstained);
    }
    if !is_writable {
        return Ok(Vote::Waiting);
    }
    let range = MailboxRange::from_mailbox(write.mailbox_id);
    if context.corrupt_cells.isolated_shards.contains(&shard)
        || context.corrupt_cells.overlaps_lost_range(range)
    {
        return Ok(Vote::Abstained);
    }
    if context.is_deferred_queue_full() {
        return Ok(Vote::Busy);
    }
    let vote = match apply_write(context, subscriptions, write) {
        // The store's reserve covers records, unless the disk is behind with its merges.
        Err(StoreError::Busy | StoreError::DiskFull) => Vote::Busy,
        result => result?,
    };
    // After its import, a joining replica stores writes so that it can catch up, but does not vote.
    Ok(if context.is_voter(shard) {
        vote
    } else {
        Vote::Abstained
    })
}

fn apply_write(
    context: &mut Context,
    subscriptions: &mut Subscriptions,
    write: &MailboxWrite,
) -> Result<Vote, StoreError> {
    let mailbox_id = write.mailbox_id;
    // Repair copies unconfirmed cells to sealed replicas, so duplicates and probes must not count.
    let needs_unsealed = matches!(
        write.operation,
        Operation::Probe(_) | Operation::AddToken(_) | Operation::MarkedAppend { .. }
    ) || !write.operation.get_changes().0.is_empty();
    if needs_unsealed && context.store.is_sealed(&mailbox_id)? {
        return Ok(Vote::Sealed);
    }
    match &write.operation {
        Operation::Update { .. } | Operation::ReservedUpdate { .. } => {
            apply_update(context, subscriptions, write, None)
        }
        Operation::MarkedAppend { marker, .. } => {
            let mut record = context.load_record(&mailbox_id)?;
            let encoded = (record.markers.apply_update(marker)).then(|| record.encode());
            Ok(
                match apply_update(context, subscriptions, write, encoded.as_ref())? {
                    Vote::Stored { is_under_pressure } => {
                        let markers = record.markers.as_slice().iter().copied();
                        let markers = markers.filter(|token| *token != marker.token).collect();
                        Vote::Marked {
                            is_under_pressure,
                            markers,
                        }
                    }
                    vote => vote,
                },
            )
        }
        &Operation::ReadMarkers { should_seal } => {
            if should_seal {
                subscriptions.seal_mailbox(context, mailbox_id)?;
            }
            let record = context.load_record(&mailbox_id)?;
            Ok(Vote::Markers(record.markers.as_slice().into()))
        }
        Operation::Probe(cell_ids) => {
            Ok(Vote::Probed(read_states(context, &mailbox_id, cell_ids)?))
        }
        Operation::Inspect(cell_ids) => Ok(Vote::Inspected {
            states: read_states(context, &mailbox_id, cell_ids)?,
            has_token: !context
                .load_record(&mailbox_id)?
                .tokens
                .as_slice()
                .is_empty(),
        }),
        Operation::Seal => {
            subscriptions.seal_mailbox(context, mailbox_id)?;
            Ok(Vote::Sealed)
        }
        Operation::AddToken(update) => {
            let previous = context.load_record(&mailbox_id)?;
            let Some(record) = previous.apply_token_update(update) else {
                return Ok(Vote::Refused(RefusalReason::MailboxQuota));
            };
            subscriptions.replace_record(context, mailbox_id, &previous, &record, &[])?;
            Ok(Vote::Stored {
                is_under_pressure: false,
            })
        }
        Operation::Slot(operation) => {
            let previous = context.load_record(&mailbox_id)?;
            let mut record = previous.clone();
            let mut acceptor = record.acceptor.map(|acceptor| *acceptor);
            let vote = Acceptor::compute_vote(&mut acceptor, operation);
            record.acceptor = acceptor.map(Box::new);
            subscriptions.replace_record(context, mailbox_id, &previous, &record, &[])?;
            Ok(vote.map_or(Vote::Abstained, |vote| Vote::Slot(vote.into())))
        }
    }
}

fn read_states(
    context: &mut Context,
    mailbox_id: &MailboxId,
    cell_ids: &[CellId],
) -> Result<Vec<EntryState>, StoreError> {
    let read_state = |cell_id| context.store.get_state(mailbox_id, cell_id);
    cell_ids.iter().map(read_state).collect()
}

fn apply_update(
    context: &mut Context,
    subscriptions: &mut Subscriptions,
    write: &MailboxWrite,
    record: Option<&Record>,
) -> Result<Vote, StoreError> {
    let level = context.get_shard_space_level(context.get_shard(&write.mailbox_id));
    let quota_cells = context.options.mailbox_quota_cells;
    let (append, remove) = write.operation.get_changes();
    let (max_cell_count, space_class) = match write.operation {
        Operation::ReservedUpdate { .. }
        | Operation::MarkedAppend {
            is_reserved: true, ..
        } => {
            let cell_count = context
                .store
                .summarize_mailbox(&write.mailbox_id)
                .cell_count;
            let limits = &mut context.reserved_limits;
            let limit = limits.compute_limit(write.mailbox_id, cell_count, quota_cells);
            (limit, SpaceClass::Reserved)
        }
        _ => (
            space::get_mailbox_limit(level, quota_cells),
            SpaceClass::Normal,
        ),
    };
    let update = Update {
        remove,
        max_cell_count,
        record,
        space_class,
        ..Update::from_appends(write.mailbox_id, append)
    };
    match subscriptions.apply_update(context, update) {
        Ok(applied) => Ok(Vote::Stored {
            is_under_pressure: space::is_under_pressure(level, applied.cell_count, quota_cells),
        }),
        Err(StoreError::Busy) => {
            subscriptions.push_unstored_cells(context, update)?;
            Ok(Vote::Busy)
        }
        Err(StoreError::LimitExceeded { cell_count, .. }) if cell_count > quota_cells => {
            Ok(Vote::Refused(RefusalReason::MailboxQuota))
        }
        Err(StoreError::LimitExceeded { .. } | StoreError::DiskFull) => {
            Ok(Vote::Refused(RefusalReason::RelayFull))
        }
        Err(error) => Err(error),
    }
}
