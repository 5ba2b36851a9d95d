//! Each check of what apps show passes on a correct run, and fails once the oracle's record of that run is altered.

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;
use crate::device::oracle::Oracle;

const AUTHOR: DeviceHandle = DeviceHandle(0);
const READER: DeviceHandle = DeviceHandle(1);
const MESSAGE: BlobId = BlobId(0);
const OLD_VERSION: BlobId = BlobId(1);
const NEW_VERSION: BlobId = BlobId(2);
const DELETION: BlobId = BlobId(3);
const UNEXPORTED_MESSAGE: BlobId = BlobId(4);

/// The reader exports the message, the old version, and then the new version with the deletion.
fn replace_version() -> Simulation {
    let mut simulation = Simulation::from_seed(1);
    assert_eq!(simulation.create_group(), [AUTHOR, READER]);
    simulation.oracle.start_archive();
    for (data, replaced) in [("message", None), ("old", None), ("new", Some(OLD_VERSION))] {
        (simulation.try_replace_blobs(AUTHOR, data.as_bytes(), replaced.as_slice(), false))
            .unwrap();
        simulation.delete_blobs(AUTHOR, &[]);
        simulation.run_until_converged();
        simulation.oracle.export_archive(READER);
    }
    assert_eq!(simulation.send_blob(AUTHOR, b"later"), UNEXPORTED_MESSAGE);
    simulation.run_until_converged();
    simulation
}

fn list_violated_kinds(alter_oracle: impl FnOnce(&mut Oracle)) -> Vec<String> {
    let oracle = &mut replace_version().oracle;
    alter_oracle(oracle);
    oracle.check_views(&[AUTHOR, READER]);
    for seed in 0..10 {
        oracle.check_archive_views(Some(READER), &mut StdRng::seed_from_u64(seed));
    }
    let messages = oracle.view_violations.iter().map(ToString::to_string);
    Vec::from_iter(messages.map(|message| message.split(':').next().unwrap().to_owned()))
}

#[track_caller]
fn assert_violated_kind(expected_kind: &str, alter_oracle: impl FnOnce(&mut Oracle)) {
    let kinds = list_violated_kinds(alter_oracle);
    assert!(kinds.iter().any(|kind| kind == expected_kind), "{kinds:?}");
}

fn read_as_new_blob(oracle: &mut Oracle, blob: BlobId) {
    let id = oracle.blobs[blob.0].record_id;
    let content = InboxContent::Blob {
        id,
        sender: id.author,
        seq: id.position.seq,
        data: Bytes::new(),
    };
    oracle.apply_blob_entry(READER, blob, &content);
}

fn report_loss(oracle: &mut Oracle, blob: BlobId) {
    let (sender_id, seq) = (oracle.blobs[blob.0].sender_id, oracle.blobs[blob.0].seq);
    oracle.check_reported_range(READER, (sender_id, seq..=seq), true);
}

#[test]
fn accepts_the_unaltered_run() {
    assert_eq!(list_violated_kinds(|_| {}), [""; 0]);
}

#[test]
fn rejects_a_replaced_blob_without_a_version() {
    let archives = ["whole", "interrupted", "damaged"];
    let archive_kinds = archives.map(|archive| format!("no version in {archive} archive"));
    for kind in archive_kinds
        .iter()
        .map(String::as_str)
        .chain(["no version"])
    {
        assert_violated_kind(kind, |oracle| {
            oracle.blobs[NEW_VERSION.0].replaced_blobs.clear();
            // It is then owed also without its segment.
            let archive = oracle.archive.as_mut().unwrap();
            archive.segment_ranges.insert(OLD_VERSION, 0..1);
        });
    }
}

#[test]
fn rejects_a_deleted_blob_that_a_member_shows_or_stores() {
    assert_violated_kind("missed deletion", |oracle| {
        read_as_new_blob(oracle, OLD_VERSION)
    });
    assert_violated_kind("kept bytes", |oracle| {
        oracle.blobs[MESSAGE.0].deletions.push(DELETION)
    });
    assert_violated_kind("returned blob", |oracle| {
        oracle.blobs[MESSAGE.0].key = oracle.blobs[OLD_VERSION.0].key;
        read_as_new_blob(oracle, MESSAGE);
    });
    assert_violated_kind("late disclosure", |oracle| {
        oracle.additions.clear();
        oracle.record_addition(AUTHOR, oracle.get_device_id(READER));
        read_as_new_blob(oracle, OLD_VERSION);
    });
}

#[test]
fn rejects_views_that_differ() {
    for (kind, device) in [
        ("diverged repetition", AUTHOR),
        ("diverged archive", READER),
    ] {
        assert_violated_kind(kind, |oracle| {
            oracle.installations[device.0]
                .app
                .shown_blobs
                .remove(&MESSAGE);
        });
    }
}

#[test]
fn rejects_a_repetition_of_a_deleted_blob_that_only_its_sender_or_a_reader_shows() {
    for device in [AUTHOR, READER] {
        assert_violated_kind("diverged repetition", |oracle| {
            oracle.blobs[MESSAGE.0].key = oracle.blobs[OLD_VERSION.0].key;
            (oracle.installations[device.0].app.shown_blobs).remove(&MESSAGE);
        });
    }
}

#[test]
fn rejects_a_late_duplicate_without_such_a_deletion_of_the_same_call() {
    let oracle = &mut replace_version().oracle;
    let is_accepted = |oracle: &mut Oracle, first: BlobId, is_replacement| {
        let id = oracle.blobs[MESSAGE.0].record_id;
        let content = InboxContent::LateDuplicate {
            id,
            sender: id.author,
            seq: id.position.seq,
            first: oracle.blobs[first.0].record_id.into(),
            is_replacement,
        };
        let cursor = oracle.get_app(READER).cursor.unwrap();
        (oracle.check_inbox_entry(READER, &InboxEntry { cursor, content })).is_ok()
    };

    assert!(!is_accepted(oracle, OLD_VERSION, true));
    for blob in [OLD_VERSION, UNEXPORTED_MESSAGE] {
        oracle.blobs[blob.0].key = oracle.blobs[MESSAGE.0].key;
    }
    assert!(is_accepted(oracle, OLD_VERSION, true));
    assert!(!is_accepted(oracle, OLD_VERSION, false));
    assert!(!is_accepted(oracle, UNEXPORTED_MESSAGE, true));
}

#[test]
fn rejects_an_erased_entry_without_a_deletion_entry() {
    assert_violated_kind("unlisted erasure", |oracle| {
        oracle.installations[READER.0]
            .app
            .erased_blobs
            .insert(MESSAGE);
    });
}

#[test]
fn rejects_an_empty_and_a_repeated_loss_report() {
    assert_violated_kind("empty loss", |oracle| report_loss(oracle, OLD_VERSION));
    assert_violated_kind("reopened loss", |oracle| {
        report_loss(oracle, MESSAGE);
        report_loss(oracle, MESSAGE);
    });
    assert_violated_kind("empty loss in archive", |oracle| {
        oracle.archive.as_mut().unwrap().segments.remove(0);
        oracle.installations[READER.0]
            .app
            .listed_blobs
            .insert(MESSAGE);
    });
}

#[test]
fn rejects_safe_to_wipe_without_a_deletion() {
    assert_violated_kind("dropped deletion", |oracle| {
        oracle.record_explicit_deletion(AUTHOR, &[MESSAGE]);
        oracle.check_signed_deletions(AUTHOR);
    });
}

#[test]
fn rejects_the_pruning_of_a_blob_after_a_retained_one() {
    assert_violated_kind("unpinned blob", |oracle| {
        oracle.mark_retained(MESSAGE);
        oracle.check_pinned_blob(READER, NEW_VERSION);
    });
}

#[test]
fn rejects_an_export_that_skips_a_blob_or_has_an_unsent_deletion() {
    assert_violated_kind("skipped export", |oracle| {
        let archive = oracle.archive.as_mut().unwrap();
        archive.segment_ranges.insert(UNEXPORTED_MESSAGE, 3..3);
    });
    assert_violated_kind("unsent deletion in archive", |oracle| {
        oracle.archive.as_mut().unwrap().deletions.clear();
    });
}
