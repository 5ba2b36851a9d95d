//! The settings of a device.

use std::time::Duration;

use sorrel_wire::signature::VerifyingKey;

use crate::base::error::DeviceError;
use crate::base::identity::MAX_NAME_BYTES;
use crate::base::record::MAX_BLOB_BYTES;
use crate::base::timing::{DEFAULT_RELEASE_AFTER, MAX_RELEASE_AFTER, MIN_RELEASE_AFTER};

/// Settings that are stored with a device when it is created.
#[derive(Debug, Clone)]
pub struct DeviceConfig {
    /// The name that the other members show.
    pub name: String,
    /// How long a member may leave records unacknowledged before this device releases its copies
    /// from the relay. The other custody timers are multiples of it.
    pub release_after: Duration,
}

/// Settings that are given each time a device is opened.
#[derive(Clone)]
pub struct RuntimeConfig {
    /// The relay tier's long-term key, from the relay URL.
    pub relay_verifying_key: VerifyingKey,
    /// Identifies the relay in link codes, also after `relay_verifying_key` has changed.
    pub relay_identity_key: VerifyingKey,
    /// How long one sealed channel is used. For that long a relay node can tell that requests for a
    /// mailbox come from one writer. Zero costs a public-key operation per request.
    pub channel_lifetime: Duration,
    /// Fresh randomness from the operating system. A repeated seed repeats nonces, so only a
    /// simulation may pass a fixed one.
    pub rng_seed: [u8; 32],
    /// The largest blob that this process holds in memory. A larger one stays stored in fragments, or
    /// in the outbox, for a process with a higher limit. Values below 512 KiB count as that.
    pub max_assembled_blob_bytes: usize,
}

impl Default for DeviceConfig {
    fn default() -> Self {
        Self {
            name: String::new(),
            release_after: DEFAULT_RELEASE_AFTER,
        }
    }
}

impl DeviceConfig {
    pub(super) fn validate(&self) -> Result<(), DeviceError> {
        let (name_bytes, release_after) = (self.name.len(), self.release_after);
        if name_bytes > MAX_NAME_BYTES {
            return Err(DeviceError::NameTooLong { name_bytes });
        }
        if !(MIN_RELEASE_AFTER..=MAX_RELEASE_AFTER).contains(&release_after) {
            return Err(DeviceError::InvalidReleaseAfter { release_after });
        }
        Ok(())
    }
}

impl RuntimeConfig {
    /// Returns the default settings: channels last an hour, and every blob is assembled.
    pub fn new(relay_verifying_key: VerifyingKey, rng_seed: [u8; 32]) -> Self {
        Self {
            relay_verifying_key,
            relay_identity_key: relay_verifying_key,
            channel_lifetime: Duration::from_secs(60 * 60),
            rng_seed,
            max_assembled_blob_bytes: MAX_BLOB_BYTES,
        }
    }
}
