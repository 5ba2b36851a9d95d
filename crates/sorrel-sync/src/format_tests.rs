//! The stored fixtures from version 2 on: a device's entries, the messages between devices, the values in
//! slots, and the derivations. `import` has those of version 1.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use sorrel_fixtures::Fixtures;
use sorrel_wire::notifier::WakeTicket;
use sorrel_wire::relay_key::StoredRelayKey;
use sorrel_wire::signature::Signature;
use sorrel_wire::slot::SlotValue;
use sorrel_wire::{Cell, WriteKey, codec};

use crate::base::blob_index::IndexPage;
use crate::base::database::{Database, FORMAT_VERSION, Key, Singleton, Table};
use crate::base::encoding::{Encoding as _, Tagged};
use crate::base::identity::Secret;
use crate::base::identity::tests::create_identity;
use crate::base::time::{Clock, Instant};
use crate::delivery::reassembly::{Fragments, MessageId};
use crate::history::{BranchId, InboxBounds, Origin, StoredContent, StoredRecord};
use crate::legacy::v1::tests::builder::{build_storage, found_group, sign_record};
use crate::legacy::v3;
use crate::mailbox::links::Link;
use crate::message::LinkSummary;
use crate::message::envelope::{CellKey, CellSealer, Fragment, MessageKind};
use crate::roster::{Change, Entry, Epoch, GroupId, Member, Roster, SealedWelcome, Slot, Welcome};
use crate::test_support::{Entries, SharedStorage, TestDevice, TestRelay};
use crate::transport::outgoing::OutgoingMessage;
use crate::transport::session::Address;
use crate::*;

/// In the order of the versions that have added them.
const ALL_SINGLETONS: &[Singleton] = {
    use Singleton::*;
    &[
        Clock,
        Timers,
        RelayKey,
        Roster,
        Changes,
        Reader,
        Reassembly,
        History,
        Outbox,
        Exchange,
        Links,
        Liveness,
        Repair,
        Transfers,
        Custody,
        Releases,
        Shares,
        EnteredEpoch,
        Import,
        Wallet,
        PushRegistration,
        WakeTickets,
        WakeUps,
        HeadRequests,
        UnreportedRestores,
        HandoverCalls,
        PressuredOwners,
        Predecessors,
        CommonSeqs,
        UnconfirmedRejection,
        AwaitedConfirmations,
        HeardPeers,
        UnprovenSeqs,
        HistorySeqs,
        ExcludedSenders,
        FirstEpochReplay,
        JoinRequests,
        Holdings,
        ReadPosition,
        ProbedPeers,
        PartialMessages,
        TransferRefusals,
        SlowLink,
        RewoundSeqs,
        SparedCopies,
        InitialSyncs,
        OriginalPrunedSeqs,
        DuePublication,
        AbandonedPeers,
        PartialHeads,
        PrefixReleases,
        RetiredAnswers,
        ShareFailures,
        RequestedReleaseSeqs,
        UnreportedRejections,
        Recovery,
        ReplayEpoch,
        HeadsEpoch,
        SentTokenEpoch,
        RelayLosses,
        Restores,
        InheritedTransitions,
        LaterEntries,
        Completeness,
        Deferrals,
        Keys,
        RewindBackoffs,
        UnprovenRecords,
        SilentBlobs,
        ReadProgress,
        Checkpoint,
        RepairRequests,
        OwnHoldings,
        Evictions,
        Answers,
        UnfinishedRestore,
        HasDeletions,
        DeletionQueue,
        PackedSeqs,
        Quarantine,
        BacklogOrder,
        UnorderedBytes,
        FittingCells,
        AnswerAttachments,
        SkippedCopies,
        AdderWait,
        WasCopied,
        DueTicketLookups,
        EarlierSalts,
        LinkSpeed,
        UnprovenImport,
        UnreportedDeletions,
        ReportedEnds,
    ]
};

/// In the order of the versions that have added them.
const ALL_TABLES: &[Table] = {
    use Table::*;
    &[
        Version,
        Identities,
        Record,
        Orphan,
        Payload,
        Inbox,
        SendKey,
        Partial,
        Fragment,
        Singleton,
        Stream,
        Epoch,
        TokenSession,
        Spool,
        ImportedCell,
        ImportedRecord,
        CompletedMessages,
        StatedSeqs,
        FirstBlob,
        Peer,
        Alias,
        Deletion,
        ListedRecord,
        DeletionQueue,
        QueuedRecord,
        LateDuplicate,
        SendKeyIndex,
        PackedRecords,
        FirstBlobIndex,
        RequeuedRecord,
        ErasedPayload,
        QuarantinedDeletion,
    ]
};

type SampleCheck = fn(&Fixtures, &str);
type ByDevice<T> = BTreeMap<DeviceId, T>;

fn assert_tagged_samples<T: serde::Serialize + serde::de::DeserializeOwned>(
    fixtures: &Fixtures,
    name: &str,
) where
    Tagged: base::encoding::Encoding<T>,
{
    let encoding = sorrel_fixtures::Encoding::<T> {
        encode: Tagged::encode,
        decode: |bytes| Tagged::decode(bytes).ok(),
    };
    fixtures.assert_encoded_samples(name, &[], &encoding);
}

/// The match is exhaustive, so a new singleton must be added here, and to [`ALL_SINGLETONS`].
fn select_singleton_check(singleton: Singleton) -> SampleCheck {
    match singleton {
        Singleton::Clock => Fixtures::assert_samples::<Clock>,
        Singleton::Timers => Fixtures::assert_samples::<BTreeMap<base::timers::Timer, Instant>>,
        Singleton::UnreportedRestores => Fixtures::assert_samples::<Vec<(DeviceId, DeviceId)>>,
        Singleton::EarlierSalts => {
            Fixtures::assert_samples::<history::earlier_salts::StoredEarlierSalts>
        }
        Singleton::DueTicketLookups => Fixtures::assert_samples::<BTreeSet<DeviceId>>,
        Singleton::PressuredOwners => Fixtures::assert_samples::<BTreeSet<DeviceId>>,
        Singleton::HandoverCalls => {
            Fixtures::assert_samples::<BTreeMap<u64, peers::holders::HandoverCall>>
        }
        Singleton::Wallet => Fixtures::assert_samples::<Vec<crate::transport::wallet::StoredToken>>,
        Singleton::Holdings => Fixtures::assert_samples::<v3::peers::StoredHoldings>,
        Singleton::OwnHoldings => assert_tagged_samples::<peers::holders::StoredHoldings>,
        Singleton::ShareFailures => {
            Fixtures::assert_samples::<BTreeMap<BranchId, custody::ShareFailure>>
        }
        Singleton::RetiredAnswers => {
            Fixtures::assert_samples::<Vec<delivery::transfers::UnreadAnswer>>
        }
        Singleton::PrefixReleases => {
            Fixtures::assert_samples::<ByDevice<delivery::evictions::PrefixRelease>>
        }
        Singleton::Quarantine => assert_tagged_samples::<delivery::quarantine::StoredQuarantine>,
        Singleton::AnswerAttachments => {
            assert_tagged_samples::<ByDevice<delivery::transfers::Attachments>>
        }
        Singleton::UnprovenImport => {
            Fixtures::assert_samples::<Option<completeness::UnprovenImport>>
        }
        Singleton::SkippedCopies => Fixtures::assert_samples::<delivery::outbox::SkippedCopies>,
        Singleton::AdderWait => Fixtures::assert_samples::<Option<device::components::AdderWait>>,
        Singleton::DeletionQueue => {
            assert_tagged_samples::<delivery::deletion_queue::StoredDeletionQueue>
        }
        Singleton::PartialHeads | Singleton::HasDeletions => Fixtures::assert_samples::<bool>,
        Singleton::AbandonedPeers => Fixtures::assert_samples::<BTreeSet<DeviceId>>,
        Singleton::SilentBlobs => Fixtures::assert_samples::<ByDevice<u64>>,
        Singleton::OriginalPrunedSeqs => Fixtures::assert_samples::<ByDevice<ByDevice<u64>>>,
        Singleton::DuePublication | Singleton::WasCopied | Singleton::UnfinishedRestore => {
            Fixtures::assert_samples::<bool>
        }
        Singleton::InitialSyncs => Fixtures::assert_samples::<v3::peers::InitialSyncs>,
        Singleton::Evictions => assert_tagged_samples::<delivery::evictions::StoredEvictions>,
        Singleton::Answers => Fixtures::assert_samples::<ByDevice<delivery::transfers::Answer>>,
        Singleton::RewindBackoffs => {
            Fixtures::assert_samples::<ByDevice<delivery::transfers::RewindBackoff>>
        }
        Singleton::RequestedReleaseSeqs => {
            Fixtures::assert_samples::<v3::evictions::ByMailbox<u64>>
        }
        Singleton::SparedCopies => {
            Fixtures::assert_samples::<v3::evictions::ByMailbox<Vec<(u64, u64)>>>
        }
        Singleton::UnreportedRejections => {
            Fixtures::assert_samples::<changes::UnreportedRejections>
        }
        Singleton::Completeness => assert_tagged_samples::<completeness::StoredCompleteness>,
        Singleton::ReadProgress => assert_tagged_samples::<mailbox::reader::ReadProgress>,
        Singleton::Checkpoint => assert_tagged_samples::<mailbox::reader::StoredCheckpoint>,
        Singleton::RepairRequests => assert_tagged_samples::<delivery::repair::StoredRepair>,
        Singleton::Recovery => Fixtures::assert_samples::<v3::completeness::StoredRecovery>,
        Singleton::RelayLosses => Fixtures::assert_samples::<v3::completeness::RelayLosses>,
        Singleton::Restores => Fixtures::assert_samples::<v3::completeness::Restores>,
        Singleton::InheritedTransitions => Fixtures::assert_samples::<Vec<roster::Transition>>,
        Singleton::ReplayEpoch | Singleton::HeadsEpoch | Singleton::SentTokenEpoch => {
            Fixtures::assert_samples::<Option<u64>>
        }
        Singleton::RelayKey => Fixtures::assert_samples::<Option<StoredRelayKey>>,
        Singleton::UnreportedDeletions | Singleton::ReportedEnds => {
            Fixtures::assert_samples::<BTreeSet<RecordId>>
        }
        Singleton::Predecessors => Fixtures::assert_samples::<BTreeMap<RecordId, RecordId>>,
        Singleton::Deferrals => Fixtures::assert_samples::<ByDevice<history::Deferral>>,
        Singleton::Keys => Fixtures::assert_samples::<history::StoredKeys>,
        Singleton::UnprovenRecords => Fixtures::assert_samples::<history::UnprovenRecords>,
        Singleton::CommonSeqs => Fixtures::assert_samples::<BTreeMap<RecordId, u64>>,
        Singleton::UnconfirmedRejection => {
            Fixtures::assert_samples::<Option<(ChangeId, Rejection)>>
        }
        Singleton::ReadPosition => {
            Fixtures::assert_samples::<Option<(u64, DeviceId, sorrel_wire::CellId)>>
        }
        Singleton::ProbedPeers => Fixtures::assert_samples::<BTreeSet<DeviceId>>,
        Singleton::PartialMessages => {
            Fixtures::assert_samples::<delivery::transfers::PartialMessages>
        }
        Singleton::TransferRefusals => {
            Fixtures::assert_samples::<ByDevice<sorrel_wire::mailbox::RefusalReason>>
        }
        Singleton::SlowLink | Singleton::LinkSpeed => {
            Fixtures::assert_samples::<transport::session::SlowLink>
        }
        Singleton::HistorySeqs => {
            Fixtures::assert_samples::<ByDevice<delivery::outbox::HistorySeqs>>
        }
        Singleton::RewoundSeqs => Fixtures::assert_samples::<ByDevice<Vec<u64>>>,
        Singleton::Roster => Fixtures::assert_samples::<roster::StoredRoster>,
        Singleton::Changes => Fixtures::assert_samples::<changes::StoredChanges>,
        Singleton::Reader => Fixtures::assert_samples::<v3::reader::StoredReader>,
        Singleton::Reassembly => Fixtures::assert_samples::<delivery::reassembly::StoredReassembly>,
        Singleton::HeadRequests => {
            Fixtures::assert_samples::<ByDevice<delivery::reassembly::HeadRequest>>
        }
        Singleton::History => Fixtures::assert_samples::<history::StoredHistory>,
        Singleton::Outbox => Fixtures::assert_samples::<delivery::outbox::StoredOutbox>,
        Singleton::Exchange => Fixtures::assert_samples::<ByDevice<peers::exchange::PeerExchange>>,
        Singleton::Links => Fixtures::assert_samples::<mailbox::links::StoredLinks>,
        Singleton::Liveness => Fixtures::assert_samples::<ByDevice<v3::peers::PeerLiveness>>,
        Singleton::Repair => Fixtures::assert_samples::<v3::repair::StoredRepair>,
        Singleton::Transfers => Fixtures::assert_samples::<v3::evictions::StoredTransfers>,
        Singleton::Custody => Fixtures::assert_samples::<BTreeMap<BranchId, custody::Takeover>>,
        Singleton::Releases => Fixtures::assert_samples::<ByDevice<Vec<custody::Task>>>,
        Singleton::Shares => Fixtures::assert_samples::<custody::StoredShares>,
        Singleton::EnteredEpoch => Fixtures::assert_samples::<Option<(u64, DeviceId)>>,
        Singleton::Import => Fixtures::assert_samples::<legacy::v1::StoredImport>,
        Singleton::LaterEntries => {
            Fixtures::assert_samples::<Option<legacy::v1::LaterEntriesWatch>>
        }
        Singleton::JoinRequests => Fixtures::assert_samples::<Option<BTreeSet<DeviceId>>>,
        Singleton::UnprovenSeqs => Fixtures::assert_samples::<Option<ByDevice<u64>>>,
        Singleton::BacklogOrder => Fixtures::assert_samples::<delivery::portions::BacklogOrder>,
        Singleton::UnorderedBytes | Singleton::FittingCells => Fixtures::assert_samples::<u64>,
        Singleton::PackedSeqs => Fixtures::assert_samples::<ByDevice<u64>>,
        Singleton::FirstEpochReplay => Fixtures::assert_samples::<bool>,
        Singleton::AwaitedConfirmations | Singleton::ExcludedSenders | Singleton::HeardPeers => {
            Fixtures::assert_samples::<BTreeSet<DeviceId>>
        }
        Singleton::PushRegistration => {
            Fixtures::assert_samples::<peers::wake_ups::StoredRegistration>
        }
        Singleton::WakeTickets => Fixtures::assert_samples::<ByDevice<WakeTicket>>,
        Singleton::WakeUps => Fixtures::assert_samples::<ByDevice<peers::wake_ups::PeerWakeUps>>,
    }
}

/// Like [`select_singleton_check`]. Returns `None` for a table without one encoded type.
fn select_table_check(table: Table) -> Option<SampleCheck> {
    Some(match table {
        Table::Payload | Table::Singleton | Table::QueuedRecord | Table::RequeuedRecord => {
            return None;
        }
        Table::Deletion => Fixtures::assert_samples::<history::StoredDeletion>,
        Table::ListedRecord => Fixtures::assert_samples::<history::ListedRecord>,
        Table::ErasedPayload => Fixtures::assert_samples::<history::ErasedPayload>,
        Table::LateDuplicate => Fixtures::assert_samples::<BlobId>,
        Table::DeletionQueue => Fixtures::assert_samples::<delivery::deletion_queue::QueuedRecord>,
        Table::QuarantinedDeletion => {
            Fixtures::assert_samples::<delivery::quarantine::QuarantinedDeletion>
        }
        Table::Version => Fixtures::assert_samples::<u32>,
        Table::Identities => Fixtures::assert_samples::<base::identities::Profile>,
        Table::Record | Table::Orphan => Fixtures::assert_samples::<StoredRecord>,
        Table::Inbox => Fixtures::assert_samples::<(Cursor, StoredContent)>,
        Table::FirstBlob => Fixtures::assert_samples::<Vec<BlobId>>,
        Table::FirstBlobIndex | Table::SendKeyIndex => Fixtures::assert_samples::<IndexPage>,
        Table::PackedRecords => Fixtures::assert_samples::<Vec<history::PackedRun>>,
        Table::Peer => assert_tagged_samples::<peers::peer_table::PeerRecord>,
        Table::Alias => Fixtures::assert_samples::<(RecordId, history::Alias)>,
        Table::SendKey => Fixtures::assert_samples::<BlobId>,
        Table::Partial => Fixtures::assert_samples::<delivery::reassembly::Partial>,
        Table::Fragment => Fixtures::assert_samples::<Fragments>,
        Table::CompletedMessages => {
            Fixtures::assert_samples::<Vec<delivery::reassembly::MessageDigest>>
        }
        Table::Stream => Fixtures::assert_samples::<history::Stream>,
        Table::StatedSeqs => Fixtures::assert_samples::<history::StatedSeqs>,
        Table::Epoch => Fixtures::assert_samples::<Epoch>,
        Table::TokenSession => Fixtures::assert_samples::<(u32, u32)>,
        Table::Spool => Fixtures::assert_samples::<Vec<(MessageId, Fragments)>>,
        Table::ImportedCell => Fixtures::assert_samples::<Cell>,
        Table::ImportedRecord => Fixtures::assert_samples::<legacy::v1::ImportedRecord>,
    })
}

/// A file's name has the number that starts the key, so it pins that too.
fn assert_value_samples(fixtures: &Fixtures, singletons: &[Singleton], tables: &[Table]) {
    for &singleton in singletons {
        let name = format!("singleton-{}-{singleton:?}.txt", singleton as u8);
        select_singleton_check(singleton)(fixtures, &name.to_lowercase());
    }
    for &table in tables {
        if let Some(check) = select_table_check(table) {
            let name = format!("table-{}-{table:?}.txt", table as u8);
            check(fixtures, &name.to_lowercase());
        }
    }
}

#[test]
fn decodes_version_2_values() {
    let fixtures = Fixtures::for_superseded_version("device-entries", 2);
    assert_value_samples(&fixtures, &ALL_SINGLETONS[..23], &ALL_TABLES[..16]);
}

#[test]
fn decodes_version_3_values() {
    let fixtures = Fixtures::for_superseded_version("device-entries", 3);
    assert_value_samples(&fixtures, &ALL_SINGLETONS[..62], &ALL_TABLES[..17]);
}

#[test]
fn decodes_version_4_values() {
    let fixtures = Fixtures::for_superseded_version("device-entries", 4);
    assert_value_samples(&fixtures, &ALL_SINGLETONS[..78], &ALL_TABLES[..25]);
}

#[test]
fn decodes_version_5_values() {
    let fixtures = Fixtures::new("device-entries", 5);
    assert_value_samples(&fixtures, ALL_SINGLETONS, ALL_TABLES);
}

#[test]
fn decodes_tagged_statuses() {
    let encoding = sorrel_fixtures::Encoding {
        encode: message::Status::encode,
        decode: message::Status::decode,
    };
    Fixtures::new("device-messages", 3).assert_encoded_samples("status.txt", &[], &encoding);
}

#[test]
fn decodes_version_2_messages_and_slot_values() {
    let fixtures = Fixtures::new("device-messages", 2);
    for fixtures in [
        Fixtures::for_superseded_version("device-messages", 2),
        Fixtures::new("device-messages", 3),
    ] {
        fixtures.assert_samples::<message::RecordBatch>("records.txt");
    }
    Fixtures::new("device-messages", 3).assert_samples::<history::DeletionList>("deletion.txt");
    fixtures.assert_samples::<history::Trailer>("trailer.txt");
    fixtures.assert_samples::<history::AliasTrailer>("alias-trailer.txt");
    fixtures.assert_samples::<legacy::v2::EncodedStatus>("status.txt");
    fixtures.assert_samples::<message::Report>("report.txt");
    fixtures.assert_samples::<legacy::v2::EncodedTrailer>("recovery-trailer.txt");
    fixtures.assert_samples::<Vec<roster::Transition>>("transitions.txt");
    fixtures.assert_samples::<Entry>("entry.txt");
    fixtures.assert_samples::<(legacy::v1::FirstEntry, Signature)>("first-entry.txt");
    fixtures.assert_samples::<GroupId>("reservation.txt");
    Fixtures::new("device-messages", 3)
        .assert_samples::<message::ReservationNote>("reservation-note.txt");
    fixtures.assert_samples::<WakeTicket>("published-ticket.txt");
    fixtures.assert_samples::<SealedWelcome>("sealed-welcome.txt");
    fixtures.assert_samples::<legacy::v1::SignedWelcome>("signed-welcome.txt");
    fixtures.assert_samples::<Signature>("removal-notice.txt");
    fixtures.assert_samples::<Vec<legacy::v1::OldEntry>>("join-request.txt");
    fixtures.assert_samples::<Welcome>("welcome.txt");
}

/// Blobs 2 and 4 take three cells.
fn generate_blobs() -> [Bytes; 6] {
    [1, 2, 3, 4, 5, 6].map(|seq| vec![seq; if matches!(seq, 2 | 4) { 2400 } else { 3 }].into())
}

fn list_entries(process: &TestDevice) -> Entries {
    process.device.get_storage().list_entries()
}

fn list_tables(entries: &Entries) -> BTreeSet<u8> {
    entries.iter().map(|(key, _)| key[0]).collect()
}

/// Returns a relay, and the entries of:
///
/// - a founder with a queued blob;
/// - a dormant device that has stopped in the middle of a drain, and has not seen the last addition;
/// - a backup of the dormant device;
/// - the added device, which has not read its welcome.
fn create_stopped_group() -> (TestRelay, [Entries; 4]) {
    let mut relay = TestRelay::default();
    let [mut founder, mut dormant_device, added] =
        [true, false, false].map(|is_founder| relay.create_device(is_founder));
    let [dormant_code, added_code] =
        [&dormant_device, &added].map(|process| process.device.get_link_code().unwrap());
    founder.device.add_device(&dormant_code, true).unwrap();
    founder.device.send(None, "delivered".into()).unwrap();
    relay.run_devices(&mut [&mut founder, &mut dormant_device]);
    relay.delete_slots();
    let backup = list_entries(&dormant_device);

    for blob in generate_blobs() {
        founder.device.send(None, blob).unwrap();
    }
    relay.run_devices(&mut [&mut founder]);
    // A new connection acks its backlog at once, which leaves a token.
    let mut dormant_device = relay
        .open_device(dormant_device.device.get_storage())
        .unwrap();
    let is_interrupted = |entries: &Entries| {
        let tables = [Table::Orphan, Table::Partial].map(|table| table as u8);
        list_tables(entries).is_superset(&tables.into())
    };
    while !is_interrupted(&list_entries(&dormant_device)) {
        assert!(relay.run_commit(&mut dormant_device));
    }
    founder.device.add_device(&added_code, false).unwrap();
    relay.run_devices(&mut [&mut founder]);
    founder.device.send(Some("key"), "queued".into()).unwrap();
    founder.commit();
    let [founder, dormant_device, added] = [&founder, &dormant_device, &added].map(list_entries);
    (relay, [founder, dormant_device, backup, added])
}

fn load_stopped_group(version: u32) -> (TestRelay, [Entries; 4]) {
    let fixtures = match version {
        FORMAT_VERSION => Fixtures::new("device-entries", version),
        _ => Fixtures::for_superseded_version("device-entries", version),
    };
    let bytes = fixtures.read_file("group.bin", || codec::encode(&create_stopped_group()));
    codec::decode(&bytes).unwrap()
}

fn read_version(entries: &Entries) -> u32 {
    codec::decode(&entries[0].1).unwrap()
}

#[test]
fn continues_version_2_group() {
    assert_group_continues(2);
}

#[test]
fn continues_version_3_group() {
    assert_group_continues(3);
}

#[test]
fn continues_version_4_group() {
    assert_group_continues(4);
}

#[test]
fn continues_version_5_group() {
    assert_group_continues(5);
}

/// The copies of one directory may run different releases.
#[test]
fn derives_version_4_salts_of_keyed_blobs() {
    let [position_salt, directory_salt] = [false, true].map(|is_drained| {
        let (mut relay, [entries, ..]) = load_stopped_group(3);
        let mut founder = (relay.open_device(&SharedStorage::from_entries(entries))).unwrap();
        if is_drained {
            relay.run_devices(&mut [&mut founder]);
        }
        let receipt = founder.device.send(Some("new"), "blob".into()).unwrap();
        founder.commit();
        let records =
            (list_entries(&founder).into_iter()).filter(|(key, _)| key[0] == Table::Record as u8);
        let mut records = records.map(|(_, value)| codec::decode::<StoredRecord>(&value).unwrap());
        let record = records.find(|record| record.id.position.seq == receipt.seq);
        record.unwrap().payload_salt.unwrap()
    });
    Fixtures::new("device-entries", 4).assert_vectors(
        "salts.txt",
        &[
            ("before the first drain", &position_salt),
            ("after it", &directory_salt),
        ],
    );
}

#[test]
fn derives_the_version_5_salt_of_a_keyed_replacement() {
    let (mut relay, [entries, ..]) = load_stopped_group(3);
    let mut founder = (relay.open_device(&SharedStorage::from_entries(entries))).unwrap();
    relay.run_devices(&mut [&mut founder]);
    let mut send = |key, replaces| {
        let options = SendOptions {
            replaces,
            ..SendOptions::from_key(Some(key))
        };
        (founder.device.send_with_options("blob".into(), &options))
            .unwrap()
            .id
    };
    let replaced_ids = vec![send("second", Vec::new()), send("first", Vec::new())];
    let key = Key::new(Table::Record).with_record(send("new", replaced_ids));
    founder.commit();

    let entries = BTreeMap::from_iter(list_entries(&founder));
    let record: StoredRecord = codec::decode(&entries[&*key]).unwrap();
    let salt = record.payload_salt.unwrap();
    Fixtures::new("device-entries", 5).assert_vectors("replacement-salt.txt", &[("salt", &salt)]);
}

/// The original signs with the directory's salts, and its backup with those of version 3 and aliases.
#[test]
fn recognizes_every_repeated_key_of_an_offline_version_3_backup() {
    const BLOB_COUNT: usize = 4100;
    let (mut relay, [entries, ..]) = load_stopped_group(3);
    let storage = SharedStorage::from_entries(entries);
    let mut backup = relay.open_device(&storage).unwrap();
    for index in 0..BLOB_COUNT {
        backup
            .device
            .send(Some(&index.to_string()), "blob".into())
            .unwrap();
    }
    backup.commit();
    let list_hash_keys = |entries: Entries| {
        let rows = entries
            .into_iter()
            .filter(|(key, _)| key[0] == Table::FirstBlobIndex as u8);
        let pages = rows.map(|(_, value)| codec::decode::<IndexPage>(&value).unwrap());
        let entries = pages.flat_map(IndexPage::into_values).flatten();
        BTreeSet::from_iter(entries.map(|(digest, _)| digest))
    };
    let (mut relay, [entries, ..]) = load_stopped_group(3);
    let mut original = (relay.open_device(&SharedStorage::from_entries(entries))).unwrap();
    relay.run_devices(&mut [&mut original]);
    for index in 0..BLOB_COUNT {
        original
            .device
            .send(Some(&index.to_string()), "blob".into())
            .unwrap();
    }
    original.commit();

    let [backup_keys, original_keys] =
        [&backup, &original].map(|process| list_hash_keys(list_entries(process)));

    assert_eq!(backup_keys.intersection(&original_keys).count(), BLOB_COUNT);
}

#[test]
fn reads_version_3_inbox_entries_as_current_kinds() {
    let (author, data) = (create_identity(1), Bytes::from("blob"));
    let database: &mut Database = &mut Database::new(MemoryStorage::default());
    let ((header, _), salt) = (sign_record(&author, Position::default(), &data), [0; 16]);
    let payload_hash = base::record::compute_payload_hash(&salt, &data);
    let record = StoredRecord::new(header, payload_hash, salt, Origin::Holder);
    record.save(Table::Record, database).unwrap();
    (database.put_bytes(record.get_key(Table::Payload), data.clone())).unwrap();
    // The variant's index, and its fields.
    let (recovered_blob, lost_history) = (codec::encode(&(0_u8, record.id, true)), vec![2]);
    let mut inbox = InboxBounds::default();
    for bytes in [recovered_blob, lost_history] {
        (inbox.append(database, codec::decode(&bytes).unwrap())).unwrap();
    }

    let entries = inbox.read(database, Cursor::default(), 2).unwrap();

    let expected_contents = [
        InboxContent::Backfill {
            id: record.id,
            sender: author.device_id,
            seq: 1,
            data,
            may_be_duplicate: false,
        },
        InboxContent::LostHistory {
            cause: LossCause::Unrecorded,
        },
    ];
    let contents = entries.into_iter().map(|entry| entry.content);
    assert_eq!(Vec::from_iter(contents), expected_contents);
}

#[test]
fn reads_version_2_entries_without_writing() {
    let (mut relay, [_, entries, ..]) = load_stopped_group(2);
    let storage = SharedStorage::from_entries(entries.clone());

    let mut process = relay.open_device(&storage).unwrap();

    assert!(!process.list_inbox().is_empty());
    assert_eq!(storage.list_entries(), entries);
}

/// It covers the layout of the keys, and the derivations of the mailboxes, the tokens and the links.
fn assert_group_continues(version: u32) {
    let (mut relay, entries) = load_stopped_group(version);
    assert_eq!(entries.each_ref().map(read_version), [version; 4]);
    let tables = BTreeSet::from_iter(entries.iter().flat_map(list_tables));
    // The others need a long backlog or a device of version 1, and are only scanned.
    let expected_tables = ALL_TABLES[..13].iter().map(|&table| match table {
        Table::SendKey if version >= 5 => Table::SendKeyIndex as u8,
        table => table as u8,
    });
    assert!(tables.is_superset(&expected_tables.collect()));
    let [mut founder, mut dormant_device, mut backup, mut added] = entries.map(|entries| {
        relay
            .open_device(&SharedStorage::from_entries(entries))
            .unwrap()
    });
    let founder_id = founder.device.get_device_id();
    let mut expected_blobs = [&["delivered".into()], &generate_blobs()[..]].concat();

    // The founder is still closed, so it cannot repair what the dormant device fails to read.
    relay.run_devices(&mut [&mut dormant_device]);
    assert_eq!(dormant_device.list_blobs_from(founder_id), expected_blobs);
    assert_eq!(
        dormant_device.device.get_sync_state(),
        SyncState::Synced {
            members: 3,
            deferred_count: 0
        }
    );
    let mut processes = [&mut founder, &mut dormant_device, &mut backup, &mut added];
    relay.run_devices(&mut processes);

    expected_blobs.push("queued".into());
    for (index, process) in processes.into_iter().enumerate() {
        let mut events = process.events.iter();
        assert_eq!(
            events.any(|event| matches!(event, Event::Restored { .. })),
            index == 2
        );
        assert_eq!(
            process.device.get_sync_state(),
            SyncState::Synced {
                members: 4,
                deferred_count: 0
            }
        );
        assert_eq!(read_version(&list_entries(process)), FORMAT_VERSION);
        assert!(index == 0 || process.list_blobs_from(founder_id) == expected_blobs);
    }
    assert!(
        founder
            .device
            .send(Some("key"), "queued".into())
            .unwrap()
            .is_repeat
    );
}

/// The original has not run again, so only its stored token shows that the backup is one.
#[test]
fn recognizes_foreign_version_2_token() {
    let (mut relay, [_, _, backup, _]) = load_stopped_group(2);
    let mut backup = relay
        .open_device(&SharedStorage::from_entries(backup))
        .unwrap();

    relay.run_devices(&mut [&mut backup]);

    assert!(
        backup
            .events
            .iter()
            .any(|event| matches!(event, Event::Restored { .. }))
    );
}

#[test]
fn parses_version_2_cell_of_each_kind() {
    let kinds = std::iter::successors(Some(MessageKind::Original), |kind| match kind {
        MessageKind::Original => Some(MessageKind::Status),
        MessageKind::Status => Some(MessageKind::Transfer),
        MessageKind::Transfer => None,
    });
    let key = CellKey::new(&Secret([1; 32]), DeviceId([2; 16]));
    let seal_cell = |kind| {
        let mut message = OutgoingMessage::new(kind, Secret([3; 32]), vec![vec![4; 1000].into()]);
        message.report = "report".into();
        let (sealer, rng) = (CellSealer::new(key.clone()), &mut StdRng::seed_from_u64(1));
        message.seal_cell(1, &create_address(), &sealer, rng)
    };
    let describe_cell = |cell: &Cell| {
        let fragment = Fragment::parse(key.open(cell).unwrap()).unwrap();
        (
            cell.id,
            format!("{:?}", fragment.header),
            fragment.data,
            fragment.report,
        )
    };
    let expected_cells = Vec::from_iter(kinds.map(seal_cell));
    let fixtures = Fixtures::new("device-messages", 2);
    let bytes = fixtures.read_file("cells.bin", || codec::encode(&expected_cells));

    let cells: Vec<Cell> = codec::decode(&bytes).unwrap();
    let [actual, expected] =
        [cells, expected_cells].map(|cells| Vec::from_iter(cells.iter().map(describe_cell)));
    assert_eq!(actual, expected);
}

#[test]
fn completes_version_2_key_exchange() {
    let (secret, now, rng) = (Secret([1; 32]), Instant(0), &mut StdRng::seed_from_u64(1));
    let bytes = Fixtures::new("device-messages", 2).read_file("key-exchange.bin", || {
        let [mut initiator, mut responder] = [(); 2].map(|()| Link::default());
        initiator.start_offer(now, rng);
        responder.apply_summary(&initiator.summarize(), &secret, now, rng);
        codec::encode(&(
            initiator,
            responder.summarize(),
            responder.iterate_secrets().next(),
        ))
    });
    let (mut initiator, answer, expected_secret): (Link, LinkSummary, Option<Secret>) =
        codec::decode(&bytes).unwrap();

    initiator.apply_summary(&answer, &secret, now, rng);

    assert!(initiator.iterate_secrets().eq([&expected_secret.unwrap()]));
}

fn create_address() -> Address {
    Address::new(WriteKey([5; 32]), Some(0))
}

/// Returns the address of `slot` and a hash of `value`.
fn describe_claim(slot: &Slot, value: &SlotValue) -> Vec<u8> {
    let hash = blake3::hash(value.as_ref());
    [&slot.get_address().mailbox_id.0[..], hash.as_bytes()].concat()
}

#[test]
fn derives_version_2_slot_values_keys_and_identifiers() {
    let ([founder, added], mut roster) = ([1, 2].map(create_identity), Roster::default());
    let database: &mut Database = &mut Database::new(MemoryStorage::default());
    let group_id = GroupId([3; 16]);
    let welcome = Welcome {
        group_id,
        epoch: 0,
        secret: Secret([4; 32]),
        members: vec![Member::new(founder.public_identity.clone(), true)],
    };
    let welcome_slot = Slot::for_welcome(&added.public_identity);
    let welcome_value = welcome_slot.seal(&welcome.seal(&added.public_identity));
    roster.start(welcome, database).unwrap();
    let epoch = Epoch::load(0, database).unwrap();
    let (entry_slot, reservation_slot) = (
        epoch.get_slot(1),
        Slot::for_reservation(&added.public_identity),
    );
    let (public_identity, may_change_roster) = (added.public_identity.clone(), true);
    let change = (
        ChangeId([5; 16]),
        Change::Add {
            public_identity,
            may_change_roster,
        },
    );
    let entry_value = roster.propose(&founder, change, &Secret([6; 32]), &entry_slot);

    let (header, _) = sign_record(&founder, Position::default(), b"blob");
    let record = StoredRecord::new(header, [7; 32], [8; 16], Origin::Holder);
    let history = history::History::default();
    let release_keys = [
        delivery::outbox::derive_original_keys(&record, &history, Secret([9; 32])),
        delivery::transfers::derive_redeposit_keys(&founder, 1, &record, &history),
    ];
    let [original_key, redeposit_key] =
        release_keys.map(|keys| keys.iterate_release_keys(&create_address()).next().unwrap());
    let mut inbox = InboxBounds::default();
    inbox.append(database, StoredContent::LostHistory).unwrap();
    let cursor = inbox.read(database, Cursor::default(), 1).unwrap()[0].cursor;

    Fixtures::new("device-messages", 2).assert_vectors(
        "derivations.txt",
        &[
            ("entry", &describe_claim(&entry_slot, &entry_value.unwrap())),
            (
                "reservation",
                &describe_claim(&reservation_slot, &reservation_slot.seal(&group_id)),
            ),
            ("welcome", &describe_claim(&welcome_slot, &welcome_value)),
            (
                "mailbox ID",
                &roster
                    .derive_address(&epoch, founder.device_id)
                    .mailbox_id
                    .0,
            ),
            (
                "read proof",
                &codec::encode(&epoch.prove_ownership(&founder)),
            ),
            ("release key of an original", &original_key.0),
            ("release key of a redeposit", &redeposit_key.0),
            ("cursor of a loss", &codec::encode(&cursor)),
        ],
    );
}

/// The members of a group of version 1 may be upgraded to different releases.
#[test]
fn follows_version_2_first_entry() {
    let [first, second] = [1, 2].map(create_identity);
    let entries = found_group(&[&first, &second]);
    let bytes = Fixtures::new("device-messages", 2).read_file("upgraded-relay.bin", || {
        let mut relay = TestRelay::default();
        let mut first = relay
            .open_device(&build_storage(&first, &entries, &[]))
            .unwrap();
        first.device.send(None, "upgraded".into()).unwrap();
        relay.run_devices(&mut [&mut first]);
        codec::encode(&relay)
    });
    let mut relay: TestRelay = codec::decode(&bytes).unwrap();
    let mut second = relay
        .open_device(&build_storage(&second, &entries, &[]))
        .unwrap();

    relay.run_devices(&mut [&mut second]);

    assert_eq!(second.list_blobs_from(first.device_id), ["upgraded"]);
}
