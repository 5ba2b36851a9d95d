//! Options of a device. An absent value takes the Rust client's default.

use std::sync::Arc;
use std::time::Duration;

use sorrel_client::StorageKey;

use crate::credits::{CreditSource, convert_source};
use crate::error::SorrelError;

/// What is fixed when a device is created.
#[derive(uniffi::Record)]
pub struct DeviceConfig {
    /// The name that the other members show.
    pub name: String,
    /// A silent member's copies leave the relay after one to two times this, or once its mailbox or the
    /// relay is nearly full. Default: 7 days.
    #[uniffi(default = None)]
    pub release_after: Option<Duration>,
}

/// How to open a client.
#[derive(uniffi::Record)]
pub struct ClientOptions {
    /// Connect at once and stay connected.
    #[uniffi(default = true)]
    pub is_online: bool,
    /// 32 bytes that encrypt the database. Keep them in the platform's key store.
    #[uniffi(default = None)]
    pub storage_key: Option<Vec<u8>>,
    /// Size of the database above which writes fail as on a full disk. Default: no limit.
    #[uniffi(default = None)]
    pub max_database_bytes: Option<u64>,
    /// How long to wait for another process's transaction. Default: 10 s.
    #[uniffi(default = None)]
    pub lock_timeout: Option<Duration>,
    /// How often to look for the last commit of another process that was killed. Default: 10 s.
    #[uniffi(default = None)]
    pub foreign_commit_interval: Option<Duration>,
    /// How long the relay can recognize writes to one mailbox as one writer's. Default: 1 hour.
    #[uniffi(default = None)]
    pub channel_lifetime: Option<Duration>,
    /// A proxy, as `http://[USER:PASSWORD@]HOST:PORT` or with `socks5`. Default: that of the environment variables.
    #[uniffi(default = None)]
    pub proxy: Option<String>,
    /// Sync within 15 MiB of memory, for a notification extension. A blob above 1 MiB is stored, but
    /// stays missing until a process without this option opens the directory.
    #[uniffi(default = false)]
    pub is_low_memory: bool,
    /// Supplies tokens if the relay requires credits. Default: none, so such a relay refuses blobs.
    #[uniffi(default = None)]
    pub credit_source: Option<Arc<dyn CreditSource>>,
}

impl From<DeviceConfig> for sorrel_client::DeviceConfig {
    fn from(config: DeviceConfig) -> Self {
        Self {
            name: config.name,
            release_after: (config.release_after).unwrap_or(sorrel_client::DEFAULT_RELEASE_AFTER),
        }
    }
}

pub fn convert_options(
    options: Option<ClientOptions>,
) -> Result<sorrel_client::ClientOptions, SorrelError> {
    let mut result = sorrel_client::ClientOptions::default();
    let Some(options) = options else {
        return Ok(result);
    };
    if options.is_low_memory {
        result = result.with_low_memory();
    }
    result.credit_source = options.credit_source.as_ref().map(convert_source);
    result.is_online = options.is_online;
    result.channel_lifetime = options.channel_lifetime;
    result.storage.max_database_bytes = options.max_database_bytes;
    result.storage.key = options.storage_key.map(convert_storage_key).transpose()?;
    if let Some(lock_timeout) = options.lock_timeout {
        result.storage.lock_timeout = lock_timeout;
    }
    if let Some(interval) = options.foreign_commit_interval {
        result.foreign_commit_interval = interval;
    }
    if let Some(url) = options.proxy {
        let proxy = url.parse();
        result.proxy = proxy.map_err(|error| SorrelError::from_invalid_argument("proxy", error))?;
    }
    Ok(result)
}

pub fn find_credit_source(options: Option<&ClientOptions>) -> Option<Arc<dyn CreditSource>> {
    options?.credit_source.clone()
}

fn convert_storage_key(key: Vec<u8>) -> Result<StorageKey, SorrelError> {
    key.try_into().map(StorageKey::new).map_err(|key: Vec<u8>| {
        let cause = format_args!("key_bytes={}, expected 32", key.len());
        SorrelError::from_invalid_argument("storage_key", cause)
    })
}
