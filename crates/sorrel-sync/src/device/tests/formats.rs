//! The stored fixtures of a device's entries, of the messages between devices, and of link codes.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use sorrel_fixtures::Fixtures;
use sorrel_wire::{Cell, MailboxId, codec};

use super::fixture::{Fixture, derive_pinned_key};
use crate::database::{Database, Key, Table};
use crate::device::reassembly::{MessageId, Partial, Pieces};
use crate::device::records::ArrivedRecord;
use crate::device::release::ReleasePlan;
use crate::envelope::{CellKey, CellSealer, Fragment, MessageKind};
use crate::identity::Secret;
use crate::identity::tests::create_identity;
use crate::link::{Link, LinkSummary};
use crate::parcel::{Parcel, ParcelKeys};
use crate::record::derive_payload_salt;
use crate::roster::{Change, Entry};
use crate::shares::Dealer;
use crate::state::{Core, Deferred, Profile};
use crate::time::Instant;
use crate::{
    Cursor, DEFAULT_RELEASE_AFTER, DeviceError, DeviceId, LinkCode, MemoryStorage, ParseError,
    Position, RecordHash, RecordId, Storage, history, message, peer, stream,
};

type Entries = Vec<(Vec<u8>, Bytes)>;

const MAILBOX_ID: MailboxId = MailboxId([5; 16]);

const PARCEL_KEYS: ParcelKeys = ParcelKeys {
    secret: Secret([6; 32]),
    cell_count: 2,
};

/// The tables are numbered from 0 without gaps.
const TABLE_COUNT: u8 = count_tables(Table::Version);

/// The match is exhaustive, so a new table must be added here, and then to both kinds of fixture.
const fn count_tables(table: Table) -> u8 {
    use Table::*;
    match table {
        Version | Profile | Core | Roster | Deferred | Peer | Stream | Record | Orphan
        | Payload | Inbox | SendKey | Partial | Fragment | Undecryptable | Redeposit
        | RecordSpool | FragmentSpool => FragmentSpool as u8 + 1,
    }
}

fn list_entries(storage: &mut MemoryStorage) -> Entries {
    storage.scan(&[], &[u8::MAX], usize::MAX).unwrap()
}

fn build_storage(entries: Entries) -> MemoryStorage {
    let mut storage = MemoryStorage::default();
    for (key, value) in entries {
        storage.put(&key, value).unwrap();
    }
    storage.commit().unwrap();
    storage
}

/// Returns the storage of a device with the keys of `create_identity(3)` that is in no group yet.
fn create_unlinked_storage(version: u32) -> MemoryStorage {
    let mut database = Database::new(MemoryStorage::default());
    let profile = Profile {
        seed: Secret([3; 32]),
        name: create_identity(3).card.name,
        release_after: DEFAULT_RELEASE_AFTER,
    };
    database.put(Key::new(Table::Version), &version).unwrap();
    database.put(Key::new(Table::Profile), &profile).unwrap();
    database.commit().unwrap();
    database.storage
}

fn open_unlinked_device() -> Fixture {
    Fixture::open(create_unlinked_storage(crate::database::FORMAT_VERSION)).unwrap()
}

/// Blobs 4 and 6 take two cells.
fn generate_blob(seq: u8) -> Bytes {
    vec![seq; if matches!(seq, 4 | 6) { 1200 } else { 3 }].into()
}

fn list_blobs_from(fixture: &mut Fixture, sender: DeviceId) -> Vec<Bytes> {
    let entries = fixture.device.read_inbox(None, usize::MAX).unwrap();
    let entries = entries.into_iter().filter(|entry| entry.sender == sender);
    entries.map(|entry| entry.data).collect()
}

/// Returns the entries of a device that stopped in the middle of a drain, and the rest of its mailbox.
fn create_interrupted_device() -> (Entries, Vec<Cell>) {
    let (mut fixture, peers) = Fixture::join_group();
    let (founder, newcomer) = (&peers.founder, create_identity(4));
    fixture.device.send(Some("key"), "own".into()).unwrap();
    let mut parent = Position::default();
    let [applied, missing, orphan, partial, spooled, half_spooled] =
        [1, 2, 3, 4, 5, 6].map(|seq| {
            let cells;
            (cells, parent) = fixture.seal_successor(founder, founder, parent, &generate_blob(seq));
            cells
        });
    let (undecryptable, _) = fixture.seal_record(&newcomer, &newcomer);
    fixture.deliver_cells([&applied, &orphan, &partial[..1], &undecryptable].concat());

    let deferred = fixture.seal_introduction(&[Entry::sign(founder, Change::Add(newcomer.card))]);
    fixture.push_cells(&[&spooled, &half_spooled[..1], &deferred].concat(), false);

    // Only a relay that confirms writes would lead to this entry.
    let key = Key::new(Table::Redeposit).with_device(founder.device_id);
    let database = &mut fixture.device.database;
    database
        .put(key.with_integer(1).with_integer(0), &PARCEL_KEYS)
        .unwrap();
    let remaining_cells = [&missing, &partial[1..], &half_spooled[1..]].concat();
    (list_entries(&mut database.storage), remaining_cells)
}

#[test]
fn opens_version_1_device_with_entries_in_every_table() {
    let fixtures = Fixtures::new("device-entries", 1);
    let bytes = fixtures.read_file("device.bin", || codec::encode(&create_interrupted_device()));
    let (entries, remaining_cells): (Entries, Vec<Cell>) = codec::decode(&bytes).unwrap();
    let tables = BTreeSet::from_iter(entries.iter().map(|(key, _)| key[0]));
    assert_eq!(tables, (0..TABLE_COUNT).collect());
    let [founder_id, newcomer_id] = [1, 4].map(|seed| create_identity(seed).device_id);

    let fixture = &mut Fixture::open(build_storage(entries)).unwrap();
    assert_eq!(list_blobs_from(fixture, founder_id), [generate_blob(1)]);
    let mut plan = ReleasePlan {
        includes_redeposit: true,
        ..ReleasePlan::default()
    };
    let (keys, _) = (fixture
        .device
        .take_release_chunk(founder_id, &mut plan, &MAILBOX_ID))
    .unwrap();
    assert!(PARCEL_KEYS.iterate_release_keys(&MAILBOX_ID).eq(keys));
    fixture.deliver_cells(remaining_cells);

    assert_eq!(
        list_blobs_from(fixture, founder_id),
        Vec::from_iter((1..=6).map(generate_blob))
    );
    assert_eq!(list_blobs_from(fixture, newcomer_id), ["note"]);
    assert_eq!(fixture.device.state.roster.count_members(), 4);
    let receipt = fixture.device.send(Some("key"), "own".into()).unwrap();
    assert_eq!((receipt.seq, receipt.is_repeat), (1, true));
    let own_blobs = fixture.device.read_own_blobs(0, usize::MAX).unwrap();
    assert!(own_blobs.iter().map(|blob| &blob.data).eq(["own"]));
    // Apps store cursors as text.
    let entries = fixture.device.read_inbox(None, 1).unwrap();
    fixtures.assert_text("cursor.txt", &entries[0].cursor.to_string());
}

#[test]
fn refuses_device_of_unknown_version() {
    let result = Fixture::open(create_unlinked_storage(99));
    assert!(matches!(
        result,
        Err(DeviceError::UnsupportedVersion { version: 99 })
    ));
}

#[test]
fn decodes_version_1_values() {
    let fixtures = Fixtures::new("device-entries", 1);
    fixtures.assert_samples::<Profile>("profile.txt");
    fixtures.assert_samples::<Core>("core.txt");
    fixtures.assert_samples::<Vec<Entry>>("roster.txt");
    fixtures.assert_samples::<Deferred>("deferred.txt");
    fixtures.assert_samples::<peer::Peer>("peer.txt");
    fixtures.assert_samples::<stream::Stream>("stream.txt");
    fixtures.assert_samples::<history::StoredRecord>("record.txt");
    fixtures.assert_samples::<(Cursor, RecordId)>("inbox.txt");
    fixtures.assert_samples::<Partial>("partial.txt");
    fixtures.assert_samples::<ParcelKeys>("redeposit.txt");
    fixtures.assert_samples::<Vec<ArrivedRecord>>("record-spool.txt");
    fixtures.assert_samples::<Vec<(MessageId, Pieces)>>("fragment-spool.txt");
}

#[test]
fn decodes_version_1_messages() {
    let fixtures = Fixtures::new("device-messages", 1);
    fixtures.assert_samples::<message::RecordBatch>("records.txt");
    fixtures.assert_samples::<message::Status>("status.txt");
    fixtures.assert_samples::<Vec<Entry>>("introduction.txt");
}

#[test]
fn parses_version_1_cell_of_each_kind() {
    let kinds = std::iter::successors(Some(MessageKind::Records), |kind| match kind {
        MessageKind::Records => Some(MessageKind::Status),
        MessageKind::Status => Some(MessageKind::Introduction),
        MessageKind::Introduction => None,
    });
    let key = CellKey::new(&Secret([1; 32]), DeviceId([2; 16]));
    let seal_cell = |kind| {
        let mut parcel = Parcel::new(kind, Secret([3; 32]), vec![vec![4; 1000].into()]);
        parcel.report = "report".into();
        let (sealer, rng) = (CellSealer::new(key.clone()), &mut StdRng::seed_from_u64(1));
        parcel.seal_cell(1, &MAILBOX_ID, &sealer, rng)
    };
    let describe_cell = |cell: &Cell| {
        let Fragment {
            header,
            data,
            report,
        } = Fragment::parse(key.open(cell).unwrap()).unwrap();
        (cell.id.0, format!("{header:?}"), data, report)
    };
    let expected_cells = Vec::from_iter(kinds.map(seal_cell));
    let fixtures = Fixtures::new("device-messages", 1);
    let bytes = fixtures.read_file("cells.bin", || codec::encode(&expected_cells));

    let cells: Vec<Cell> = codec::decode(&bytes).unwrap();
    let [actual, expected] =
        [cells, expected_cells].map(|cells| Vec::from_iter(cells.iter().map(describe_cell)));
    assert_eq!(actual, expected);
}

#[test]
fn joins_group_and_receives_blob_from_version_1_mailbox() {
    let (fixture, founder) = (&mut open_unlinked_device(), create_identity(1));
    let fixtures = Fixtures::new("device-messages", 1);
    let bytes = fixtures.read_file("mailbox.bin", || {
        let changes = [
            Change::Create(founder.card.clone()),
            Change::Add(fixture.get_card().clone()),
        ];
        let entries = changes.map(|change| Entry::sign(&founder, change));
        let (mut cells, _) =
            fixture.seal_successor(&founder, &founder, Position::default(), &generate_blob(4));
        cells.extend(fixture.seal_introduction(&entries));
        cells.extend(fixture.seal_status(&founder, |_| {}));
        codec::encode(&cells)
    });

    fixture.deliver_cells(codec::decode(&bytes).unwrap());

    assert_eq!(
        list_blobs_from(fixture, founder.device_id),
        [generate_blob(4)]
    );
    let device = &fixture.device;
    let counters = device.get_counters();
    assert_eq!(
        (counters.control_cells_received, counters.invalid_cells),
        (2, 0)
    );
    fixtures.assert_vectors(
        "digests.txt",
        &[
            ("roster", &codec::encode(&device.state.roster.get_digest())),
            ("holdings", &device.compute_holdings_digest()),
        ],
    );
}

#[test]
fn completes_version_1_key_exchange() {
    let timing = open_unlinked_device().device.get_timing();
    let (now, rng) = (Instant(0), &mut StdRng::seed_from_u64(1));
    let bytes = Fixtures::new("device-messages", 1).read_file("key-exchange.bin", || {
        let [mut initiator, mut responder] = [(); 2].map(|()| Link::new(Secret([1; 32])));
        initiator.start_offer(now, rng);
        responder.apply_summary(&initiator.summarize(timing), now, now, rng);
        let secrets = codec::encode(&Vec::from_iter(responder.iterate_secrets()));
        codec::encode(&(initiator, responder.summarize(timing), secrets))
    });
    let (mut initiator, answer, expected_secrets): (Link, LinkSummary, Vec<u8>) =
        codec::decode(&bytes).unwrap();

    initiator.apply_summary(&answer, now, now, rng);

    let secrets = Vec::from_iter(initiator.iterate_secrets());
    assert_eq!(
        (secrets.len(), codec::encode(&secrets)),
        (2, expected_secrets)
    );
}

#[test]
fn derives_version_1_keys_and_identifiers() {
    let [author, holder] = [1, 2].map(create_identity);
    let dealer = Dealer::new(&author, RecordHash([3; 32]));
    let entry = Entry::sign(&author, Change::Add(holder.card.clone()));
    Fixtures::new("device-messages", 1).assert_vectors(
        "derivations.txt",
        &[
            ("card", &codec::encode(&author.card)),
            ("device ID", &author.device_id.0),
            ("read key", &author.derive_read_key(4).0),
            (
                "shared secret",
                &author.derive_shared_secret(&holder.card).unwrap().0,
            ),
            ("entry ID", &entry.compute_id().0),
            (
                "payload salt",
                &derive_payload_salt(&author, Position::default(), b"blob"),
            ),
            ("custody secret", &dealer.get_secret().0),
            (
                "custody share",
                &dealer.derive_share(holder.device_id).value.0,
            ),
            (
                "release key",
                &PARCEL_KEYS.derive_release_key(1, &MAILBOX_ID).0,
            ),
        ],
    );
}

#[test]
fn parses_version_1_link_code_and_refuses_unknown_version() {
    let create = || {
        open_unlinked_device()
            .device
            .get_link_code()
            .to_string()
            .into()
    };
    let text = Fixtures::new("link-code", 1).read_file("code.txt", create);
    let code: LinkCode = str::from_utf8(&text).unwrap().parse().unwrap();
    assert!(code.card == create_identity(3).card);
    let relay_key = derive_pinned_key().get_verifying_key();
    assert_eq!(
        code.relay_tag,
        crate::identity::derive_relay_tag(&relay_key)
    );

    let checksum: [u8; 4] = sorrel_wire::keys::derive_bytes("link code", &[&[99]]);
    let text = data_encoding::BASE32_NOPAD.encode(&codec::encode(&(99u8, checksum)));
    assert_eq!(
        text.parse::<LinkCode>().err(),
        Some(ParseError::LinkCodeVersion { version: 99 })
    );
}
