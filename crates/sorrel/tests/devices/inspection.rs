//! Access to what no API exposes: the keys in a test device's database, its files, and the cells in
//! its mailboxes.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD, Engine};
use bytes::Bytes;
use data_encoding::HEXLOWER;
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use sorrel_client::{SqliteStorage, StorageOptions};
use sorrel_net::device::{GatewayConnector, MessageSocket};
use sorrel_sync::{Device, RuntimeConfig, Storage, Timestamp};
use sorrel_wire::channel::{Channel, Context};
use sorrel_wire::frame::{DownstreamBody, Tag, UpstreamBody, UpstreamFrame};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::{WriteOperation, WriteRequest, WriteResponse};
use sorrel_wire::{Cell, WriteKey};

use crate::mailbox_client::{connect, generate_cells, receive_frames, send_frames};
use crate::support::{TestRelay, run_with_timeout};

/// Storage keys.
const PROFILE_KEY: [u8; 1] = [1];
const LINKS_KEY: [u8; 2] = [18, 10];

/// Opens the device in `directory` without a driver, so it never connects or commits.
pub fn open_device(relay: &TestRelay, directory: &Path) -> Device<SqliteStorage> {
    let storage = SqliteStorage::open(directory, &StorageOptions::default()).unwrap();
    let mut runtime = RuntimeConfig::new(relay.get_url().verifying_key, rand::random());
    runtime.relay_identity_key = relay.get_url().get_identity_key();
    Device::open(storage, runtime, Timestamp(0)).unwrap()
}

fn read_value(directory: &Path, options: &StorageOptions, key: &[u8]) -> Bytes {
    let mut storage = SqliteStorage::open(directory, options).unwrap();
    storage.begin().unwrap();
    storage.get(key).unwrap().unwrap()
}

/// Returns the seed from which a device derives its long-term keys.
pub fn read_seed(directory: &Path, options: &StorageOptions) -> Vec<u8> {
    // The first byte counts the seeds.
    read_value(directory, options, &PROFILE_KEY)[1..33].to_vec()
}

/// Returns the write key of the device's current mailbox.
pub fn find_write_key(relay: &TestRelay, directory: &Path) -> WriteKey {
    let mut device = open_device(relay, directory);
    let keys = device
        .derive_write_keys(device.get_epoch().unwrap())
        .unwrap();
    let mut mailboxes = keys.mailboxes.into_iter();
    (mailboxes.find(|(id, _)| *id == device.get_device_id()))
        .unwrap()
        .1
}

/// Returns the link keys that the device has for any peer. Each is stored after its hash.
pub fn read_link_keys(directory: &Path) -> BTreeSet<Vec<u8>> {
    let links = read_value(directory, &StorageOptions::default(), &LINKS_KEY);
    (links.windows(8 + 32).map(|window| window.split_at(8)))
        .filter(|(id, secret)| *id == derive_bytes::<8>("link key id", &[secret]))
        .map(|(_, secret)| secret.to_vec())
        .collect()
}

/// Lists the files below `directory`.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let expand_path = |path: PathBuf| match path.is_dir() {
        true => list_files(&path),
        false => vec![path],
    };
    paths.flat_map(expand_path).collect()
}

/// Returns the contents of the files below `directory`, concatenated.
///
/// This drops the POSIX locks of this process on them, so a directory that a `Client` has open must
/// not be shared with a child process.
pub fn read_files(directory: &Path) -> Vec<u8> {
    let contents = list_files(directory).into_iter().map(fs::read);
    contents.collect::<Result<Vec<_>, _>>().unwrap().concat()
}

/// Returns whether `content` has `secret`: raw, in hexadecimal, in base64 or as a `Debug` list.
pub fn contains_secret(content: &[u8], secret: &[u8]) -> bool {
    let texts = [
        HEXLOWER.encode(secret),
        BASE64_STANDARD_NO_PAD.encode(secret),
        BASE64_URL_SAFE_NO_PAD.encode(secret),
        format!("{secret:?}").replace(['[', ']'], ""),
    ];
    let mut needles = texts.iter().map(String::as_bytes).chain([secret]);
    needles.any(|needle| memchr::memmem::find(content, needle).is_some())
}

/// A connection to one mailbox of a test device, without the device protocol.
pub struct MailboxConnection {
    socket: MessageSocket,
    channel: Channel,
    write_key: WriteKey,
    request_count: u64,
}

impl MailboxConnection {
    pub async fn open(relay: &TestRelay, write_key: WriteKey) -> Self {
        let (socket, relay_key) = connect(&GatewayConnector::new(relay.get_url().clone())).await;
        Self {
            socket,
            channel: Channel::initiate(&relay_key, &mut rand::rng()).unwrap(),
            write_key,
            request_count: 0,
        }
    }

    /// Appends up to 64 cells, and returns false if the relay refuses them.
    pub async fn append_cells(&mut self, cells: &[Cell]) -> bool {
        run_with_timeout(async {
            // An append is idempotent, so a failure under load is retried.
            loop {
                let tag = self.allocate_tag();
                let request = WriteRequest {
                    write_key: self.write_key.clone(),
                    operation: WriteOperation::Update {
                        append: cells.to_vec(),
                        release: Vec::new(),
                    },
                };
                let sealed = self
                    .channel
                    .seal(Context::Write, &request, &mut rand::rng());
                let request_nonce = sealed.nonce;
                let body = UpstreamBody::Write(self.channel.get_header(), sealed);
                send_frames(&mut self.socket, [UpstreamFrame { tag, body }]);
                for frame in receive_frames(&mut self.socket).await {
                    if let DownstreamBody::Response(sealed) = frame.body {
                        let response = self
                            .channel
                            .open(Context::Response { request_nonce }, sealed);
                        return matches!(response.unwrap(), WriteResponse::Confirmed { .. });
                    }
                }
            }
        })
        .await
    }

    /// Appends random cells until the mailbox is at its quota, and returns their number.
    pub async fn fill_mailbox(&mut self) -> u64 {
        let (mut rng, mut cell_count) = (ChaCha8Rng::seed_from_u64(1), 0);
        for batch_length in [64, 8, 1] {
            while self
                .append_cells(&generate_cells(batch_length, &mut rng))
                .await
            {
                cell_count += batch_length as u64;
            }
        }
        cell_count
    }

    fn allocate_tag(&mut self) -> Tag {
        self.request_count += 1;
        Tag(self.request_count)
    }
}
