//! Stored deployments: nodes with undelivered cells, a gateway, and devices with blobs in their
//! outboxes. The real programs open them and deliver everything.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use futures_util::future::join_all;
use serde_json::{Value, json};
use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_client::{
    Client, ClientOptions, DeviceConfig, InboxContent, InboxEntry, LossCause, SqliteStorage,
    StorageKey, StorageOptions, SyncPhase,
};
use sorrel_fixtures::{Fixtures, read_files, write_files};
use sorrel_net::config::load_toml;
use sorrel_net::secrets::NodeCredentials;
use sorrel_relay::map::Incarnation;
use sorrel_store::{DigestKey, Store, StoreConfig, TieredStore};
use sorrel_wire::keys::derive_bytes;

use crate::support::command::*;
use crate::support::*;

const PLAIN_DEVICE: &str = "phone";
const ENCRYPTED_DEVICE: &str = "laptop";

/// Every address of a local cluster is this and a port of five digits.
const ADDRESS_PREFIX: &str = "127.0.0.1:";

/// Of the phone's blobs, the first is delivered, the next two are only on the relay and the last two
/// are only in its outbox.
fn list_phone_blobs() -> [Bytes; 5] {
    [
        ("delivered", 1),
        ("sent", 1),
        ("sent", 500),
        ("queued", 1),
        ("queued", 200),
    ]
    .map(|(text, repeat_count)| text.repeat(repeat_count).into())
}

/// It is only in the laptop's outbox.
const LAPTOP_BLOB: Bytes = Bytes::from_static(b"queued on the laptop");

fn build_options(name: &str) -> ClientOptions {
    let storage = StorageOptions {
        key: (name == ENCRYPTED_DEVICE).then(|| StorageKey::new([1; 32])),
        ..StorageOptions::default()
    };
    ClientOptions {
        storage,
        ..ClientOptions::default()
    }
}

#[tokio::main]
async fn create_deployment(directory: &Path) {
    let mut relay = TestRelay::start().await;
    // The devices are years old from the start, so the test does not change as the fixture ages.
    let [phone_options, laptop_options] =
        [PLAIN_DEVICE, ENCRYPTED_DEVICE].map(|name| ClientOptions {
            read_clock: || read_shifted_clock(-3650),
            ..build_options(name)
        });
    let (url, config) = (relay.get_url(), DeviceConfig::default);
    let phone = Client::create(relay.get_path(PLAIN_DEVICE), url, config(), phone_options);
    let laptop = Client::link(
        relay.get_path(ENCRYPTED_DEVICE),
        url,
        config(),
        laptop_options,
    );
    let (phone, laptop) = tokio::try_join!(phone, laptop).unwrap();
    phone
        .add_device(laptop.get_link_code().unwrap())
        .await
        .unwrap();
    let expected_phase = SyncPhase::Synced {
        member_count: 2,
        deferred_count: 0,
    };
    wait_for_progress(&laptop, |progress| progress.phase == expected_phase).await;

    let blobs = list_phone_blobs();
    deliver_blob(&phone, blobs[0].clone()).await;
    laptop.set_online(false).await.unwrap();
    laptop.send(Some("key"), LAPTOP_BLOB).await.unwrap();
    laptop.close().await;
    send_blobs(&phone, &blobs[1..3]).await;
    phone.set_online(false).await.unwrap();
    queue_blobs(&phone, &blobs[3..]).await;
    phone.close().await;
    relay.cluster.stop().await.unwrap();

    let mut files = read_files(&relay.get_path(""));
    files.retain(|path, _| !path.ends_with("process.log") && !path.ends_with("cluster.json"));
    write_files(directory, &files);
}

/// Moves the cluster in `directory` to the ports of the one in `template`. The product cannot change
/// a node's address, so this edits the stored maps, and keeps all their other bytes.
fn replace_ports(directory: &Path, template: &Path, node_count: usize) {
    let node_names = ["node-0", "node-1", "node-2", "node-3"][..node_count]
        .iter()
        .copied();
    let mut addresses = BTreeMap::new();
    for name in node_names.clone().chain(["gateway-0"]) {
        let configs = [directory, template]
            .map(|root| load_toml::<toml::Table>(&root.join(name).join("config.toml")).unwrap());
        for key in ["listen_address", "metrics_address"] {
            let [old, new] = configs
                .each_ref()
                .map(|config| config[key].as_str().unwrap());
            addresses.insert(Vec::from(old), Vec::from(new));
        }
    }
    let replace_addresses = |bytes: &mut [u8]| {
        for offset in Vec::from_iter(memchr::memmem::find_iter(bytes, ADDRESS_PREFIX)) {
            let address = &mut bytes[offset..][..ADDRESS_PREFIX.len() + 5];
            address.copy_from_slice(&addresses[&*address]);
        }
    };

    let mut files = read_files(directory);
    for (path, bytes) in &mut files {
        replace_addresses(bytes);
        if path.ends_with("control.state") {
            let (body, checksum) = bytes.split_last_chunk_mut::<16>().unwrap();
            *checksum = derive_bytes("control state", &[body]);
        }
    }
    write_files(directory, &files);
    for name in node_names {
        let mut store = open_store(&directory.join(name));
        let mut map = store.get_metadata(b"relay/map").unwrap().to_vec();
        replace_addresses(&mut map);
        store.set_metadata(b"relay/map", Some(&map)).unwrap();
        store.write_checkpoint().unwrap();
    }
}

fn open_store(node_directory: &Path) -> TieredStore {
    let credentials = NodeCredentials::load(&node_directory.join("credentials"));
    let secrets = credentials.unwrap().secrets;
    let config = StoreConfig {
        layout: 64.try_into().unwrap(),
        digest_key: DigestKey(derive_bytes("digest key", &[&secrets.cluster_secret.0])),
    };
    let (path, key) = (
        node_directory.join("data"),
        sorrel_store::StorageKey(secrets.storage_key.0),
    );
    TieredStore::open(&path, config, key, Default::default(), Arc::new(|| {})).unwrap()
}

/// Also returns a stopped cluster, which keeps the ports reserved.
pub async fn start_stored_cluster(
    directory: &Path,
    node_count: usize,
) -> (LocalCluster, TestRelay) {
    let mut template = TestRelay::start_with(|options| options.node_count = node_count).await;
    template.cluster.stop().await.unwrap();
    replace_ports(directory, &template.get_path("cluster"), node_count);
    let options = ClusterOptions {
        node_count,
        ..ClusterOptions::new(EXECUTABLE)
    };
    let cluster = LocalCluster::start(directory, options);
    (cluster.await.unwrap(), template)
}

/// Opens a device with the current URL of `cluster`.
async fn open_device(directory: &Path, name: &str, cluster: &LocalCluster) -> Client {
    let (directory, options) = (directory.join(name), build_options(name));
    let storage = SqliteStorage::open(&directory, &options.storage).unwrap();
    storage
        .write_relay_url(&cluster.get_url().to_string())
        .unwrap();
    drop(storage);
    Client::open(directory, options).await.unwrap()
}

async fn run_key_rotation_step(directory: &Path, step: &str) {
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command
        .args(["cluster", "rotate-key", step, "--dir"])
        .arg(directory);
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Waits for `blob_count` blobs and `report_count` entries with `CopiedDirectory`, and returns the blobs with their
/// numbers. Both devices of the fixture are copies, so each device of the group gets one when it is first `synced`.
async fn wait_for_blobs(
    client: &Client,
    blob_count: usize,
    report_count: usize,
) -> Vec<(u64, Bytes)> {
    let mut entries = wait_for_entries(client, blob_count + report_count).await;
    let cause = LossCause::CopiedDirectory;
    let is_report = |entry: &mut InboxEntry| entry.content == InboxContent::LostHistory { cause };
    assert_eq!(entries.extract_if(.., is_report).count(), report_count);
    Vec::from_iter(entries.into_iter().map(|entry| match entry.content {
        InboxContent::Blob { seq, data, .. } => (seq, data),
        content => panic!("expected a blob, found content={content:?}"),
    }))
}

fn number_blobs(blobs: &[Bytes]) -> Vec<(u64, Bytes)> {
    (1..).zip(blobs.iter().cloned()).collect()
}

#[tokio::main]
async fn run_deployment(directory: &Path) {
    let cluster_directory = directory.join("cluster");
    let (mut cluster, _template) = start_stored_cluster(&cluster_directory, 3).await;
    let phone_blobs = list_phone_blobs();

    // The phone is still closed, so it cannot repair what the relay has lost.
    let laptop = open_device(directory, ENCRYPTED_DEVICE, &cluster).await;
    assert_eq!(
        wait_for_blobs(&laptop, 3, 0).await,
        number_blobs(&phone_blobs[..3])
    );
    let phone = open_device(directory, PLAIN_DEVICE, &cluster).await;
    let mut expected = number_blobs(&phone_blobs);
    assert_eq!(wait_for_blobs(&laptop, 5, 1).await, expected);
    assert_eq!(wait_for_blobs(&phone, 1, 1).await, [(1, LAPTOP_BLOB)]);
    for (client, last_seq) in [(&phone, 5), (&laptop, 1)] {
        run_with_timeout(client.wait_until_delivered(last_seq))
            .await
            .unwrap();
    }
    let receipt = laptop.send(Some("key"), LAPTOP_BLOB).await.unwrap();
    assert_eq!((receipt.seq, receipt.is_repeat), (1, true));
    // A node that cannot read its files erases them, and takes a new incarnation.
    wait_until(async || {
        let nodes = cluster.get_status().await.unwrap().nodes.into_iter();
        let incarnations = nodes.filter_map(|node| Some(node.status?.incarnation));
        incarnations.eq([Incarnation::INITIAL; 3])
    })
    .await;
    tokio::join!(phone.close(), laptop.close());

    // These steps need the operator's stored signing key and certificate authority.
    run_key_rotation_step(&cluster_directory, "start").await;
    for index in 0..3 {
        cluster.restart(ProcessId::Node(index)).await.unwrap();
    }
    cluster.wait_until_healthy().await.unwrap();
    run_key_rotation_step(&cluster_directory, "activate").await;
    cluster.restart(ProcessId::Gateway(0)).await.unwrap();
    cluster.add_nodes(1).await.unwrap();

    // A new device verifies the stored roster and records.
    let laptop = open_device(directory, ENCRYPTED_DEVICE, &cluster).await;
    let (path, url) = (directory.join("tablet"), cluster.get_url());
    let tablet = Client::link(path, url, Default::default(), Default::default())
        .await
        .unwrap();
    laptop
        .add_device(tablet.get_link_code().unwrap())
        .await
        .unwrap();
    let mut blobs = wait_for_blobs(&tablet, 6, 1).await;
    expected.push((1, LAPTOP_BLOB));
    blobs.sort();
    expected.sort();
    assert_eq!(blobs, expected);
}

#[test]
fn delivers_every_blob_of_version_1_deployment() {
    let directory = Fixtures::new("deployment", 1).copy_directory("files", create_deployment);
    run_deployment(directory.path());
}

#[tokio::test]
async fn upgrades_version_1_device_that_several_processes_open_at_once() {
    let directory = Fixtures::new("deployment", 1).copy_directory("files", create_deployment);
    let phone = directory.path().join(PLAIN_DEVICE);
    let mut lock_holder = SqliteStorage::open(&phone, &StorageOptions::default()).unwrap();
    sorrel_sync::Storage::begin(&mut lock_holder).unwrap();

    // Each has read the old version by the time that the first can write.
    let release_lock = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        drop(lock_holder);
    };
    let (statuses, ()) = tokio::join!(
        join_all([&phone; 3].map(|path| get_status(path))),
        release_lock
    );

    for status in statuses {
        let outbox = json!({"queued": 2, "sent": 2, "delivered": 1});
        assert_eq!(status["outbox"], outbox);
        assert_eq!(status["members"].as_array().unwrap().len(), 2, "{status}");
    }
}

/// Returns the blobs in `events` as text, by sender. A synced device of 0.1.0 has a `report_count` of 1.
fn group_blobs(events: &[Value], report_count: usize) -> BTreeSet<Vec<String>> {
    let losses = events.iter().filter(|event| event["event"] == "lost");
    let causes = Vec::from_iter(losses.map(|event| &event["cause"]));
    assert_eq!(causes, vec!["copied_directory"; report_count]);
    let mut blobs = BTreeMap::<_, Vec<_>>::new();
    for event in events {
        for (_, data) in decode_blobs(std::slice::from_ref(event)) {
            let text = String::from_utf8(data.into()).unwrap();
            blobs
                .entry(event["sender"].as_str())
                .or_default()
                .push(text);
        }
    }
    blobs.into_values().collect()
}

async fn list_member_names(directory: &Path) -> BTreeSet<String> {
    let status = get_status(directory).await;
    let members = status["members"].as_array().unwrap().iter();
    BTreeSet::from_iter(members.map(|member| member["name"].as_str().unwrap().into()))
}

/// Stores the identity of the database's present file, as 0.1.0 does when it opens a directory. The copy of a
/// fixture would otherwise count as a restored backup.
fn record_file_identity(directory: &Path) {
    let path = directory.join("device.sqlite");
    let metadata = path.metadata().unwrap();
    let birth_time = metadata.created().unwrap_or(UNIX_EPOCH);
    let birth_time_ns = birth_time.duration_since(UNIX_EPOCH).unwrap().as_nanos();
    let identity = format!("{}/{birth_time_ns}", metadata.ino());
    let connection = rusqlite::Connection::open(path).unwrap();
    (connection.execute("UPDATE settings SET file_identity = ?1", [identity])).unwrap();
}

/// `create.sh` in the fixture has its history. The founder and the added device are gone, and the other
/// three have seen neither that addition nor the removal.
#[tokio::test]
async fn upgrades_version_1_group_whose_changes_wait_in_mailboxes() {
    let fixtures = Fixtures::new("sleeping-group", 1);
    let directory =
        fixtures.copy_directory("files", |_| panic!("run create.sh with release 0.1.0"));
    let (cluster, _template) = start_stored_cluster(&directory.path().join("cluster"), 1).await;
    let paths = ["removed", "sleeper", "holder"].map(|name| directory.path().join(name));
    let url = cluster.get_url().to_string();
    for path in &paths {
        record_file_identity(path);
        let output = run_command("set-relay", path, &["--relay", &url]).await;
        output.expect_success();
    }

    let mut removed = DeviceProcess::start(&paths[0]);
    removed.wait_for_event(json!({"event": "removed"})).await;
    let mut dormant_device = DeviceProcess::start(&paths[1]);
    // Only the holder has the evicted blob, and the founder's next one follows it.
    (dormant_device.wait_for_event(json!({"event": "waiting", "missing": 1}))).await;
    let mailbox_blobs = ["before the removal", "from the added device"];
    let mut expected_blobs = BTreeSet::from(mailbox_blobs.map(|text| vec![text.to_owned()]));
    assert_eq!(group_blobs(&dormant_device.events, 0), expected_blobs);
    let mut holder = DeviceProcess::start(&paths[2]);

    let synced = json!({"event": "synced", "members": 4});
    dormant_device.wait_for_event(synced.clone()).await;
    expected_blobs.insert(vec!["evicted".into(), "stored".repeat(200)]);
    assert_eq!(group_blobs(&dormant_device.events, 1), expected_blobs);
    holder.wait_for_event(synced).await;
    let queued = json!({"event": "blob", "sender": get_device_id(&paths[1]).await});
    holder.wait_for_event(queued).await;
    expected_blobs.insert(vec!["queued".into()]);
    assert_eq!(group_blobs(&holder.finish().await, 1), expected_blobs);
    let expected_names = ["added", "founder", "holder", "sleeper"].map(String::from);
    for path in &paths[1..] {
        assert_eq!(list_member_names(path).await, expected_names.clone().into());
    }
    let events = removed.finish().await;
    assert_eq!(group_blobs(&events, 0), [vec!["evicted".into()]].into());
    assert!(events.iter().all(|event| event["event"] != "sent"));
}
