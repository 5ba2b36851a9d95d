//! The keys and the segments of an archive. The simulator checks what a restore yields.

use sorrel_fixtures::Fixtures;

use crate::test_support::{SharedStorage, TestRelay};
use crate::*;

fn create_recovery_key(seed: u64) -> RecoveryKey {
    RecoveryKey::generate(&mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(seed))
}

fn export_note(key: &RecoveryKey) -> Segment {
    let mut process = TestRelay::default().create_device(true);
    process.device.send(None, "note".into()).unwrap();
    let segment = process
        .device
        .export_archive(&key.derive_archive_key(), None);
    segment.unwrap().unwrap()
}

/// Returns one segment for each record after `cursor`.
fn export_records(
    device: &mut Device<SharedStorage>,
    key: &RecoveryKey,
    mut cursor: Option<ArchiveCursor>,
) -> Vec<Segment> {
    let (key, mut segments) = (key.derive_archive_key(), Vec::new());
    while let Some(segment) = (device.export_archive_segment(&key, cursor.as_ref(), 1)).unwrap() {
        cursor = Some(segment.cursor.clone());
        segments.push(segment);
    }
    segments
}

fn start_restore(storage: SharedStorage) -> ArchiveRestore<SharedStorage> {
    let config = DeviceConfig {
        name: String::new(),
        release_after: DEFAULT_RELEASE_AFTER,
    };
    let runtime = RuntimeConfig::new(sorrel_wire::signature::VerifyingKey([0; 32]), [9; 32]);
    ArchiveRestore::start(storage, config, runtime, Timestamp(0)).unwrap()
}

#[test]
fn restores_a_version_1_segment() {
    let (fixtures, key) = (Fixtures::new("archive", 1), create_recovery_key(1));
    let text = String::from_utf8(fixtures.read_file("recovery-key.txt", || key.to_string().into()))
        .unwrap();
    let data = fixtures.read_file("segment.bin", || export_note(&key).data.into());
    let key: RecoveryKey = text.parse().unwrap();
    fixtures.assert_text("archive-key.txt", &key.derive_archive_key().to_string());
    let mut restore = start_restore(SharedStorage::default());

    restore.import_segment(&key, data).unwrap();

    let inbox = restore.finish().unwrap().read_inbox(None, 9).unwrap();
    assert!(matches!(&inbox[0].content, InboxContent::Blob { data, seq: 1, .. } if data == "note"));
    assert_eq!(inbox.len(), 2);
}

/// Release 0.4.0 has written these segments, after a prune. Two devices have replaced each other's versions of a
/// note, and have deleted a message. The second segment has the last version, and the third its replacement.
/// The pruned history of each device may hide the successor of the other's version, so those stay.
#[test]
fn restores_the_replacements_of_release_0_4_0_only_with_their_new_blobs() {
    let fixtures = Fixtures::for_superseded_version("archive", 1);
    let read_file = |name: &str| fixtures.read_file(&format!("replacements/{name}"), Vec::new);
    let key = String::from_utf8(read_file("recovery-key.txt"))
        .unwrap()
        .parse()
        .unwrap();
    let all_blobs = ["kept message", "version 1", "version 3", "version 4"];
    let cases = [
        (&[1, 2, 3][..], &all_blobs[..]),
        (&[3, 2, 1], &all_blobs),
        (&[1], &["deleted message", "kept message", "version 1"]),
        (&[1, 3], &["kept message", "version 1"]),
    ];
    for (numbers, expected_blobs) in cases {
        let mut restore = start_restore(SharedStorage::default());
        for number in numbers {
            (restore.import_segment(&key, read_file(&format!("segment-{number}.bin")))).unwrap();
        }

        let inbox = restore.finish().unwrap().read_inbox(None, 99).unwrap();

        let mut blobs = Vec::from_iter(inbox.into_iter().filter_map(|entry| match entry.content {
            InboxContent::Blob { data, .. } => Some(data),
            _ => None,
        }));
        blobs.sort();
        assert_eq!(blobs, expected_blobs, "numbers={numbers:?}");
    }
    assert!(ArchiveCursor(read_file("cursor.bin")).is_readable(&key.derive_archive_key()));
}

#[test]
fn restores_a_replaced_blob_unless_the_archive_has_each_new_pack() {
    let (key, mut relay) = (create_recovery_key(1), TestRelay::default());
    let mut process = relay.create_device(true);
    let old_id = process.device.send(None, "old".into()).unwrap().id;
    let mut segments = export_records(&mut process.device, &key, None);
    let options = SendOptions {
        replaces: vec![old_id],
        ..SendOptions::default()
    };
    let items = vec![vec![0; 20_000].into(); 3];
    process.device.send_packed(&items, &options).unwrap();
    process.device.send(None, "message".into()).unwrap();
    process.device.delete_blobs(&[]).unwrap();
    relay.run_devices(&mut [&mut process]);
    let cursor = segments[0].cursor.clone();
    segments.extend(export_records(&mut process.device, &key, Some(cursor)));
    assert_eq!(segments.len(), 6);

    for (missing_index, is_expected) in [(1, true), (2, true), (3, true), (4, false)] {
        let mut restore = start_restore(SharedStorage::default());
        for (index, segment) in segments.iter().enumerate() {
            if index != missing_index {
                (restore.import_segment(&key, segment.data.to_vec())).unwrap();
            }
        }

        let inbox = restore.finish().unwrap().read_inbox(None, 9).unwrap();

        let is_restored = matches!(inbox[0].content, InboxContent::Blob { id, .. } if id == old_id);
        assert_eq!(is_restored, is_expected, "missing_index={missing_index}");
    }
}

#[test]
fn parses_keys_as_people_type_them_and_rejects_typing_errors() {
    let key = create_recovery_key(1);
    let (text, archive_text) = (key.to_string(), key.derive_archive_key().to_string());
    let typed = format!("\u{feff} {}\r\n", text.to_lowercase().replace('-', " \n"));

    assert_eq!(typed.parse::<RecoveryKey>().unwrap().to_string(), text);
    for text in [&typed, &text.replace('-', "\u{2013}"), &archive_text] {
        assert_eq!(
            text.parse::<ArchiveKey>().unwrap().to_string(),
            archive_text
        );
    }
    assert_eq!(
        archive_text.parse::<RecoveryKey>().unwrap_err(),
        ArchiveError::WriteOnlyKey
    );
    for index in (0..text.len()).filter(|index| index % 5 != 4) {
        let mut damaged = text.clone();
        damaged.replace_range(
            index..=index,
            if &text[index..=index] == "X" {
                "Y"
            } else {
                "X"
            },
        );
        for text in [&damaged, &text[..index]] {
            assert_eq!(
                text.parse::<ArchiveKey>().unwrap_err(),
                ArchiveError::MalformedKey
            );
        }
    }
}

#[test]
fn rejects_an_altered_or_truncated_segment_and_another_key() {
    let key = create_recovery_key(1);
    let data = Vec::from(export_note(&key).data);
    let is_accepted = |key, data| ArchiveCheck::default().add_segment(key, data).is_ok();
    let other_key = create_recovery_key(2);

    assert!(is_accepted(&key, data.clone()) && !is_accepted(&other_key, data.clone()));
    assert!(!data.windows(4).any(|bytes| bytes == b"note"));
    for index in (0..data.len()).step_by(37).chain([data.len() - 1]) {
        let mut altered = data.clone();
        altered[index] ^= 1 << (index % 8);
        assert!(
            !is_accepted(&key, altered) && !is_accepted(&key, data[..index].into()),
            "index={index}"
        );
    }
}

#[test]
fn refuses_to_open_an_interrupted_restore() {
    let (key, storage) = (create_recovery_key(1), SharedStorage::default());
    let mut restore = start_restore(storage.clone());
    (restore.import_segment(&key, export_note(&key).data.into())).unwrap();
    drop(restore);

    let result = TestRelay::default().open_device(&storage);

    assert!(matches!(
        result,
        Err(DeviceError::Archive(ArchiveError::UnfinishedRestore))
    ));
}
