//! Converts a database of version 1 in one transaction.
//!
//! The inbox, the outbox and the applied records keep working offline. All that waited for a drain in
//! version 1 still does, in the import's own tables.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::de::DeserializeOwned;

use super::Import;
use super::backlog::{Backlog, Peer, store_fragments};
use super::formats::{self as v1, JoinProgress, MembershipState, decode_prefix};
use super::omissions::Omissions;
use super::records::ImportedRecord;
use crate::base::database::{Database, Direction, Key, PagedScan, Singleton, Table};
use crate::base::identities::Profile;
use crate::base::identity::{DeviceId, Identity};
use crate::base::record::{BlobId, RecordId};
use crate::base::storage::{StorageError, StorageResult};
use crate::completeness::Completeness;
use crate::delivery::outbox::Outbox;
use crate::delivery::reassembly::{Fragments, MessageId};
use crate::history::{
    Branch, Cursor, History, InboxBounds, Origin, StoredContent, StoredRecord, Stream,
};
use crate::roster::Roster;

/// Version 1 has read this many earlier mailboxes besides its first.
const RETAINED_GENERATION_COUNT: u32 = 28;

pub(crate) fn convert_database(database: &mut Database) -> StorageResult {
    let profile: v1::Profile = database.get_required(Key::new(Table::Identities))?;
    let identity = Identity::new(profile.seed.clone(), profile.name.clone());
    let (name, release_after) = (profile.name, profile.release_after);
    Profile {
        seeds: vec![profile.seed],
        name,
        release_after,
    }
    .save(database)?;
    let core_key = Key::from_table_number(v1::CORE_TABLE);
    let core = decode_prefix::<v1::Core>(&database.get_required_bytes(core_key)?);
    let mut core = core.ok_or_else(|| describe_corruption(v1::CORE_TABLE))?;
    // A process of version 1 that is still running cannot decode this, so it stops writing.
    database.put(core_key, &())?;
    database.put(Singleton::Clock.into(), &core.clock)?;
    database.put(Singleton::RelayKey.into(), &core.relay_key)?;

    let mut backlog = Backlog::new(&core);
    if let Some((_, entries)) = take_table(v1::ROSTER_TABLE, database)?.pop() {
        backlog.entries = entries;
    }
    let (mut confirmed_seqs, mut heard_ids) = (BTreeMap::new(), BTreeSet::new());
    for (key, peer) in take_table::<v1::Peer>(v1::PEER_TABLE, database)? {
        let peer_id = DeviceId(
            key[1..]
                .try_into()
                .map_err(|_| describe_corruption(v1::PEER_TABLE))?,
        );
        if peer.membership_state == MembershipState::Member {
            confirmed_seqs.insert(peer_id, peer.confirmed_seq);
        }
        heard_ids.extend((peer.seen_counter > 0).then_some(peer_id));
        let secrets = peer.link.keys.into_iter().map(|(_, secret, _, _)| secret);
        let peer = Peer {
            membership_state: peer.membership_state,
            link_secrets: secrets.collect(),
        };
        backlog.peers.insert(peer_id, peer);
    }
    if let Some((_, deferred)) = take_table(v1::DEFERRED_TABLE, database)?.pop() {
        backlog.add_deferred(deferred);
    }

    convert_indexes(identity.device_id, database)?;
    let mut streams = convert_streams(&mut backlog, core.inbox.count_stored() == 0, database)?;
    let pruned_seqs = BTreeMap::from_iter(streams.iter().map(|(&author, stream)| {
        let seqs = stream.branches.iter().map(|branch| branch.pruned_seq);
        (author, Vec::from_iter(seqs))
    }));
    convert_records(identity.device_id, &mut streams, &mut core.inbox, database)?;
    convert_pending(&mut backlog, &mut streams, database)?;
    take_table::<()>(v1::REDEPOSIT_TABLE, database)?;

    let pruned_seq = streams
        .get(&identity.device_id)
        .map_or(0, |stream| stream.branches[0].pruned_seq);
    confirmed_seqs
        .values_mut()
        .for_each(|seq| *seq = pruned_seq.max(*seq));
    let mut outbox = Outbox::default();
    outbox.import_stream(
        identity.device_id,
        [core.sent_seq, core.delivered_seq],
        confirmed_seqs,
    );
    outbox.transfer_state(database, Direction::Save)?;
    let mut completeness = Completeness::default();
    if core.progress != JoinProgress::AwaitingHeads {
        completeness.assume_heads();
    }
    if database.storage.is_copy_of_version_1() {
        completeness.handle_untraceable_copy();
    }
    completeness.transfer_state(database, Direction::Save)?;
    let mut history = History::from_imported(core.inbox, streams.into_values());
    for author in Vec::from_iter(history.iterate_authors()) {
        let stream = history.get_stream(author).expect("author was listed");
        for (first_seq, last_seq) in stream.lost_ranges.clone() {
            history.defer_imported_range(author, first_seq..=last_seq, database)?;
        }
    }
    let omissions = Omissions {
        own_ids: vec![identity.device_id],
        pruned_seqs: Some(pruned_seqs),
    };
    let mut roster = Roster::default();
    roster.list_imported_devices(backlog.list_devices(identity.device_id));
    omissions.resolve_records(&mut history, database)?;
    history.transfer_state(database, Direction::Save)?;
    roster.transfer_state(database, Direction::Save)?;

    let recent = core.generation.saturating_sub(RETAINED_GENERATION_COUNT)..=core.generation;
    let generations = BTreeSet::from_iter(
        recent
            .chain(core.previous_generations.into_keys())
            .chain([0]),
    );
    heard_ids.extend(backlog.list_heard_ids(identity.device_id));
    Import::new(backlog, generations, heard_ids).transfer_state(database, Direction::Save)
}

/// Converts the inbox entries and the idempotency keys.
fn convert_indexes(own_id: DeviceId, database: &mut Database) -> StorageResult {
    let mut entries = PagedScan::<(Cursor, RecordId)>::with_prefix(Key::new(Table::Inbox));
    while let Some((key, (cursor, id))) = entries.read_next(database)? {
        database.put(
            key,
            &(
                cursor,
                StoredContent::Blob {
                    id,
                    is_recovered: false,
                },
            ),
        )?;
    }
    let mut send_keys = PagedScan::<u64>::with_prefix(Key::new(Table::SendKey));
    while let Some((key, seq)) = send_keys.read_next(database)? {
        database.put(
            key,
            &BlobId {
                sender: own_id,
                seq,
            },
        )?;
    }
    Ok(())
}

fn convert_streams(
    backlog: &mut Backlog,
    is_inbox_empty: bool,
    database: &mut Database,
) -> StorageResult<BTreeMap<DeviceId, Stream>> {
    let peers = backlog.peers.iter();
    let members = peers.filter(|(_, peer)| peer.membership_state == MembershipState::Member);
    let member_ids = BTreeSet::from_iter(members.map(|(&peer_id, _)| peer_id));
    let convert_branch = |branch: v1::Branch| Branch {
        parent_index: branch.fork.map(|(parent_index, _)| parent_index),
        base: Default::default(),
        head: branch.head,
        watermarks: branch
            .watermarks
            .into_iter()
            .filter(|(id, _)| member_ids.contains(id))
            .map(|(id, watermarks)| (id, watermarks.watermarks))
            .collect(),
        consumed_seq: if is_inbox_empty {
            branch.head.seq
        } else {
            branch.consumed_seq
        },
        pruned_seq: branch.pruned_seq,
    };
    let mut streams = BTreeMap::new();
    for (_, old) in take_table::<v1::Stream>(v1::STREAM_TABLE, database)? {
        let mut stream = Stream::new(old.author);
        stream.branches = old.branches.into_iter().map(convert_branch).collect();
        let claims = old.claims.into_iter();
        let claims = claims.filter(|(_, position)| position.seq <= old.awaited_seq);
        let history_heads = old.history_heads.into_iter();
        for (holder_id, position) in claims.chain(history_heads.map(|head| (old.author, head))) {
            (backlog.claims).insert(stream.get_id(position), holder_id, false);
        }
        streams.insert(old.author, stream);
    }
    Ok(streams)
}

fn convert_records(
    own_id: DeviceId,
    streams: &mut BTreeMap<DeviceId, Stream>,
    inbox: &mut InboxBounds,
    database: &mut Database,
) -> StorageResult {
    let mut records = PagedScan::<v1::StoredRecord>::with_prefix(Key::new(Table::Record));
    let mut started_branches = BTreeSet::new();
    while let Some((_, old)) = records.read_next(database)? {
        let (id, is_original, mut record) = (old.id, old.is_original, convert_record(old));
        if is_original && id.author != own_id {
            record.origin = Origin::Author;
        }
        let branches = streams
            .get_mut(&id.author)
            .map(|stream| &mut stream.branches);
        let branch = branches.and_then(|branches| branches.get_mut(record.branch_index));
        let branch = branch.ok_or_else(|| describe_corruption(v1::STREAM_TABLE))?;
        if started_branches.insert((id.author, record.branch_index)) {
            branch.base = record.header.parent;
        }
        // Version 1 has also stored headers of blobs that the members had pruned.
        if !record.has_payload() {
            branch.pruned_seq = branch.pruned_seq.max(id.position.seq);
        }
        // Peers have returned these after a restore. Those on another branch now belong in the inbox.
        if id.author == own_id && !record.is_local() {
            if record.branch_index == 0 {
                record.origin = Origin::Local {
                    key: None,
                    epoch: 0,
                };
            } else if record.has_payload() {
                branch.consumed_seq = 0;
                inbox.append(
                    database,
                    StoredContent::Blob {
                        id,
                        is_recovered: false,
                    },
                )?;
            }
        }
        record.save(Table::Record, database)?;
    }
    Ok(())
}

/// Moves the orphans, the spools and the incomplete messages to the import's tables.
fn convert_pending(
    backlog: &mut Backlog,
    streams: &mut BTreeMap<DeviceId, Stream>,
    database: &mut Database,
) -> StorageResult {
    while let Some((_, old)) = database.take_first::<v1::StoredRecord>(Key::new(Table::Orphan))? {
        if old.is_delivered_or_skipped {
            let stream = streams
                .entry(old.id.author)
                .or_insert_with(|| Stream::new(old.id.author));
            apply_delivered_orphan(convert_record(old), stream, database)?;
        } else if old.payload_salt.is_some() {
            store_pending_record(old, Bytes::new(), database)?;
        }
    }
    let record_spool = Key::from_table_number(v1::RECORD_SPOOL_TABLE);
    while let Some((_, records)) = database.take_first::<v1::SpooledRecords>(record_spool)? {
        for (record, payload) in records {
            payload
                .map(|payload| store_pending_record(record, payload, database))
                .transpose()?;
        }
    }
    // The stored fragments of an incomplete message stay where they are.
    database.delete_table(Table::Partial)?;
    let fragment_spool = Key::from_table_number(v1::FRAGMENT_SPOOL_TABLE);
    while let Some((_, groups)) =
        database.take_first::<Vec<(MessageId, Fragments)>>(fragment_spool)?
    {
        store_fragments(groups, &mut backlog.next_index, database)?;
    }
    Ok(())
}

/// Version 1 has skipped lost history silently, and left the blobs after it as orphans.
fn apply_delivered_orphan(
    mut record: StoredRecord,
    stream: &mut Stream,
    database: &mut Database,
) -> StorageResult {
    let (parent, position) = (record.header.parent, record.id.position);
    let parent_index = match stream.find_branch(parent, database)? {
        Some(index) => index,
        None => {
            stream.skip_to(parent, None);
            stream.branches.len() - 1
        }
    };
    record.branch_index = stream.append(parent_index, parent, position);
    if !record.has_payload() {
        stream.branches[record.branch_index].pruned_seq = position.seq;
    }
    record.save(Table::Record, database)
}

fn store_pending_record(
    old: v1::StoredRecord,
    payload: Bytes,
    database: &mut Database,
) -> StorageResult {
    let is_accepted = matches!(old.origin, v1::Origin::Accepted | v1::Origin::Kept);
    ImportedRecord {
        record: convert_record(old),
        payload,
        is_accepted,
    }
    .save(database)
}

fn convert_record(old: v1::StoredRecord) -> StoredRecord {
    StoredRecord {
        id: old.id,
        header: old.header,
        payload_hash: old.payload_hash,
        payload_salt: old.payload_salt,
        share: old.share,
        secret: old.secret,
        origin: match old.origin {
            v1::Origin::Local(key) => Origin::Local { key, epoch: 0 },
            _ => Origin::Holder,
        },
        branch_index: old.branch_index,
        arrived_predecessor: None,
        arrived_alias: None,
        attachment: None,
    }
}

/// Deletes the entries of a table, and returns the start of each value.
fn take_table<T: DeserializeOwned>(
    number: u8,
    database: &mut Database,
) -> StorageResult<Vec<(Vec<u8>, T)>> {
    let prefix = Key::from_table_number(number);
    let mut entries = Vec::new();
    for (key, value) in
        database
            .storage
            .scan(&prefix, &prefix.get_prefix_end(), u32::MAX as usize)?
    {
        database.delete(prefix.with_bytes(&key[1..]))?;
        entries.push((
            key,
            decode_prefix(&value).ok_or_else(|| describe_corruption(number))?,
        ));
    }
    Ok(entries)
}

fn describe_corruption(table_number: u8) -> StorageError {
    StorageError::Corrupt(format!(
        "invalid entry of version=1 in table={table_number}"
    ))
}
