//! The stored fixtures of the app's blobs and of its database.

use sorrel_client::{Cursor, DeviceId};
use sorrel_fixtures::{Fixtures, assert_refusal};
use tempfile::TempDir;

use crate::change::{Blob, Change, ChangeId, hash_content};
use crate::database::Database;

const FILE_NAME: &str = "state.sqlite";
const DEVICE_ID: DeviceId = DeviceId([1; 16]);
const MODIFIED_NS: i64 = 5;
const CURSOR: &str = "00000000000000020000000000000003";

fn build_change(path: &str, parents: &[ChangeId], content: Option<&str>) -> Change {
    Change {
        path: path.to_owned().try_into().unwrap(),
        parents: parents.into(),
        content: content.map(Vec::from),
    }
}

/// Returns a received note, its deletion, and an unsent note.
fn list_changes() -> [Change; 3] {
    let received = build_change("old.md", &[], Some("received"));
    let deletion = build_change("old.md", &[compute_id(&received)], None);
    [
        received,
        deletion,
        build_change("a/new.md", &[], Some("local")),
    ]
}

fn compute_id(change: &Change) -> ChangeId {
    blake3::hash(&change.encode().unwrap()).into()
}

fn copy_stored_directory(version: u32) -> TempDir {
    Fixtures::new("notes", version).copy_directory("state", |directory| {
        let database = Database::open(&directory.join(FILE_NAME)).unwrap();
        database
            .bind_to_device(DEVICE_ID, Cursor::default())
            .unwrap();
        let [received @ .., local] = list_changes();
        let cursor: Cursor = CURSOR.parse().unwrap();
        let blobs = received.map(|change| Blob {
            change,
            replaced_ids: Vec::new(),
        });
        (database.insert_received_changes(blobs.into_iter(), Some(cursor))).unwrap();
        database
            .insert_local_change(&local, Some(MODIFIED_NS))
            .unwrap();
        database.save_own_blob_count(DEVICE_ID, 4).unwrap();
        database.record_pruning_loss().unwrap();
    })
}

#[test]
fn decodes_version_1_blob_and_refuses_unknown_version() {
    let create = || (build_change("a/b.md", &[[2; 32]], Some("text")).encode()).unwrap();
    let mut bytes = Fixtures::new("notes", 1).read_file("change.bin", create);

    let change = Change::decode(&bytes).unwrap();
    assert_eq!(change.path.as_str(), "a/b.md");
    assert_eq!(change.parents, [[2; 32]]);
    assert_eq!(change.content, Some(b"text".into()));
    // Its ID is the hash of this encoding.
    assert_eq!(change.encode().unwrap(), bytes);

    bytes[0] = 99;
    let error = Change::decode(&bytes).err().unwrap();
    assert!(error.to_string().contains("format version"), "{error}");
}

/// Release 0.2.0 decodes the change with `from_bytes`, which ignores the replaced versions.
#[test]
fn decodes_replaced_ids_after_version_1_change() {
    let change = build_change("a/b.md", &[[2; 32]], Some("text"));
    let create = || Blob::encode(&change, &[[3; 32], [4; 32]]).unwrap();
    let bytes = Fixtures::new("notes-replaced-ids", 1).read_file("blob.bin", create);

    let blob = Blob::decode(&bytes).unwrap();
    assert_eq!(blob.replaced_ids, [[3; 32], [4; 32]]);
    let (_, plain_change): (u8, Change) = postcard::from_bytes(&bytes).unwrap();
    for decoded in [blob.change, plain_change] {
        assert_eq!(compute_id(&decoded), compute_id(&change));
    }
}

#[test]
fn opens_version_1_database() {
    let directory = copy_stored_directory(1);
    let database = Database::open(&directory.path().join(FILE_NAME)).unwrap();

    assert_version_1_contents(&database);
    assert!(!database.is_bound_to_device(DEVICE_ID).unwrap());
}

#[test]
fn opens_version_2_to_4_databases() {
    for version in 2..=4 {
        let directory = copy_stored_directory(version);
        let database = Database::open(&directory.path().join(FILE_NAME)).unwrap();

        assert_version_2_contents(&database);
        assert_eq!(database.has_pruning_loss().unwrap(), version >= 3);
    }
}

fn assert_version_2_contents(database: &Database) {
    let [received, _, local] = list_changes();

    assert_version_1_contents(database);
    assert!(database.is_bound_to_device(DEVICE_ID).unwrap());
    let received_hash = hash_content(received.content.as_deref()).unwrap();
    assert!(database.has_version(&received.path, received_hash).unwrap());
    let state = database.load_file_state(&local.path).unwrap();
    assert_eq!(state.modified_ns, Some(MODIFIED_NS));
}

fn assert_version_1_contents(database: &Database) {
    let [_, deletion, local] = list_changes();

    assert_eq!(database.list_paths().unwrap().len(), 2);
    for change in [&deletion, &local] {
        let heads = database.load_heads(&change.path).unwrap().into_iter();
        let expected = [(compute_id(change), change.content.clone())];
        assert!(heads.map(|head| (head.id, head.content)).eq(expected));
    }
    let (state, local_id) = (
        database.load_file_state(&local.path).unwrap(),
        compute_id(&local),
    );
    assert_eq!(state.content_hash, hash_content(Some(b"local")));
    assert_eq!(state.head_ids, [local_id]);
    assert_eq!(database.list_unsent_ids().unwrap(), [local_id]);
    assert_eq!(
        database.load_unsent_change(local_id).unwrap(),
        local.encode().unwrap()
    );
    assert_eq!(database.load_cursor().unwrap().unwrap().to_string(), CURSOR);
    assert_eq!(database.load_own_blob_count(DEVICE_ID).unwrap(), 4);
}

#[test]
fn refuses_database_of_unknown_version() {
    let directory = copy_stored_directory(1);
    let path = directory.path().join(FILE_NAME);
    let connection = rusqlite::Connection::open(&path);
    (connection
        .unwrap()
        .execute_batch("PRAGMA user_version = 99"))
    .unwrap();

    assert_refusal(directory.path(), "version=99", || Database::open(&path));
}
