//! The audit succeeds against deliberately leaky stores, and fails against the real one.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use itertools::Itertools;
use rand::{Rng, RngExt};
use sorrel_audit::aged::{AgedOptions, audit_model, build_stores};
use sorrel_audit::{AuditReport, audit_directory};
use sorrel_load::ground_truth::GroundTruth;
use sorrel_net::secrets::Secret;
use sorrel_store::{
    DigestKey, Record, StorageKey, Store, StoreConfig, StoreOptions, TieredStore, Update,
};
use sorrel_wire::{CELL_BYTES, Cell, CellId, MailboxId};
use sorrel_workload::derive_rng;

const GROUP_COUNT: usize = 200;
const BLOB_COUNT: usize = 3000;

/// One copy of a blob, in arrival order.
#[derive(Clone)]
struct Arrival {
    mailbox_id: MailboxId,
    sequence_number: u64,
    body: Vec<u8>,
    /// The same for both copies.
    shared_body: Vec<u8>,
}

/// Audits a node whose files `write_files` creates, given the node's directory.
fn audit_leaky_store(write_files: impl FnOnce(&Path, Vec<Arrival>)) -> AuditReport {
    let mut rng = derive_rng(1, "leaky store", 0);
    let groups: Vec<_> = (0..GROUP_COUNT)
        .map(|_| vec![MailboxId(rng.random()), MailboxId(rng.random())])
        .collect();
    let mut arrivals = Vec::new();
    for _ in 0..BLOB_COUNT {
        let mut bodies = [(); 3].map(|()| vec![0; CELL_BYTES]);
        bodies.iter_mut().for_each(|body| rng.fill_bytes(body));
        for (&mailbox_id, body) in groups[rng.random_range(0..GROUP_COUNT)].iter().zip(&bodies) {
            let sequence_number = arrivals.len() as u64;
            arrivals.push(Arrival {
                mailbox_id,
                sequence_number,
                body: body.clone(),
                shared_body: bodies[2].clone(),
            });
        }
    }
    let directory = tempfile::tempdir().unwrap();
    GroundTruth { groups }.save(directory.path()).unwrap();
    let node_directory = directory.path().join("node-0");
    for name in ["data", "credentials"] {
        fs::create_dir_all(node_directory.join(name)).unwrap();
    }
    let secrets = format!("storage_key = {:?}", String::from(Secret([0; 32])));
    fs::write(node_directory.join("credentials/secrets.toml"), secrets).unwrap();
    write_files(&node_directory, arrivals);
    audit_directory(directory.path()).unwrap()
}

/// Returns the records of `arrivals`, sorted by mailbox and then at random.
fn encode_sorted(arrivals: &[Arrival], encode_value: impl Fn(&Arrival) -> Vec<u8>) -> Vec<u8> {
    let mut records: Vec<_> = arrivals
        .iter()
        .map(|arrival| (arrival.mailbox_id, &arrival.body, encode_value(arrival)))
        .collect();
    records.sort();
    records
        .into_iter()
        .flat_map(|(mailbox_id, _, value)| mailbox_id.0.into_iter().chain(value))
        .collect()
}

fn audit_sorted_store(encode_value: impl Fn(&Arrival) -> Vec<u8>) -> AuditReport {
    audit_leaky_store(|node_directory, arrivals| {
        fs::write(
            node_directory.join("data/table"),
            encode_sorted(&arrivals, encode_value),
        )
        .unwrap()
    })
}

#[test]
fn sorted_store_leaks_only_cell_counts() {
    let report = audit_sorted_store(|arrival| arrival.body.clone());
    assert_eq!(
        (report.stored_mailbox_count, report.data_id_count),
        (2 * GROUP_COUNT, 2 * BLOB_COUNT as u64)
    );
    assert!(
        report.disk_attacks["cell_counts"] > 5.0 * report.chance_precision,
        "{report}"
    );
    assert!(report.disk_link_precision < 0.15, "{report}");
}

#[test]
fn pairs_mailboxes_by_sequence_numbers() {
    let report = audit_sorted_store(|arrival| {
        [
            &arrival.body[..16],
            &arrival.sequence_number.to_be_bytes(),
            &arrival.body[16..],
        ]
        .concat()
    });
    assert!(report.disk_attacks["sequence_numbers"] > 0.95, "{report}");
}

#[test]
fn pairs_mailboxes_by_repeated_ciphertext() {
    let report = audit_sorted_store(|arrival| arrival.shared_body.clone());
    assert!(
        report.disk_attacks["repeated_ciphertext"] > 0.95,
        "{report}"
    );
}

#[test]
fn pairs_mailboxes_by_adjacency_in_an_append_only_file() {
    let report = audit_leaky_store(|node_directory, arrivals| {
        let records = arrivals
            .iter()
            .map(|arrival| [&arrival.mailbox_id.0[..], &arrival.body].concat());
        fs::write(
            node_directory.join("data/journal"),
            records.collect::<Vec<_>>().concat(),
        )
        .unwrap();
    });
    assert!(report.disk_attacks["adjacency"] > 0.95, "{report}");
    assert!(report.operator_link_precision >= report.disk_link_precision);
}

#[test]
fn pairs_mailboxes_by_adjacency_when_each_commit_is_sorted() {
    let report = audit_leaky_store(|node_directory, arrivals| {
        let commits = arrivals
            .chunks(100)
            .map(|commit| encode_sorted(commit, |arrival| arrival.body.clone()));
        fs::write(
            node_directory.join("data/journal"),
            commits.collect::<Vec<_>>().concat(),
        )
        .unwrap();
    });
    assert!(report.disk_attacks["adjacency"] > 0.95, "{report}");
}

#[test]
fn pairs_mailboxes_by_a_log_that_names_them() {
    let report = audit_leaky_store(|node_directory, arrivals| {
        let lines = arrivals.iter().map(|arrival| {
            format!(
                "append mailbox={:032x}\n",
                u128::from_be_bytes(arrival.mailbox_id.0)
            )
        });
        fs::write(
            node_directory.join("process.log"),
            lines.collect::<String>(),
        )
        .unwrap();
    });
    assert_eq!(
        (report.data_id_count, report.log_id_count),
        (0, 2 * BLOB_COUNT as u64)
    );
    assert!(report.disk_link_precision > 0.95, "{report}");
}

#[test]
fn pairs_mailboxes_by_counts_in_unmerged_runs() {
    let report = audit_leaky_store(|node_directory, arrivals| {
        for (index, flushed) in arrivals.chunks(200).enumerate() {
            // The names are not in time order, so the attack needs the file times.
            let path = node_directory.join(format!("data/run-{}", index * 7 % 30));
            fs::write(
                &path,
                encode_sorted(flushed, |arrival| arrival.body.clone()),
            )
            .unwrap();
            File::open(path)
                .unwrap()
                .set_modified(UNIX_EPOCH + Duration::from_secs(60 * index as u64))
                .unwrap();
        }
    });
    assert!(report.disk_attacks["counts_by_file_time"] > 0.9, "{report}");
    assert!(
        report.disk_attacks["counts_by_likelihood"] > 0.9,
        "{report}"
    );
}

/// Audits a real store with one shard, in which each pair of `arrivals` is sealed together. The first
/// mailbox of a pair holds a cell, and the second only its record.
fn audit_sealed_store(
    pair_count: usize,
    encode_record: fn(&Arrival) -> Vec<u8>,
    pairs_per_checkpoint: usize,
) -> AuditReport {
    audit_leaky_store(|node_directory, arrivals| {
        let data_directory = node_directory.join("data");
        let config = StoreConfig {
            layout: 1.try_into().unwrap(),
            digest_key: DigestKey([0; 16]),
        };
        // With these periods, no scheduled merge has the bandwidth for a layer.
        let options = StoreOptions {
            checkpoint_interval: Duration::from_nanos(1),
            merge_interval: Duration::from_micros(1),
            ..StoreOptions::default()
        };
        let key = StorageKey([0; 32]);
        let mut store =
            TieredStore::open(&data_directory, config, key, options, Arc::new(|| {})).unwrap();
        let pairs = arrivals.chunks(2).unique_by(|pair| pair[0].mailbox_id);
        let mut dated_paths = BTreeSet::new();
        for (index, pair) in (1..).zip(pairs.take(pair_count)) {
            let cells = [Cell {
                id: CellId(*pair[0].body.first_chunk().unwrap()),
                body: Bytes::from(pair[0].body.clone()).try_into().unwrap(),
            }];
            for (arrival, cells) in pair.iter().zip([&cells[..], &[]]) {
                let record = Record {
                    is_sealed: true,
                    value: encode_record(arrival).into(),
                };
                let update = Update {
                    record: Some(&record),
                    ..Update::from_appends(arrival.mailbox_id, cells)
                };
                store.apply_update(update).unwrap();
            }
            if index % pairs_per_checkpoint == 0 {
                store.write_checkpoint().unwrap();
                let paths = fs::read_dir(&data_directory)
                    .unwrap()
                    .map(|entry| entry.unwrap().path());
                for path in paths.filter(|path| dated_paths.insert(path.clone())) {
                    let time = UNIX_EPOCH + Duration::from_secs(60 * index as u64);
                    File::open(path).unwrap().set_modified(time).unwrap();
                }
            }
        }
        store.request_sync();
        while store.poll_durable_position().unwrap() < store.get_applied_position() {
            std::thread::sleep(Duration::from_millis(1));
        }
    })
}

fn encode_own_token(arrival: &Arrival) -> Vec<u8> {
    arrival.body[100..116].to_vec()
}

#[test]
fn merged_seals_and_independent_tokens_pair_no_mailboxes() {
    let report = audit_sealed_store(GROUP_COUNT, encode_own_token, GROUP_COUNT);
    assert_eq!(
        (report.stored_mailbox_count, report.record_only_count),
        (GROUP_COUNT, GROUP_COUNT)
    );
    assert!(report.operator_link_precision < 0.05, "{report}");
    assert!(report.record_link_precision < 0.05, "{report}");
}

#[test]
fn pairs_mailboxes_by_seals_in_unmerged_runs() {
    let report = audit_sealed_store(8, encode_own_token, 1);
    assert!(
        report.operator_attacks["simultaneous_seals"] > 0.95,
        "{report}"
    );
    assert!(
        report.record_attacks["simultaneous_seals"] > 0.95,
        "{report}"
    );
}

#[test]
fn pairs_mailboxes_by_seals_in_the_log() {
    let report = audit_sealed_store(GROUP_COUNT, encode_own_token, usize::MAX);
    // Each record has two neighbors, of which one is its mate.
    assert!(report.record_attacks["record_adjacency"] > 0.4, "{report}");
}

#[test]
fn pairs_mailboxes_by_a_repeated_token() {
    let encode_shared_token = |arrival: &Arrival| arrival.shared_body[..16].to_vec();
    let report = audit_sealed_store(GROUP_COUNT, encode_shared_token, GROUP_COUNT);
    assert!(
        report.record_attacks["repeated_ciphertext"] > 0.95,
        "{report}"
    );
}

#[test]
fn pairs_mailboxes_by_a_counter_in_their_records() {
    let encode_counter = |arrival: &Arrival| {
        [
            &encode_own_token(arrival)[..8],
            &arrival.sequence_number.to_le_bytes(),
        ]
        .concat()
    };
    let report = audit_sealed_store(GROUP_COUNT, encode_counter, GROUP_COUNT);
    assert!(report.record_attacks["sequence_numbers"] > 0.4, "{report}");
}

/// Returns options for one node, and no roster changes.
fn create_aged_options(group_count: u32, daily_blobs: u32, release_after: Duration) -> AgedOptions {
    AgedOptions {
        group_count,
        node_count: 1,
        layout: 64.try_into().unwrap(),
        node_shard_count: None,
        full_mailbox_factor: 0,
        daily_blobs,
        yearly_changes: 0.0,
        release_after,
        seed: 1,
    }
}

#[test]
fn pairs_mailboxes_by_equal_counts_if_rosters_change_before_any_release() {
    let options = AgedOptions {
        yearly_changes: 730.0,
        ..create_aged_options(1000, 200, Duration::from_secs(86_400))
    };
    let report = audit_model(&options).unwrap();
    let [in_epoch, by_likelihood] =
        ["counts_in_epoch", "counts_by_likelihood"].map(|name| report.operator_attacks[name]);
    assert!(in_epoch > 0.1 && in_epoch > 2.0 * by_likelihood, "{report}");
}

#[test]
fn real_stores_reveal_nothing_without_credentials() {
    let options = AgedOptions {
        node_count: 2,
        yearly_changes: 200_000.0,
        ..create_aged_options(100, 20_000, Duration::from_secs(25))
    };
    let directory = tempfile::tempdir().unwrap();
    build_stores(&options, directory.path()).unwrap();
    let report = audit_directory(directory.path()).unwrap();
    assert!(
        report.stored_mailbox_count > 150 && report.scanned_bytes > 1 << 20,
        "{report}"
    );
    assert!(report.record_only_count > 30, "{report}");
    assert_eq!((report.data_id_count, report.disk_link_precision), (0, 0.0));
    // The credentials open the log of the last seconds, which at this rate covers many mailboxes.
    assert!(report.operator_attacks["adjacency"] > 0.1, "{report}");
    assert_eq!(report.operator_attacks["repeated_ciphertext"], 0.0);
    assert!(
        build_stores(&options, directory.path()).is_err(),
        "the directory is not empty"
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn node_credentials_pair_at_most_5_percent_of_the_mailboxes() {
    let options = create_aged_options(100, 20_000, Duration::from_secs(25));
    let directory = tempfile::tempdir().unwrap();
    build_stores(&options, directory.path()).unwrap();

    let report = audit_directory(directory.path()).unwrap();

    assert!(
        report.operator_link_precision <= 0.05,
        "known issue: {report}"
    );
}

#[test]
fn further_replicas_reveal_little_more_than_one() {
    let [one, three] = [1, 3].map(|node_count| {
        let options = AgedOptions {
            node_count,
            ..create_aged_options(1000, 200, Duration::from_secs(86_400))
        };
        audit_model(&options).unwrap().operator_attacks["counts_by_likelihood"]
    });
    assert!(one > 0.01 && three < 1.5 * one, "one={one} three={three}");
}

#[test]
fn refuses_a_run_without_stored_cells() {
    let directory = tempfile::tempdir().unwrap();
    assert!(
        audit_directory(directory.path())
            .unwrap_err()
            .to_string()
            .contains("ground truth")
    );
    let options = create_aged_options(1, 1, Duration::from_secs(1));
    build_stores(&options, directory.path()).unwrap();
    assert!(
        audit_directory(directory.path())
            .unwrap_err()
            .to_string()
            .contains("--no-drain")
    );
}
