//! The settings of a device.

use std::time::Duration;

use sorrel_wire::signature::VerifyingKey;

use crate::error::DeviceError;
use crate::identity::MAX_NAME_BYTES;
use crate::timing::{DEFAULT_RELEASE_AFTER, MAX_RELEASE_AFTER, MIN_RELEASE_AFTER};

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
    /// How long one sealed channel is used. For that long a relay node can tell that requests for a
    /// mailbox come from one writer. Zero costs a public-key operation per request.
    pub channel_lifetime: Duration,
    /// Fresh randomness from the operating system. A repeated seed repeats nonces, so only a
    /// simulation may pass a fixed one.
    pub rng_seed: [u8; 32],
    /// Whether the storage may have been replaced by an older copy since it was last open. If so,
    /// opening polls every member, at a limited rate, to find blobs that the copy lacks.
    pub may_be_restored: bool,
    /// A deliberate fault, to show that the simulator's checks catch it.
    #[cfg(feature = "simulation")]
    pub seeded_bug: Option<super::simulation::SeededBug>,
    /// Sees every decrypted cell and every reassembled message before it is parsed. The fuzz
    /// targets use it to play a dishonest member.
    #[cfg(feature = "simulation")]
    pub edit_plaintext: Option<fn(&mut Vec<u8>)>,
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
    /// Returns the default settings: channels last an hour, and the storage may have been restored.
    pub fn new(relay_verifying_key: VerifyingKey, rng_seed: [u8; 32]) -> Self {
        Self {
            relay_verifying_key,
            channel_lifetime: Duration::from_secs(60 * 60),
            rng_seed,
            may_be_restored: true,
            #[cfg(feature = "simulation")]
            seeded_bug: None,
            #[cfg(feature = "simulation")]
            edit_plaintext: None,
        }
    }
}
