//! A stored deployment: three nodes with undelivered cells, a gateway, and two devices with blobs in
//! their outboxes. The real programs open it and deliver everything.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use serde_json::json;
use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_client::{
    Client, ClientOptions, DeviceConfig, SqliteStorage, StorageKey, StorageOptions, SyncPhase,
};
use sorrel_fixtures::{Fixtures, read_files, write_files};
use sorrel_net::config::load_toml;
use sorrel_net::secrets::NodeCredentials;
use sorrel_relay::map::Incarnation;
use sorrel_store::{DigestKey, Store, StoreConfig, TieredStore};
use sorrel_wire::keys::derive_bytes;

use crate::support::command::{EXECUTABLE, get_status};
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
    let expected_phase = SyncPhase::Synced { member_count: 2 };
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
fn replace_ports(directory: &Path, template: &Path) {
    let node_names = ["node-0", "node-1", "node-2"];
    let mut addresses = BTreeMap::new();
    for name in node_names.into_iter().chain(["gateway-0"]) {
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

#[tokio::main]
async fn run_deployment(directory: &Path) {
    // It keeps its ports reserved while it is stopped.
    let mut template = TestRelay::start().await;
    template.cluster.stop().await.unwrap();
    let cluster_directory = directory.join("cluster");
    replace_ports(&cluster_directory, &template.get_path("cluster"));
    let cluster = LocalCluster::start(&cluster_directory, ClusterOptions::new(EXECUTABLE));
    let mut cluster = cluster.await.unwrap();
    let phone_blobs = list_phone_blobs();

    // The phone is still closed, so it cannot repair what the relay has lost.
    let laptop = open_device(directory, ENCRYPTED_DEVICE, &cluster).await;
    assert_inbox_becomes(&laptop, &phone_blobs[..3]).await;
    let phone = open_device(directory, PLAIN_DEVICE, &cluster).await;
    assert_inbox_becomes(&laptop, &phone_blobs).await;
    assert_inbox_becomes(&phone, &[LAPTOP_BLOB]).await;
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
    assert_inbox_set_becomes(&tablet, &[&phone_blobs[..], &[LAPTOP_BLOB]].concat()).await;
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
