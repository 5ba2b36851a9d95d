//! Writes the databases and the cells of format version 1.

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::{MailboxId, codec};

use crate::base::database::{Key, Table};
use crate::base::identity::{DeviceId, Identity, Secret};
use crate::base::record::{Position, RecordHeader, RecordId, compute_payload_hash};
use crate::base::time::Instant;
use crate::history::{Cursor, StoredContent};
use crate::legacy::v1::formats::{
    CORE_TABLE, MembershipState, PEER_TABLE, ROSTER_TABLE, STREAM_TABLE,
};
use crate::legacy::v1::roster::{Change, Cutoff, Entry, Roster};
use crate::message::envelope::{CellKey, CellSealer, MessageKind};
use crate::test_support::{SharedStorage, TestRelay};
use crate::transport::outgoing::OutgoingMessage;
use crate::transport::session::Address;
use crate::{DEFAULT_RELEASE_AFTER, Storage};

/// The offset of `progress` in a core whose other fields are zero, and its variant `Joined`.
const JOINED_PROGRESS: (usize, u8) = (24, 2);

/// The bytes of `inbox` in such a core.
const INBOX_BYTE_RANGE: std::ops::Range<usize> = 5..9;

/// The offset of `seen_counter` after the membership state, in a peer whose other fields are zero.
const SEEN_COUNTER_OFFSET: usize = 74;

/// Returns the entries with which the first of `devices` founds a group and adds the others.
pub fn found_group(devices: &[&Identity]) -> Vec<Entry> {
    let creation = Entry::sign(
        devices[0],
        Change::Create(devices[0].public_identity.clone()),
    );
    let additions = devices[1..].iter().map(|added| sign_add(devices[0], added));
    [creation].into_iter().chain(additions).collect()
}

pub fn sign_add(author: &Identity, device: &Identity) -> Entry {
    Entry::sign(author, Change::Add(device.public_identity.clone()))
}

/// Returns a cutoff that keeps `kept_entries` and no record.
pub fn create_cutoff(target: &Identity, kept_entries: &[Entry]) -> Cutoff {
    Cutoff {
        target: target.device_id,
        heads: Vec::new(),
        contiguous_seq: 0,
        awaited_seq: 0,
        entry_ids: kept_entries.iter().map(Entry::compute_id).collect(),
        roster_length: 0,
    }
}

pub fn sign_remove(author: &Identity, target: &Identity, kept_entries: &[Entry]) -> Entry {
    Entry::sign(author, Change::Remove(create_cutoff(target, kept_entries)))
}

/// Returns the storage of a device without records. Its app has removed `leaving_peers`.
pub fn build_storage(
    owner: &Identity,
    entries: &[Entry],
    leaving_peers: &[&Identity],
) -> SharedStorage {
    let profile = (
        owner.get_seed(),
        &owner.public_identity.name,
        DEFAULT_RELEASE_AFTER,
    );
    let mut core = vec![0; JOINED_PROGRESS.0 + 3];
    core[JOINED_PROGRESS.0] = JOINED_PROGRESS.1 * u8::from(!entries.is_empty());
    let mut values = vec![
        (vec![Table::Version as u8], codec::encode(&1u32)),
        (vec![Table::Identities as u8], codec::encode(&profile)),
        (vec![CORE_TABLE], core),
        (vec![ROSTER_TABLE], codec::encode(entries)),
    ];
    let roster = Roster::from_stored(entries.to_vec());
    for (peer_id, _) in roster.iterate_devices() {
        let membership_state = if leaving_peers.iter().any(|peer| peer.device_id == peer_id) {
            MembershipState::Leaving
        } else if roster.is_member(peer_id) {
            MembershipState::Member
        } else {
            MembershipState::Removed { since: Instant(0) }
        };
        let entry = encode_peer(peer_id, membership_state, 1);
        values.extend((peer_id != owner.device_id).then_some(entry));
    }
    let values = values.into_iter().map(|(key, value)| (key, value.into()));
    SharedStorage::from_entries(values.collect())
}

/// Makes `peer` a member from which `storage` has had no status.
pub fn reset_seen_counter(storage: &mut SharedStorage, peer: &Identity) {
    let (key, value) = encode_peer(peer.device_id, MembershipState::Member, 0);
    storage.put(&key, value.into()).unwrap();
    storage.commit().unwrap();
}

fn encode_peer(peer_id: DeviceId, state: MembershipState, seen_counter: u8) -> (Vec<u8>, Vec<u8>) {
    let mut fields = vec![0; 128];
    fields[SEEN_COUNTER_OFFSET] = seen_counter;
    let key = [&[PEER_TABLE][..], &peer_id.0].concat();
    (key, [codec::encode(&state), fields].concat())
}

/// Applies `record_count` records of `author` without blobs, of which the app has pruned `pruned_seq`.
pub fn store_headers(
    storage: &mut SharedStorage,
    author: &Identity,
    record_count: u64,
    pruned_seq: u64,
) -> Vec<RecordId> {
    let mut ids = Vec::new();
    let mut head = Position::default();
    for _ in 0..record_count {
        let (header, position) = sign_record(author, head, b"");
        let payload_hash = compute_payload_hash(&derive_salt(head), b"");
        let id = header.compute_id(&payload_hash);
        // No salt, share or secret; the variant `Verified`; branch 0; two flags.
        let value = codec::encode(&(id, header, payload_hash, [0u8, 0, 0, 2, 0, 0, 0]));
        let key = Key::new(Table::Record).with_record(id);
        storage.put(&key, value.into()).unwrap();
        head = position;
        ids.push(id);
    }
    let branch = (None::<()>, head, [0u8; 3], pruned_seq, pruned_seq);
    let value = codec::encode(&(author.device_id, vec![branch], [0u8; 9]));
    let key = Key::from_table_number(STREAM_TABLE).with_device(author.device_id);
    storage.put(&key, value.into()).unwrap();
    storage.commit().unwrap();
    ids
}

/// Gives the record `id` of [`store_headers`] its empty blob.
pub fn store_blob(storage: &mut SharedStorage, id: RecordId) {
    let key = Key::new(Table::Record).with_record(id);
    let value = storage.get(&key).unwrap().unwrap();
    let fields: (RecordId, RecordHeader, [u8; 32]) = codec::decode_next(&mut &value[..]).unwrap();
    let value = codec::encode(&(
        fields,
        Some(derive_salt(fields.1.parent)),
        [0u8, 0, 2, 0, 0, 0],
    ));
    storage.put(&key, value.into()).unwrap();
    (storage.put(
        &Key::new(Table::Payload).with_record(id),
        Default::default(),
    ))
    .unwrap();
    storage.commit().unwrap();
}

/// Stores an empty inbox whose pruned entries had the records `ids`.
pub fn store_pruned_inbox(storage: &mut SharedStorage, ids: &[RecordId]) {
    let cursor = ids.iter().fold(Cursor::default(), |cursor, &id| {
        let is_recovered = false;
        cursor.derive_next(StoredContent::Blob { id, is_recovered })
    });
    let mut core = storage.get(&[CORE_TABLE]).unwrap().unwrap().to_vec();
    core.splice(INBOX_BYTE_RANGE, codec::encode(&[cursor; 2]));
    storage.put(&[CORE_TABLE], core.into()).unwrap();
    storage.commit().unwrap();
}

pub fn get_initial_mailbox_id(owner: &Identity) -> MailboxId {
    owner.public_identity.initial_write_key.derive_mailbox_id()
}

/// Like a salt of version 1, it differs for each parent.
fn derive_salt(parent: Position) -> [u8; 16] {
    *parent.hash.0.first_chunk().unwrap()
}

pub fn sign_record(author: &Identity, parent: Position, blob: &[u8]) -> (RecordHeader, Position) {
    let payload_hash = compute_payload_hash(&derive_salt(parent), blob);
    let header = RecordHeader::sign(author, parent, blob.len() as u32, &payload_hash);
    (header, header.compute_id(&payload_hash).position)
}

/// Appends the record after `parent` to the home mailbox of `recipient`, and returns its position.
pub fn upload_record(
    relay: &mut TestRelay,
    [author, recipient]: [&Identity; 2],
    parent: Position,
    blob: &str,
) -> Position {
    let (header, position) = sign_record(author, parent, blob.as_bytes());
    // No transfer part; the variant `Attached` with its salt; no share.
    let batch = (
        None::<()>,
        vec![(header, 0u8, derive_salt(parent), None::<()>)],
    );
    let content = [&codec::encode(&batch), blob.as_bytes()].concat();
    let secret = author.derive_shared_secret(&recipient.public_identity);
    upload_message(relay, recipient, &secret, MessageKind::Original, content);
    position
}

pub fn upload_bootstrap(relay: &mut TestRelay, recipient: &Identity, entries: &[Entry]) {
    let (secret, content) = (
        &recipient.public_identity.bootstrap_secret,
        codec::encode(entries),
    );
    upload_message(relay, recipient, secret, MessageKind::Transfer, content);
}

/// Uploads a status with `entries`, which names `heads` of its sender's stream.
pub fn upload_status(
    relay: &mut TestRelay,
    [sender, recipient]: [&Identity; 2],
    heads: &[Position],
    entries: &[Entry],
) {
    upload_status_message(relay, [sender, recipient], false, (sender, heads), entries);
}

/// Uploads a full status of a sender that has no records.
pub fn upload_full_status(relay: &mut TestRelay, route: [&Identity; 2]) {
    upload_status_message(relay, route, true, (route[0], &[]), &[]);
}

/// Uploads a status that acknowledges the record `head` of `author`.
pub fn upload_acknowledgment(
    relay: &mut TestRelay,
    route: [&Identity; 2],
    author: &Identity,
    head: Position,
) {
    upload_status_message(relay, route, false, (author, &[head]), &[]);
}

fn upload_status_message(
    relay: &mut TestRelay,
    [sender, recipient]: [&Identity; 2],
    is_full: bool,
    (author, heads): (&Identity, &[Position]),
    entries: &[Entry],
) {
    let summaries = heads
        .iter()
        .map(|head| (author.device_id, head, None::<()>));
    let content = [
        vec![0, 0, is_full.into()],
        vec![0; 34],
        codec::encode(&Vec::from_iter(summaries)),
        vec![0; 2],
        codec::encode(entries),
        vec![0; 44],
    ];
    let secret = sender.derive_shared_secret(&recipient.public_identity);
    upload_message(
        relay,
        recipient,
        &secret,
        MessageKind::Status,
        content.concat(),
    );
}

fn upload_message(
    relay: &mut TestRelay,
    recipient: &Identity,
    secret: &Secret,
    kind: MessageKind,
    content: Vec<u8>,
) {
    let mut sealer = CellSealer::new(CellKey::new(secret, recipient.device_id));
    sealer.version = 1;
    let message_secret = Secret(derive_bytes("test message", &[&secret.0, &content]));
    let message = OutgoingMessage::new(kind, message_secret, vec![Bytes::from(content)]);
    let address = Address::new(recipient.public_identity.initial_write_key.clone(), None);
    let rng = &mut StdRng::seed_from_u64(1);
    let indexes = 0..message.keys.cell_count;
    let cells = indexes.map(|index| message.seal_cell(index, &address, &sealer, rng));
    relay.append_cells(address.mailbox_id, cells.collect());
}
