//! The bulk copy that fills an empty replica.

use sorrel_relay::map::MapChange;
use sorrel_relay::message::{PeerMessage, SyncAnswer, SyncQuery};
use sorrel_simulator::device::SECOND;
use sorrel_simulator::relay::{Cluster, ClusterOptions, MailboxIndex, Violation};
use sorrel_store::ShardId;
use sorrel_store::fs::FileSystem;
use sorrel_wire::frame::NodeId;

use crate::{A, B, C, MAILBOX, TestResult};

const MAILBOX_COUNT: usize = 20;
const CELL_COUNT: u64 = 1000;

/// Returns a cluster with [`CELL_COUNT`] cells in its runs, whose copy takes five seconds.
fn start_filled_cluster(seed: u64) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::start(ClusterOptions {
        seed,
        mailbox_count: MAILBOX_COUNT + 1,
        repair_cells_per_s: CELL_COUNT / 5,
        ..ClusterOptions::default()
    })?;
    for mailbox in (0..MAILBOX_COUNT).map(MailboxIndex) {
        cluster.store_cells(A, mailbox, CELL_COUNT as usize / MAILBOX_COUNT)?;
    }
    cluster.wait_until_converged()?;
    cluster.run_for(10 * SECOND)?;
    Ok(cluster)
}

fn count_transferred_cells(cluster: &Cluster, node_id: NodeId) -> u64 {
    cluster.get_status(node_id).counters.transferred_cells
}

fn wait_for_cells(cluster: &mut Cluster, cell_count: u64) -> TestResult {
    cluster.wait_until("the import advances", |cluster| {
        count_transferred_cells(cluster, C) >= cell_count
    })
}

#[test]
fn wiped_node_and_target_of_a_move_fetch_every_cell_in_pages() -> TestResult {
    let mut cluster = start_filled_cluster(0)?;
    // Only an exchange without any cell ID passes. It fetches the record that the ack below has changed,
    // because the source's list of missed changes names that record until a pull has completed.
    cluster.set_message_filter(Some(|_, _, message| {
        !matches!(message, PeerMessage::SyncRequest(request)
            if matches!(&request.query, SyncQuery::Exchange { fetch, remove, check, .. }
                if fetch.len() + remove.len() + check.len() > 0))
    }));
    cluster.wipe_disk(C);
    cluster.start_node(C);
    cluster.run_for(SECOND)?;
    // An ack arrives before the import, and writes arrive during it.
    let live_mailbox = MailboxIndex(MAILBOX_COUNT);
    cluster.store_cells(A, live_mailbox, 1)?;
    cluster.drain_mailbox(A, live_mailbox)?;
    cluster.wait_until_healthy()?;
    assert_eq!(count_transferred_cells(&cluster, C), CELL_COUNT);

    let (shard, to) = (ShardId(0), cluster.add_node());
    cluster.submit_change(MapChange::StartMove { shard, from: B, to });
    cluster.wait_until("the move ends", |cluster| {
        cluster
            .get_map()
            .get_shard(shard)
            .list_voters()
            .any(|id| id == to)
    })?;
    assert_eq!(count_transferred_cells(&cluster, to), CELL_COUNT);
    cluster.verify_recovery()
}

#[test]
fn import_continues_after_a_power_loss_and_a_change_of_source() -> TestResult {
    for seed in 0..4 {
        let mut cluster = start_filled_cluster(seed)?;
        cluster.wipe_disk(C);
        cluster.start_node(C);
        wait_for_cells(&mut cluster, CELL_COUNT / 4)?;
        for source in [A, B] {
            cluster.kill_node(source);
            cluster.start_node(source);
        }
        wait_for_cells(&mut cluster, CELL_COUNT * 3 / 4)?;
        assert_eq!(cluster.get_status(C).voting_shard_count, 0);
        cluster.cut_power(C);
        cluster.start_node(C);
        cluster.wait_until_healthy()?;
        assert!(count_transferred_cells(&cluster, C) < CELL_COUNT * 2 / 3);
        cluster.verify_recovery()?;
    }
    Ok(())
}

#[test]
fn changes_during_an_import_reach_the_node_before_it_votes() -> TestResult {
    let mut cluster = start_filled_cluster(0)?;
    cluster.wipe_disk(C);
    cluster.start_node(C);
    wait_for_cells(&mut cluster, CELL_COUNT / 2)?;
    for mailbox in (0..MAILBOX_COUNT).map(MailboxIndex) {
        let cells = cluster.read_mailbox(A, mailbox)?;
        let new_cells = cluster.create_cells(mailbox, 1);
        (cluster.update_mailbox(A, mailbox, &new_cells, &cells[..5])?).unwrap();
    }
    cluster.wait_until("the node votes", |cluster| {
        cluster.get_status(C).voting_shard_count == 1
    })?;
    let expected = cluster.get_status(A).cell_count;
    assert_eq!(cluster.get_status(C).cell_count, expected);
    cluster.verify_recovery()
}

#[test]
fn cells_that_pages_omit_are_fetched_afterwards() -> TestResult {
    let mut cluster = start_filled_cluster(0)?;
    cluster.set_message_filter(Some(|_, _, message| {
        if let PeerMessage::SyncResponse(response) = message
            && let SyncAnswer::Page(page) = &mut response.answer
        {
            page.mailboxes.pop();
        }
        true
    }));
    cluster.wipe_disk(C);
    cluster.start_node(C);
    cluster.wait_until("the node votes", |cluster| {
        cluster.get_status(C).voting_shard_count == 1
    })?;
    assert_eq!(cluster.get_status(C).cell_count, CELL_COUNT);
    cluster.verify_recovery()
}

/// `A` and `B` confirm cells. `A` is restored, and `B` loses its log but keeps those cells in one layer.
#[test]
fn start_pull_fetches_what_an_importing_partner_had_before_its_import() -> TestResult {
    for seed in 0..4 {
        let mut cluster = Cluster::start(ClusterOptions {
            seed,
            hides_log_positions: true,
            ..ClusterOptions::default()
        })?;
        cluster.kill_node(C);
        cluster.run_for(5 * SECOND)?;
        let snapshot = cluster.take_snapshot(A);
        let expected = cluster.store_cells(A, MAILBOX, 5)?;
        cluster.shut_down_machine(B);
        cluster.get_faulty_disk(B).remove_file("log-a").unwrap();
        cluster.roll_back_disk(A, &snapshot);
        // The import of `B` stays open.
        cluster.set_message_filter(Some(|_, _, message| {
            !matches!(message, PeerMessage::SyncRequest(request)
                if matches!(request.query, SyncQuery::Page(_)))
        }));
        [A, B, C].into_iter().for_each(|id| cluster.start_node(id));

        cluster.wait_until("the restored node votes", |cluster| {
            cluster.get_status(A).voting_shard_count == 1
        })?;

        assert_eq!(cluster.get_status(A).cell_count, expected.len() as u64);
        cluster.stop_faults();
        cluster.verify_recovery()?;
    }
    Ok(())
}
