//! Creating and opening a [`Client`].

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use sorrel_net::RelayUrl;
#[cfg(not(target_family = "wasm"))]
use sorrel_net::device::Proxy;
use sorrel_sync::{
    Device, DeviceConfig, DeviceError, MAX_BLOB_BYTES, RuntimeConfig, StorageError, Timestamp,
};
use tokio::sync::{mpsc, oneshot, watch};

use super::Client;
use crate::platform::{read_wall_clock, spawn_worker};
use crate::storage::ReadOnlyError;
use crate::worker::{
    CALL_QUEUE_CAPACITY, Receivers, Worker, WriteAdmitter, WriteQueue, read_relay_url,
};
use crate::{ClientError, CreditSource, SqliteStorage, StorageOptions};

/// How to open a [`Client`].
#[derive(Debug, Clone)]
pub struct ClientOptions {
    /// Encryption, size limit and lock timeout of the database.
    pub storage: StorageOptions,
    /// Connect at once and stay connected. Default: true.
    pub is_online: bool,
    /// While online, tell the members that write that this device needs no wake-up. That costs each a
    /// second status at the end, so turn it off in a process that soon exits. Default: true.
    pub is_listening: bool,
    /// See [`Client::set_foreground`]. Default: false.
    pub is_foreground: bool,
    /// How often to look for a commit of another process that was killed before it could announce
    /// it. Other commits are noticed at once. Default: 10 s.
    pub foreign_commit_interval: Duration,
    /// How long the relay can recognize this device's writes to one mailbox as one writer's. Zero
    /// costs one public-key operation per request. Default: the protocol's, one hour.
    pub channel_lifetime: Option<Duration>,
    /// The HTTP or SOCKS5 proxy. Default: [`Proxy::from_environment`].
    #[cfg(not(target_family = "wasm"))]
    pub proxy: Proxy,
    /// A larger blob is downloaded and stored, but it and its sender's later blobs stay missing until
    /// a process with a higher limit opens the directory. Default: [`MAX_BLOB_BYTES`].
    pub max_assembled_blob_bytes: usize,
    /// Supplies tokens if the relay requires credits. Default: none, so such a relay refuses blobs.
    pub credit_source: Option<CreditSource>,
    /// Returns the wall-clock time, which drives timers only. Default: [`SystemTime::now`].
    pub read_clock: fn() -> SystemTime,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            storage: StorageOptions::default(),
            is_online: true,
            is_listening: true,
            is_foreground: false,
            foreign_commit_interval: Duration::from_secs(10),
            channel_lifetime: None,
            max_assembled_blob_bytes: MAX_BLOB_BYTES,
            #[cfg(not(target_family = "wasm"))]
            proxy: Proxy::from_environment(),
            credit_source: None,
            read_clock: read_wall_clock,
        }
    }
}

impl ClientOptions {
    /// Lowers the limits so that a sync needs at most 15 MiB of memory, for a notification extension.
    #[must_use]
    pub fn with_low_memory(mut self) -> Self {
        self.storage.cache_bytes = 1 << 20;
        self.max_assembled_blob_bytes = 1 << 20;
        self
    }
}

impl Client {
    /// Creates a device and a new group in `directory`, which must not hold a device.
    pub async fn create(
        directory: impl AsRef<Path>,
        relay_url: &RelayUrl,
        config: DeviceConfig,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        Self::start(
            build_storage_creator(directory.as_ref(), relay_url),
            |storage, runtime, now| Device::create(storage, config, runtime, now),
            options,
        )
        .await
    }

    /// Creates a device in `directory` that waits until a member adds its
    /// [link code](Self::get_link_code).
    pub async fn link(
        directory: impl AsRef<Path>,
        relay_url: &RelayUrl,
        config: DeviceConfig,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        Self::start(
            build_storage_creator(directory.as_ref(), relay_url),
            |storage, runtime, now| Device::link(storage, config, runtime, now),
            options,
        )
        .await
    }

    /// Opens the device in `directory` and resumes its outbox. Other processes may have it open.
    pub async fn open(
        directory: impl AsRef<Path>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let open_with_lock = |should_lock: bool| {
            let directory = directory.as_ref().to_owned();
            let open_storage =
                move |options: &StorageOptions| Ok(SqliteStorage::open(&directory, options)?);
            let open_device = move |storage: SqliteStorage, runtime, now| {
                if !should_lock {
                    storage.begin_read()?;
                }
                Device::open(storage, runtime, now)
            };
            Self::start(open_storage, open_device, options.clone())
        };
        // Only the upgrade of an earlier format writes, and needs the lock.
        let (reading, upgrading) = (open_with_lock(false), open_with_lock(true));
        let result = reading.await;
        match result
            .as_ref()
            .err()
            .and_then(ClientError::get_device_error)
        {
            Some(DeviceError::Storage(StorageError::Backend(cause)))
                if cause.is::<ReadOnlyError>() =>
            {
                upgrading.await
            }
            _ => result,
        }
    }

    pub(super) async fn start(
        open_storage: impl FnOnce(&StorageOptions) -> Result<SqliteStorage, ClientError>
        + Send
        + 'static,
        open_device: impl FnOnce(
            SqliteStorage,
            RuntimeConfig,
            Timestamp,
        ) -> Result<Device<SqliteStorage>, DeviceError>
        + Send
        + 'static,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let (calls, call_receiver) = mpsc::channel(CALL_QUEUE_CAPACITY);
        let (connection_leases, lease_receiver) = watch::channel(0);
        let (controls, control_receiver) = mpsc::channel(1);
        let writes = Arc::new(WriteQueue::new(&calls));
        let receivers = Receivers {
            calls: call_receiver,
            writes: WriteAdmitter(Arc::clone(&writes)),
            controls: control_receiver,
            leases: lease_receiver,
        };
        let (termination_sender, termination) = watch::channel(());
        let (startup_sender, startup_receiver) = oneshot::channel();

        let build_worker = move || -> Result<_, ClientError> {
            let storage = open_storage(&options.storage)?;
            let relay_url = read_relay_url(&storage)?;
            let mut runtime_config = RuntimeConfig::new(relay_url.verifying_key, rand::random());
            runtime_config.relay_identity_key = relay_url.get_identity_key();
            runtime_config.max_assembled_blob_bytes = options.max_assembled_blob_bytes;
            if let Some(channel_lifetime) = options.channel_lifetime {
                runtime_config.channel_lifetime = channel_lifetime;
            }
            let now = Timestamp::from_system_time((options.read_clock)());
            let device = open_device(storage, runtime_config, now)?;
            let link_code = device.get_link_code();
            Ok((Worker::new(device, relay_url, &options), link_code))
        };
        let run_worker = async move || match build_worker() {
            Ok((worker, link_code)) => {
                let _ = startup_sender.send(Ok((link_code, worker.watch_progress())));
                worker.run(receivers).await;
            }
            Err(error) => drop(startup_sender.send(Err(error))),
        };
        spawn_worker(run_worker, termination_sender)
            .map_err(|error| ClientError::Startup(Arc::new(error)))?;

        let (link_code, progress) = startup_receiver.await.unwrap_or(Err(ClientError::Closed))?;
        Ok(Self {
            link_code: link_code.map(Arc::new),
            calls,
            controls,
            writes,
            connection_leases,
            progress,
            termination,
            time_limit: None,
        })
    }
}

pub(super) fn build_storage_creator(
    directory: &Path,
    relay_url: &RelayUrl,
) -> impl FnOnce(&StorageOptions) -> Result<SqliteStorage, ClientError> + use<> {
    let (directory, relay_url) = (directory.to_owned(), relay_url.to_string());
    move |options| Ok(SqliteStorage::create(&directory, &relay_url, options)?)
}
