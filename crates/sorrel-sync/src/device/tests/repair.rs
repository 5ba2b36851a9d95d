//! When a holder that has answered is asked again.

use sorrel_wire::codec;

use super::fixture::Fixture;
use crate::envelope::MessageKind;
use crate::message::{BranchSummary, RecordBatch, RepairOutcome, TransferPart};
use crate::record::{Position, RecordHash, RecordId};
use crate::state::JoinProgress;

#[test]
fn asks_holder_again_at_once_only_if_its_holdings_have_changed() {
    let (mut fixture, peers) = Fixture::join_group();
    let holder = &peers.founder;
    let summary = BranchSummary {
        author: peers.other.device_id,
        head: Position {
            seq: 1,
            hash: RecordHash([1; 32]),
        },
        lags: None,
    };
    for (counter, holdings, is_expected_again) in [(1, 1, true), (2, 1, false), (3, 2, true)] {
        let repair = &mut fixture.device.state.get_peer_mut(holder.device_id).repair;
        repair.last_answer = Some(([0; 16], RepairOutcome::Complete));
        let cells = fixture.seal_status(holder, |status| {
            (status.counter, status.holdings_digest) = (counter, [holdings; 16]);
            status.report.summaries.push(summary.clone());
        });

        fixture.deliver_cells(cells);

        let repair = &fixture.device.state.peers[&holder.device_id].repair;
        assert_eq!(repair.last_answer.is_none(), is_expected_again);
    }
}

#[test]
fn waits_for_released_blob_that_newer_statuses_of_its_restored_author_omit() {
    let (mut fixture, peers) = Fixture::join_group();
    let (_, head) = fixture.seal_record(&peers.other, &peers.other);
    let mut cells = fixture.seal_status(&peers.other, |status| {
        let (author, lags) = (peers.other.device_id, None);
        status.has_released = true;
        status.report.summaries = vec![BranchSummary { author, head, lags }];
    });
    for counter in 2..10 {
        cells.extend(fixture.seal_status(&peers.other, |status| status.counter = counter));
    }
    fixture.deliver_cells(cells);
    assert_eq!(fixture.device.get_status().unwrap().missing_count, 1);
}

#[test]
fn accepts_no_pruned_record_while_peer_knows_further_roster_entries() {
    for is_roster_known in [true, false] {
        let (mut fixture, peers) = Fixture::join_group();
        let (founder, other) = (&peers.founder, &peers.other);
        let (_, parent) = fixture.seal_record(founder, founder);
        let (mut cells, _) = fixture.seal_successor(founder, founder, parent, b"second");
        cells.extend(fixture.seal_status(founder, |_| {}));
        cells.extend(fixture.seal_status(other, |status| {
            if !is_roster_known {
                status.report.roster_digest = Default::default();
            }
        }));
        fixture.deliver_cells(cells);

        for holder in [founder, other] {
            let open = fixture.device.state.peers[&holder.device_id]
                .repair
                .request
                .as_ref();
            let part = Some(TransferPart {
                nonce: open.unwrap().request.nonce,
                index: 0,
                outcome: Some(RepairOutcome::Pruned),
            });
            let batch = codec::encode(&RecordBatch {
                part,
                records: Vec::new(),
            });
            let secret = holder.derive_shared_secret(fixture.get_card()).unwrap();
            let cells = fixture.seal_message(&secret, MessageKind::Records, batch);
            fixture.deliver_cells(cells);
        }

        let range_count = fixture.device.state.core.pruned_ranges.len();
        assert_eq!(range_count, usize::from(is_roster_known));
    }
}

#[test]
fn skips_history_only_if_no_peer_knows_of_further_members() {
    for is_roster_known in [true, false] {
        let (mut fixture, peers) = Fixture::join_group();
        let author = &peers.founder;
        let (_, position) = fixture.seal_record(author, author);
        let (mut cells, _) = fixture.seal_successor(author, author, position, b"later");
        cells.extend(fixture.seal_status(author, |status| {
            let author = author.device_id;
            status.history_heads = vec![RecordId { author, position }];
        }));
        cells.extend(fixture.seal_status(&peers.other, |status| {
            if !is_roster_known {
                status.report.roster_digest = Default::default();
            }
        }));
        fixture.deliver_cells(cells);

        // Both peers answer that they lack the first record.
        let states = &mut fixture.device.state.peers;
        let open = states
            .values_mut()
            .find_map(|peer| peer.repair.request.take());
        let answer = (open.unwrap().ranges_digest, RepairOutcome::Complete);
        for peer in states.values_mut() {
            peer.repair.last_answer = Some(answer);
        }
        fixture.deliver_cells(Vec::new());
        let inbox_count = fixture.device.get_status().unwrap().inbox_count;
        assert_eq!(inbox_count, u64::from(is_roster_known));
    }
}

/// A backup may have an open request that the holder answered to the lost copy of the device.
#[test]
fn restarts_request_timeouts_once_when_a_report_proves_a_restore() {
    for owes_announcement in [false, true] {
        let (mut fixture, peers) = Fixture::join_group();
        let (author, holder_id) = (peers.founder.device_id, peers.other.device_id);
        let build_summary = |seq, lags| {
            let hash = RecordHash([1; 32]);
            let head = Position { seq, hash };
            BranchSummary { author, head, lags }
        };
        let cells = fixture.seal_status(&peers.other, |status| {
            status.report.summaries.push(build_summary(1, None));
        });
        fixture.device.state.core.progress = JoinProgress::Joined;
        fixture.deliver_cells(cells);
        fixture.device.state.core.owes_announcement = owes_announcement;

        for (counter, expected_periods) in [(1, 0), (2, 1)] {
            let repair = &mut fixture.device.state.get_peer_mut(holder_id).repair;
            repair.request.as_mut().unwrap().silence.elapsed_periods = 1;
            // An aggregate without lags states that every member has acknowledged the head.
            let cells = fixture.seal_status(&peers.founder, |status| {
                status.counter = counter;
                status.report.summaries = vec![build_summary(5, Some(Vec::new()))];
            });
            fixture.deliver_cells(cells);

            let repair = &fixture.device.state.peers[&holder_id].repair;
            let silence = repair.request.as_ref().unwrap().silence;
            assert_eq!(silence.elapsed_periods, expected_periods);
        }
    }
}
