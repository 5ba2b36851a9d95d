//! What a removed device can still make a member do. The founder removes `other` throughout.

use super::fixture::{Fixture, Peers, sign_removal};
use crate::device::outbox::encode_original;
use crate::envelope::MessageKind;
use crate::identity::Secret;
use crate::identity::tests::create_identity;
use crate::message::{BranchSummary, PayloadCopy};
use crate::peer::Standing;
use crate::record::{Position, RecordHash, RecordHeader, compute_payload_hash};
use crate::roster::{Change, Cutoff, Entry, Roster};

fn sign_first_removal(peers: &Peers) -> Entry {
    sign_removal(&peers.founder, &peers.other, &[], |_| {})
}

fn deliver_entries(fixture: &mut Fixture, entries: &[Entry]) {
    let cells = fixture.seal_introduction(entries);
    fixture.deliver_cells(cells);
}

/// Lets the device under test remove `peers.other`. Returns the heads of its cutoff.
fn remove_other(fixture: &mut Fixture, peers: &Peers) -> Vec<Position> {
    fixture.device.remove_device(peers.other.device_id).unwrap();
    fixture.deliver_cells(Vec::new());
    let entries = fixture.device.state.roster.get_entries();
    entries.last().unwrap().get_cutoff().unwrap().heads.clone()
}

fn create_unknown_head(seq: u64) -> Position {
    let hash = RecordHash([7; 32]);
    Position { seq, hash }
}

#[test]
fn stays_member_when_counter_removal_omits_own_addition() {
    for is_one_backlog in [false, true] {
        let (mut fixture, peers) = Fixture::join_group();
        let removal = sign_first_removal(&peers);
        if !is_one_backlog {
            deliver_entries(&mut fixture, std::slice::from_ref(&removal));
        }
        let late_addition = Entry::sign(&peers.other, Change::Add(create_identity(3).card));
        let counter_removal =
            sign_removal(&peers.other, &peers.founder, &peers.entries[..2], |_| {});
        let mut cells = fixture.seal_introduction(&[removal]);
        cells.extend(fixture.seal_status(&peers.other, |status| {
            status.roster_entries = vec![late_addition, counter_removal]
        }));
        fixture.deliver_cells(cells);

        let member_ids: Vec<_> = fixture.device.state.roster.iterate_members().collect();
        assert_eq!(member_ids, [fixture.device.get_device_id()]);
    }
}

#[test]
fn keeps_applied_records_that_counter_removal_claims_to_cover() {
    let (mut fixture, peers) = Fixture::join_group();
    let (cells, head) = fixture.seal_record(&peers.founder, &peers.founder);
    fixture.deliver_cells(cells);
    let counter_removal = sign_removal(&peers.other, &peers.founder, &peers.entries, |cutoff| {
        (cutoff.heads, cutoff.contiguous_seq) = (vec![create_unknown_head(9)], 9)
    });
    deliver_entries(&mut fixture, &[sign_first_removal(&peers), counter_removal]);

    let entries = fixture.device.state.roster.iterate_valid_entries();
    let mut cutoffs = entries.filter_map(|(_, entry)| entry.get_cutoff());
    assert!(cutoffs.any(|cutoff| cutoff.heads.contains(&head)));
}

#[test]
fn stores_one_counter_removal_and_no_void_entry_of_removed_device() {
    let (mut fixture, peers) = Fixture::join_group();
    let mut late_entries = Vec::new();
    for seed in 3..10 {
        let new_device = create_identity(seed);
        late_entries.extend([
            sign_removal(&peers.other, &peers.founder, &peers.entries, |cutoff| {
                cutoff.contiguous_seq = seed.into()
            }),
            sign_removal(&peers.other, &new_device, &[], |_| {}),
            Entry::sign(&peers.other, Change::Add(new_device.card)),
        ]);
    }
    let mut cells = fixture.seal_introduction(&[sign_first_removal(&peers)]);
    cells.extend(fixture.seal_status(&peers.other, |status| status.roster_entries = late_entries));
    fixture.deliver_cells(cells);

    let entries = fixture.device.state.roster.get_entries().iter();
    let authored = entries.filter(|entry| entry.author == peers.other.device_id);
    assert_eq!(authored.count(), 1);
}

#[test]
fn rejects_cutoff_beyond_limits() {
    let edits: [fn(&mut Cutoff); 3] = [
        |cutoff| cutoff.heads = vec![create_unknown_head(u64::MAX)],
        |cutoff| cutoff.heads = (1..=1000).map(create_unknown_head).collect(),
        |cutoff| cutoff.entry_ids = cutoff.entry_ids.repeat(1000),
    ];
    let (_, peers) = Fixture::join_group();
    let mut roster = Roster::from_stored(peers.entries.to_vec());
    for edit in edits {
        let removal = sign_removal(&peers.other, &peers.founder, &peers.entries, edit);
        assert!(!roster.merge_entries([removal]));
    }
}

#[test]
fn ignores_aggregate_of_removed_device() {
    let (mut fixture, peers) = Fixture::join_group();
    let (cells, head) = fixture.seal_record(&peers.other, &peers.other);
    fixture.deliver_cells(cells);
    let removal = sign_removal(&peers.founder, &peers.other, &[], |cutoff| {
        cutoff.heads = vec![head]
    });
    let roster = Roster::from_stored([&peers.entries[..], std::slice::from_ref(&removal)].concat());
    let author = peers.other.device_id;
    let mut cells = fixture.seal_introduction(&[removal]);
    cells.extend(fixture.seal_status(&peers.other, |status| {
        // No lag means that every member has acknowledged `head`.
        let lags = Some(Vec::new());
        status.report.roster_digest = roster.get_digest();
        status.report.summaries = vec![BranchSummary { author, head, lags }];
    }));
    fixture.deliver_cells(cells);

    let cursor = fixture.device.read_inbox(None, 1).unwrap()[0].cursor;
    assert_eq!(fixture.device.prune(Some(cursor)).unwrap(), 0);
}

#[test]
fn stores_no_record_from_removed_device() {
    let (mut fixture, peers) = Fixture::join_group();
    deliver_entries(&mut fixture, &[sign_first_removal(&peers)]);
    for author in [&peers.other, &create_identity(3)] {
        let (cells, _) = fixture.seal_record(&peers.other, author);
        fixture.deliver_cells(cells);
    }
    let streams = fixture.device.state.streams.values();
    assert_eq!(streams.map(|stream| stream.orphan_count).sum::<u64>(), 0);
}

#[test]
fn accepts_kept_record_that_arrives_after_removal() {
    let (mut fixture, peers) = Fixture::join_group();
    let (cells, head) = fixture.seal_record(&peers.other, &peers.other);
    let removal = sign_removal(&peers.founder, &peers.other, &[], |cutoff| {
        cutoff.heads = vec![head]
    });
    deliver_entries(&mut fixture, &[removal]);
    fixture.deliver_cells(cells);
    assert_eq!(fixture.device.read_inbox(None, 9).unwrap().len(), 1);
}

#[test]
fn moves_mailbox_after_peer_has_named_highest_generation() {
    let (mut fixture, peers) = Fixture::join_group();
    let cells = fixture.seal_status(&peers.other, |status| status.known_generation = u32::MAX);
    fixture.deliver_cells(cells);
    let known_mailbox_id = fixture.device.get_mailbox_id();
    deliver_entries(&mut fixture, &[sign_first_removal(&peers)]);
    assert_ne!(fixture.device.get_mailbox_id(), known_mailbox_id);
}

/// The header would take the position of a `sent` blob that a holder still has.
#[test]
fn rejects_pruned_record_from_author_that_is_not_the_adder() {
    let (mut fixture, peers) = Fixture::join_group();
    let author = &peers.other;
    let payload_hash = compute_payload_hash(&[0; 16], b"note");
    let header = RecordHeader::sign(author, Position::default(), 4, &payload_hash);
    let head = header.compute_id(&payload_hash).position;
    let removal = sign_removal(&peers.founder, author, &[], |cutoff| {
        cutoff.heads = vec![head]
    });
    deliver_entries(&mut fixture, &[removal]);
    let content = encode_original(header, PayloadCopy::Pruned(payload_hash), Secret([0; 32]));
    let secret = author.derive_shared_secret(fixture.get_card()).unwrap();
    let cells = fixture.seal_message(&secret, MessageKind::Records, content);
    fixture.deliver_cells(cells);

    let (cells, _) = fixture.seal_record(&peers.founder, author);
    fixture.deliver_cells(cells);
    assert_eq!(fixture.device.read_inbox(None, 9).unwrap().len(), 1);
}

#[test]
fn discards_late_removal_that_counter_removal_of_second_device_would_validate() {
    for (is_one_backlog, is_own_removal) in [(false, true), (true, true), (true, false)] {
        let (mut fixture, peers) = Fixture::join_group();
        let (second, member) = (create_identity(3), create_identity(4));
        let additions = [&second, &member]
            .map(|device| Entry::sign(&peers.founder, Change::Add(device.card.clone())));
        deliver_entries(&mut fixture, &additions);
        let second_removal = sign_removal(&peers.founder, &second, &[], |_| {});
        deliver_entries(&mut fixture, &[sign_first_removal(&peers), second_removal]);

        // The counter-removal omits the removal of `other`, so only `Keep` entries keep that valid.
        let kept_entries = [&peers.entries[..], &additions].concat();
        let counter_removal = sign_removal(&second, &peers.founder, &kept_entries, |_| {});
        if !is_one_backlog {
            deliver_entries(&mut fixture, std::slice::from_ref(&counter_removal));
        }
        let own_id = fixture.device.get_device_id();
        let late_removal = sign_removal(&peers.other, &member, &[], |cutoff| {
            if is_own_removal {
                cutoff.target = own_id;
            }
        });
        deliver_entries(&mut fixture, &[counter_removal, late_removal]);

        let roster = &fixture.device.state.roster;
        assert!(roster.is_member(own_id) && roster.is_member(member.device_id));
        assert_eq!(roster.count_members(), 2);
        let mut authors = roster.get_entries().iter().map(|entry| entry.author);
        assert!(authors.all(|author| author != peers.other.device_id));
    }
}

/// The records before the run may be only in a sleeper's mailbox, which needs a head that it has.
#[test]
fn names_parent_of_orphan_run_in_cutoff() {
    let (mut fixture, peers) = Fixture::join_group();
    let (_, parent) = fixture.seal_record(&peers.other, &peers.other);
    let (cells, head) = fixture.seal_successor(&peers.other, &peers.other, parent, b"note");
    fixture.deliver_cells(cells);
    let heads = remove_other(&mut fixture, &peers);
    assert!(heads.contains(&head) && heads.contains(&parent));
}

#[test]
fn names_missing_parent_of_two_orphans_in_cutoff() {
    let (mut fixture, peers) = Fixture::join_group();
    let (_, parent) = fixture.seal_record(&peers.other, &peers.other);
    for payload in [b"left", b"next"] {
        let (cells, _) = fixture.seal_successor(&peers.other, &peers.other, parent, payload);
        fixture.deliver_cells(cells);
    }
    let heads = remove_other(&mut fixture, &peers);
    assert!(heads.len() == 3 && heads.contains(&parent));
}

#[test]
fn names_orphan_run_of_another_member_in_cutoff() {
    let (mut witness, peers) = Fixture::join_group();
    let (_, parent) = witness.seal_record(&peers.other, &peers.other);
    let (cells, head) = witness.seal_successor(&peers.other, &peers.other, parent, b"note");
    witness.deliver_cells(cells);
    let missing_heads = witness.build_full_status(&peers.founder).missing_heads;

    let (mut remover, peers) = Fixture::join_group();
    let cells = remover.seal_status(&peers.founder, |status| {
        status.missing_heads = missing_heads
    });
    remover.deliver_cells(cells);
    let heads = remove_other(&mut remover, &peers);
    assert!(heads.contains(&head) && heads.contains(&parent));
}

#[test]
fn keeps_orphan_from_before_removal_and_none_that_arrives_with_it() {
    for blob_bytes in [4, 10_000] {
        let (mut fixture, peers) = Fixture::join_group();
        let (author, payload) = (&peers.other, vec![0; blob_bytes]);
        let (first_cells, first) = fixture.seal_record(&peers.founder, author);
        let (cells, second) = fixture.seal_successor(author, author, first, &payload);
        fixture.deliver_cells(cells);

        let (mut cells, _) = fixture.seal_successor(author, author, second, &payload);
        cells.extend(
            fixture
                .seal_successor(author, author, first, &payload[1..])
                .0,
        );
        fixture.push_cells(&cells, false);
        deliver_entries(&mut fixture, &[sign_first_removal(&peers)]);
        fixture.deliver_cells(first_cells);
        assert_eq!(fixture.device.read_inbox(None, 9).unwrap().len(), 2);
    }
}

#[test]
fn does_not_turn_sent_blobs_into_history_when_a_removal_turns_out_void() {
    let (mut fixture, peers) = Fixture::join_group();
    let remover = create_identity(3);
    let addition = Entry::sign(&peers.founder, Change::Add(remover.card.clone()));
    deliver_entries(&mut fixture, &[addition]);
    fixture.device.send(None, "note".into()).unwrap();
    fixture.device.state.core.sent_seq = 1;
    // The next roster change finds that `other` is a member after all.
    let since = Default::default();
    (fixture.device.state.get_peer_mut(peers.other.device_id)).standing =
        Standing::Removed { since };
    deliver_entries(
        &mut fixture,
        &[sign_removal(&peers.founder, &remover, &[], |_| {})],
    );

    assert!(fixture.device.state.peers[&peers.other.device_id].is_recipient());
    assert_eq!(fixture.build_full_status(&peers.other).history_heads, []);
}
