//! The stored fixtures of version 1. That release has created them, and nothing else can.

use std::collections::BTreeSet;

use bytes::Bytes;
use data_encoding::HEXLOWER;
use serde::de::DeserializeOwned;
use sorrel_fixtures::Fixtures;
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::{Cell, codec};

use super::builder::{build_storage, get_initial_mailbox_id, sign_add, sign_record};
use crate::base::database::Table;
use crate::base::identity::tests::create_identity;
use crate::base::identity::{Identity, Secret, derive_read_key, derive_relay_tag};
use crate::base::record::derive_payload_salt;
use crate::base::shares::Dealer;
use crate::delivery::reassembly::{Fragments, MessageId};
use crate::legacy::v1::formats::{self as v1, decode_prefix};
use crate::legacy::v1::roster::Entry;
use crate::message::envelope::{CellKey, FRAGMENT_BYTES, Fragment, MessageKind};
use crate::test_support::{Entries, SharedStorage, TestDevice, TestRelay, derive_pinned_key};
use crate::{
    Cursor, DeviceError, DeviceId, Event, LinkCode, ParseError, Position, RecordHash, RecordId,
    SyncState,
};

fn read_file(format: &str, name: &str) -> Vec<u8> {
    Fixtures::new(format, 1).read_file(name, || panic!("version 1 has created name={name}"))
}

/// Blobs 4 and 6 take two cells.
fn generate_blob(seq: u8) -> Bytes {
    vec![seq; if matches!(seq, 4 | 6) { 1200 } else { 3 }].into()
}

/// Returns a device that has stopped in the middle of a drain, and a relay with the rest of its mailbox.
fn load_interrupted_device() -> (SharedStorage, TestRelay, Identity) {
    let bytes = read_file("device-entries", "device.bin");
    let (entries, remaining_cells): (Entries, Vec<Cell>) = codec::decode(&bytes).unwrap();
    let tables = BTreeSet::from_iter(entries.iter().map(|(key, _)| key[0]));
    assert_eq!(tables, (0..=v1::FRAGMENT_SPOOL_TABLE).collect());
    let profile: v1::Profile = codec::decode(&entries[1].1).unwrap();
    let (identity, mut relay) = (
        Identity::new(profile.seed, profile.name),
        TestRelay::default(),
    );
    relay.append_cells(get_initial_mailbox_id(&identity), remaining_cells);
    (SharedStorage::from_entries(entries), relay, identity)
}

#[track_caller]
fn assert_imported(process: &mut TestDevice, relay: &TestRelay, identity: &Identity) {
    let [founder_id, newcomer_id] = [1, 4].map(|seed| create_identity(seed).device_id);
    let expected_blobs = Vec::from_iter((1..=6).map(generate_blob));
    assert_eq!(process.list_blobs_from(founder_id), expected_blobs);
    assert_eq!(process.list_blobs_from(newcomer_id), ["note"]);
    assert_eq!(process.list_member_ids().len(), 4);
    assert_eq!(process.device.get_device_id(), identity.device_id);
    assert_eq!(relay.count_cells(get_initial_mailbox_id(identity)), 0);
    // The stored device has no member's heads.
    let state = process.device.get_sync_state();
    assert!(matches!(state, SyncState::Waiting { missing: 0, .. }));
}

#[test]
fn opens_version_1_device_with_entries_in_every_table() {
    let (storage, mut relay, identity) = load_interrupted_device();
    let mut process = relay.open_device(&storage).unwrap();
    let founder_id = create_identity(1).device_id;
    assert_eq!(process.list_blobs_from(founder_id), [generate_blob(1)]);

    relay.run_devices(&mut [&mut process]);

    assert_imported(&mut process, &relay, &identity);
    let receipt = process.device.send(Some("key"), "own".into()).unwrap();
    assert_eq!((receipt.seq, receipt.is_repeat), (1, true));
    let own_blobs = process.device.read_own_blobs(None, usize::MAX).unwrap();
    assert!(own_blobs.iter().map(|blob| &blob.data).eq(["own"]));
    assert!(process.events.contains(&Event::Sent {
        sender: identity.device_id,
        seq: 1,
        key: Some("key".into())
    }));
    // Apps store cursors as text.
    let entries = process.device.read_inbox(None, 1).unwrap();
    Fixtures::new("device-entries", 1).assert_text("cursor.txt", &entries[0].cursor.to_string());
    let tables = BTreeSet::from_iter(storage.list_entries().iter().map(|(key, _)| key[0]));
    let expected_tables = [
        Table::Version,
        Table::Identities,
        Table::Record,
        Table::Payload,
        Table::Inbox,
        Table::SendKey,
        Table::FirstBlobIndex,
        Table::Singleton,
        Table::Stream,
        Table::Epoch,
        Table::TokenSession,
        Table::Peer,
    ];
    let expected_tables = expected_tables.into_iter().map(|table| table as u8);
    assert_eq!(tables, expected_tables.chain([v1::CORE_TABLE]).collect());
}

#[test]
fn resumes_import_after_crash_at_any_commit() {
    for is_output_lost in [false, true] {
        for commit_count in 0.. {
            let (storage, mut relay, identity) = load_interrupted_device();
            let mut process = relay.open_device(&storage).unwrap();
            let is_active = (0..commit_count).all(|_| relay.run_commit(&mut process));
            if is_output_lost {
                process.commit();
            }
            process = relay.open_device(&storage).unwrap();

            relay.run_devices(&mut [&mut process]);

            assert_imported(&mut process, &relay, &identity);
            if !is_active {
                assert!(commit_count > 8);
                break;
            }
        }
    }
}

#[test]
fn imports_once_beside_second_process() {
    for head_start in 0..8 {
        let (storage, mut relay, identity) = load_interrupted_device();
        let [mut first, mut second] = [(); 2].map(|()| relay.open_device(&storage).unwrap());
        for _ in 0..head_start {
            relay.run_commit(&mut first);
        }

        relay.run_devices(&mut [&mut second, &mut first]);

        assert_imported(&mut first, &relay, &identity);
        assert_imported(&mut second, &relay, &identity);
    }
}

#[test]
fn refuses_device_of_unknown_version() {
    let entries = vec![(vec![Table::Version as u8], codec::encode(&99u32).into())];
    let storage = SharedStorage::from_entries(entries.clone());
    assert!(matches!(
        TestRelay::default().open_device(&storage),
        Err(DeviceError::UnsupportedVersion { version: 99 })
    ));
    assert_eq!(storage.list_entries(), entries);
}

/// Decodes the start of each sample, and requires its stored text to have what `describe` returns. A
/// skipped field of the wrong size would shift the later ones.
fn assert_fields<T: DeserializeOwned>(
    (format, name): (&str, &str),
    describe: impl Fn(T) -> Vec<String>,
) {
    let text = String::from_utf8(read_file(format, name)).unwrap();
    for sample in text.split_terminator("\n\n") {
        let (value, hexadecimal) = sample.split_once("\nbytes ").unwrap();
        let bytes = HEXLOWER.decode(hexadecimal.as_bytes()).unwrap();
        for field in describe(decode_prefix(&bytes).expect(name)) {
            assert!(value.contains(&field), "name={name}, field={field}");
        }
    }
}

fn describe_record(record: &v1::StoredRecord) -> Vec<String> {
    let is_delivered = record.is_delivered_or_skipped;
    vec![
        format!("branch_index:{}", record.branch_index),
        format!("is_delivered_or_skipped:{is_delivered}"),
    ]
}

fn describe_status(status: &v1::Status) -> Vec<String> {
    let missing_heads = Vec::from_iter(status.missing_heads.values());
    vec![
        format!("is_full:{}", status.is_full),
        format!("head:(seq:{}", status.report.summaries[0].0.position.seq),
        format!("[(seq:{}", missing_heads[0][0].seq),
        format!("position:(seq:{}", status.history_heads[0].position.seq),
    ]
}

#[test]
fn decodes_version_1_values() {
    let fixtures = Fixtures::new("device-entries", 1);
    fixtures.assert_samples::<Vec<Entry>>("roster.txt");
    fixtures.assert_samples::<(Cursor, RecordId)>("inbox.txt");
    let name = |name| ("device-entries", name);
    assert_fields(name("profile.txt"), |profile: v1::Profile| {
        vec![format!("(secs:{}", profile.release_after.as_secs())]
    });
    assert_fields(name("core.txt"), |core: v1::Core| {
        vec![
            format!("delivered_seq:{}", core.delivered_seq),
            format!("generation:{}", core.generation),
            format!("next_index:{}", core.next_cell_index),
            format!("progress:{:?}", core.progress),
        ]
    });
    assert_fields(name("deferred.txt"), |deferred: v1::Deferred| {
        let (head, _) = &deferred.reports.values().next().unwrap().summaries[0];
        let mut fields = describe_status(&deferred.statuses[0].1);
        fields.push(format!("head:(seq:{}", head.position.seq));
        fields
    });
    assert_fields(name("peer.txt"), |peer: v1::Peer| {
        vec![
            format!("created_at:({})", peer.link.keys[0].2.0),
            format!("confirmed_seq:{}", peer.confirmed_seq),
        ]
    });
    assert_fields(name("stream.txt"), |stream: v1::Stream| {
        vec![
            format!("consumed_seq:{}", stream.branches[0].consumed_seq),
            format!("awaited_seq:{}", stream.awaited_seq),
            format!("history_heads:[(seq:{}", stream.history_heads[0].seq),
            format!("head:(seq:{}", stream.claims[0].1.seq),
        ]
    });
    assert_fields(name("record.txt"), |record| describe_record(&record));
    assert_fields(name("record-spool.txt"), |spool: v1::SpooledRecords| {
        describe_record(&spool[0].0)
    });
    assert_fields(
        name("fragment-spool.txt"),
        |spool: Vec<(MessageId, Fragments)>| {
            let (id, fragments) = &spool[0];
            let index = fragments.keys().next().unwrap();
            vec![format!("fragment_count:{}),{{{index}:", id.fragment_count)]
        },
    );
}

#[test]
fn decodes_version_1_messages() {
    Fixtures::new("device-messages", 1).assert_samples::<Vec<Entry>>("introduction.txt");
    let name = |name| ("device-messages", name);
    assert_fields(name("status.txt"), |status| describe_status(&status));
    assert_fields(name("records.txt"), |batch: v1::RecordBatch| {
        let (header, _, _) = batch.records[0];
        vec![format!("payload_bytes:{}", header.get_payload_bytes())]
    });
}

/// No peer uses a link key before this device has listed it, so the import abandons an open exchange.
#[test]
fn decodes_link_in_version_1_key_exchange() {
    let bytes = read_file("device-messages", "key-exchange.bin");
    let (link, _, secrets): (v1::Link, v1::LinkSummary, Vec<u8>) = codec::decode(&bytes).unwrap();
    assert!(link.keys.is_empty() && !secrets.is_empty());
}

#[test]
fn parses_version_1_cell_of_each_kind() {
    let key = CellKey::new(&Secret([1; 32]), DeviceId([2; 16]));
    let cells: Vec<Cell> = codec::decode(&read_file("device-messages", "cells.bin")).unwrap();
    let message_id = u64::from_be_bytes(derive_bytes("message id", &[&[3; 32]]));
    let kinds = cells.iter().map(|cell| {
        let plaintext = key.open(cell).unwrap();
        assert!(Fragment::parse(plaintext.clone()).is_none());
        let fragment = Fragment::parse_version(plaintext, 1).unwrap();
        let header = fragment.header;
        assert_eq!(
            (header.message_id, header.index, header.count),
            (message_id, 1, 2)
        );
        assert_eq!(fragment.data, vec![4; 1000 - FRAGMENT_BYTES]);
        assert_eq!(fragment.report, "report");
        header.kind
    });
    assert!(kinds.eq([
        MessageKind::Original,
        MessageKind::Status,
        MessageKind::Transfer
    ]));
}

#[test]
fn joins_group_and_receives_blob_from_version_1_mailbox() {
    let ([founder, newcomer], mut relay) = ([1, 3].map(create_identity), TestRelay::default());
    let cells = codec::decode(&read_file("device-messages", "mailbox.bin")).unwrap();
    relay.append_cells(get_initial_mailbox_id(&newcomer), cells);
    let storage = build_storage(&newcomer, &[], &[]);
    let mut process = relay.open_device(&storage).unwrap();
    assert!(process.device.get_link_code().is_some());

    relay.run_devices(&mut [&mut process]);

    assert_eq!(
        process.list_blobs_from(founder.device_id),
        [generate_blob(4)]
    );
    let expected_ids = [founder.device_id, newcomer.device_id].into();
    assert_eq!(process.list_member_ids(), expected_ids);
    assert!(process.device.get_link_code().is_none());
    // Version 1's digests pin the IDs of those entries and of that record.
    let entries = super::builder::found_group(&[&founder, &newcomer]);
    let ids = entries.iter().map(|entry| entry.compute_id().0);
    let sum = ids.map(u128::from_le_bytes).fold(0, u128::wrapping_add);
    let (_, head) = sign_record(&founder, Position::default(), &generate_blob(4));
    let holdings: [u8; 16] = derive_bytes("holdings", &[&codec::encode(&vec![head])]);
    Fixtures::new("device-messages", 1).assert_vectors(
        "digests.txt",
        &[("roster", &sum.to_le_bytes()), ("holdings", &holdings)],
    );
}

#[test]
fn derives_version_1_keys_and_identifiers() {
    let [author, holder] = [1, 2].map(create_identity);
    let dealer = Dealer::new(&author, RecordHash([3; 32]));
    let salt = derive_payload_salt(&author, Position::default(), b"blob");
    // No device releases cells of version 1 any more.
    let release_key: [u8; 16] = derive_bytes("release key", &[&[6; 32], &[5; 16], &[0, 0, 0, 1]]);
    Fixtures::new("device-messages", 1).assert_vectors(
        "derivations.txt",
        &[
            ("card", &codec::encode(&author.public_identity)),
            ("device ID", &author.device_id.0),
            ("read key", &derive_read_key(author.get_seed(), 4).0),
            (
                "shared secret",
                &author.derive_shared_secret(&holder.public_identity).0,
            ),
            ("entry ID", &sign_add(&author, &holder).compute_id().0),
            ("payload salt", &salt),
            ("custody secret", &dealer.get_secret().0),
            (
                "custody share",
                &dealer.derive_share(holder.device_id).value.0,
            ),
            ("release key", &release_key),
        ],
    );
}

#[test]
fn parses_version_1_link_code_and_refuses_unknown_version() {
    let text = String::from_utf8(read_file("link-code", "code.txt")).unwrap();
    let code: LinkCode = text.parse().unwrap();
    assert!(code.public_identity == create_identity(3).public_identity);
    let relay_key = derive_pinned_key().get_verifying_key();
    assert_eq!(code.relay_tag, derive_relay_tag(&relay_key));
    assert_eq!(code.to_string(), text);

    let checksum: [u8; 4] = derive_bytes("link code", &[&[99]]);
    let text = data_encoding::BASE32_NOPAD.encode(&codec::encode(&(99u8, checksum)));
    assert_eq!(
        text.parse::<LinkCode>().err(),
        Some(ParseError::LinkCodeVersion { version: 99 })
    );
}
