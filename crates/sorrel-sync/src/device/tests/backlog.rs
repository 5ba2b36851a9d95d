//! A backlog that takes many commits and connections.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use sorrel_wire::{Cell, CellId, codec};

use super::fixture::{Fixture, sign_removal};
use crate::Event;
use crate::database::{Key, Table};
use crate::device::reassembly::MAX_UNSWEPT_CONTROL_FRAGMENTS;
use crate::device::spool::MAX_SPOOL_BYTES;
use crate::envelope::{CellKey, CellSealer, FragmentHeader, MessageKind};
use crate::identity::Identity;
use crate::message::{
    AcceptedHeaders, PayloadCopy, RecordBatch, RecordCopy, RepairRequest, TransferPart,
};
use crate::peer::OpenRepair;
use crate::record::{Position, RecordHeader, compute_payload_hash};
use crate::storage::Storage;

/// Five buckets and several steps of the spool.
const BLOB_COUNT: u64 = 9000;

fn generate_blob(seq: u64) -> Vec<u8> {
    let repeat_count = match seq % 100 {
        0 if seq.is_multiple_of(1000) => 20_000,
        0 => 1000,
        1..10 => 200,
        _ => 1,
    };
    seq.to_be_bytes().repeat(repeat_count)
}

/// Returns the cells in random order with duplicates, and the position of each record.
fn seal_backlog(fixture: &mut Fixture, author: &Identity) -> (Vec<Cell>, Vec<Position>) {
    let (mut cells, mut positions) = (Vec::new(), Vec::new());
    for seq in 1..=BLOB_COUNT {
        let parent = positions.last().copied().unwrap_or_default();
        let (record_cells, position) =
            fixture.seal_successor(author, author, parent, &generate_blob(seq));
        cells.extend(record_cells);
        positions.push(position);
    }
    cells.extend_from_within(..1000);
    cells.shuffle(&mut StdRng::seed_from_u64(1));
    (cells, positions)
}

fn assert_inbox_has(fixture: &mut Fixture, blob_count: u64) {
    let mut entries = Vec::<crate::InboxEntry>::new();
    while let cursor = entries.last().map(|entry| entry.cursor)
        && let page @ [_, ..] = &fixture.device.read_inbox(cursor, usize::MAX).unwrap()[..]
    {
        entries.extend_from_slice(page);
    }
    let blobs = entries.iter().map(|entry| (entry.seq, entry.data.to_vec()));
    assert!(blobs.eq((1..=blob_count).map(|seq| (seq, generate_blob(seq)))));
}

#[test]
fn applies_shuffled_backlog_in_steps_once_and_in_order() {
    let (mut fixture, peers) = Fixture::join_group();
    let (mut cells, _) = seal_backlog(&mut fixture, &peers.founder);
    cells.extend(fixture.seal_status(&peers.founder, |status| status.is_full = true));
    for cells in cells.chunks(700) {
        fixture.push_cells(cells, false);
    }
    assert_inbox_has(&mut fixture, 0);
    let is_synced = |fixture: &mut Fixture| {
        let events: Vec<_> = std::iter::from_fn(|| fixture.device.poll_event()).collect();
        events.contains(&Event::Synced { members: 3 })
    };

    // Two connections end with the spool partly applied.
    for _ in 0..2 {
        fixture.push_cells(&[], true);
        assert!(!is_synced(&mut fixture) && !fixture.device.is_idle());
    }
    assert!((1..BLOB_COUNT).contains(&fixture.device.get_status().unwrap().inbox_count));
    while !is_synced(&mut fixture) {
        assert!(fixture.device.poll_timeout().unwrap().as_millis() <= 1);
        fixture.accept_subscriptions();
    }

    assert_inbox_has(&mut fixture, BLOB_COUNT);
    for prefix in [Table::RecordSpool, Table::FragmentSpool, Table::Orphan].map(Key::new) {
        let storage = &mut fixture.device.database.storage;
        let remainder = storage.scan(&prefix, &prefix.get_prefix_end(), 1);
        assert_eq!(remainder.unwrap(), []);
    }
}

#[test]
fn applies_only_records_that_removal_in_same_backlog_keeps() {
    let (mut fixture, peers) = Fixture::join_group();
    let (mut cells, positions) = seal_backlog(&mut fixture, &peers.other);
    let removal = sign_removal(&peers.founder, &peers.other, &[], |cutoff| {
        (cutoff.heads, cutoff.contiguous_seq) = (vec![positions[9]], 10);
    });
    cells.extend(fixture.seal_introduction(&[removal]));
    for cells in cells.chunks(700) {
        fixture.push_cells(cells, false);
    }

    fixture.deliver_cells(Vec::new());

    assert_inbox_has(&mut fixture, 10);
}

#[test]
fn applies_blob_that_follows_its_pruned_record_in_backlog() {
    let (mut fixture, peers) = Fixture::join_group();
    let (holder_id, author, blob) = (peers.founder.device_id, &peers.other, generate_blob(1));
    fixture.device.state.get_peer_mut(holder_id).repair.request = Some(OpenRepair {
        request: RepairRequest {
            nonce: 1,
            ranges: Default::default(),
            accepted_headers: AcceptedHeaders::All,
        },
        ranges_digest: [0; 16],
        progressed_at: Default::default(),
        silence: Default::default(),
        received_indexes: Default::default(),
        last_part: None,
    });
    let payload_hash = compute_payload_hash(&[0; 16], &blob);
    let header = RecordHeader::sign(
        author,
        Position::default(),
        blob.len() as u32,
        &payload_hash,
    );
    let batch = codec::encode(&RecordBatch {
        part: Some(TransferPart {
            nonce: 1,
            index: 0,
            outcome: None,
        }),
        records: vec![RecordCopy {
            header,
            payload: PayloadCopy::Pruned(payload_hash),
            share: None,
        }],
    });
    let secret = peers
        .founder
        .derive_shared_secret(fixture.get_card())
        .unwrap();
    let pruned_cells = fixture.seal_message(&secret, MessageKind::Records, batch);
    fixture.push_cells(&pruned_cells, false);
    let (cells, _) = fixture.seal_successor(author, author, Position::default(), &blob);

    fixture.push_cells(&cells, true);

    assert_inbox_has(&mut fixture, 1);
}

#[test]
fn bounds_spool_while_relay_replays_backlog() {
    let (mut fixture, peers) = Fixture::join_group();
    let (cells, _) = seal_backlog(&mut fixture, &peers.founder);
    // Earlier replays have left room for a part of the backlog.
    fixture.device.state.core.spool.size_bytes = MAX_SPOOL_BYTES - 1_000_000;
    let [first_bytes, second_bytes] = [(); 2].map(|()| {
        for cells in cells.chunks(700) {
            fixture.push_cells(cells, false);
        }
        let (start, last) = (Key::new(Table::RecordSpool), Key::new(Table::FragmentSpool));
        let storage = &mut fixture.device.database.storage;
        let entries = storage
            .scan(&start, &last.get_prefix_end(), usize::MAX)
            .unwrap();
        entries.iter().map(|(_, value)| value.len()).sum::<usize>()
    });
    assert_eq!(first_bytes, second_bytes);

    fixture.push_cells(&[], true);
    while !fixture.device.is_drained() {
        fixture.accept_subscriptions();
    }
    assert_inbox_has(&mut fixture, BLOB_COUNT);
}

#[test]
fn bounds_incomplete_introductions_during_drain_and_keeps_incomplete_blobs() {
    const PUSH_CELLS: u64 = 2048;
    let (mut fixture, peers) = Fixture::join_group();
    let (mut backlog, _) = seal_backlog(&mut fixture, &peers.founder);
    fixture.device.state.core.spool.size_bytes = MAX_SPOOL_BYTES;
    fixture.push_cells(
        &backlog.split_off(backlog.len() - PUSH_CELLS as usize),
        false,
    );
    let counters = &mut fixture.device.state.core.fragments;
    counters.unswept_control_count = MAX_UNSWEPT_CONTROL_FRAGMENTS - PUSH_CELLS + 1;
    let initial_count = counters.partial_count;

    let secret = &fixture.get_card().introduction_secret;
    let sealer = CellSealer::new(CellKey::new(secret, fixture.device.get_device_id()));
    let mut rng = StdRng::seed_from_u64(2);
    let cells = Vec::from_iter((0..PUSH_CELLS).map(|message_id| {
        let header = FragmentHeader {
            kind: MessageKind::Introduction,
            message_id,
            index: 0,
            count: 2,
        };
        sealer.seal(CellId([0; 16]), header, &[b"entry"], &[], &mut rng)
    }));
    fixture.push_cells(&cells, false);
    assert_eq!(
        fixture.device.state.core.fragments.partial_count,
        initial_count + 128
    );

    for cells in backlog.chunks(700) {
        fixture.push_cells(cells, false);
    }
    fixture.deliver_cells(Vec::new());
    assert_inbox_has(&mut fixture, BLOB_COUNT);
}
