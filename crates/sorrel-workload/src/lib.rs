//! Workload files, the seeded population and schedule that they describe, and the checker of what
//! the apps received.

mod blob;
mod event;
pub mod history;
mod partition;
mod population;
mod schedule;
mod validation;

use std::path::Path;

use anyhow::Context;
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::Deserialize;

pub use blob::{BlobSizes, generate_payload};
pub use event::{Event, EventKind, Outage, Selector, ZONE_COUNT};
pub use partition::Partition;
pub use population::{DeviceProfile, Group, Population};
pub use schedule::{
    Blob, DeviceAction, DeviceAddress, Schedule, ServerAction, ServerOrder, ServerTarget,
    list_server_orders,
};
pub use validation::InvalidValue;

/// One run. `sorrel-sim/README.md` defines every key.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(
    missing_docs,
    reason = "the fields are the keys of sorrel-sim/README.md"
)]
pub struct Workload {
    pub seed: u64,
    pub relay_nodes: usize,
    pub devices: u32,
    /// Pairs of size and weight.
    pub group_sizes: Vec<(u32, f64)>,
    pub dormant_share: f64,
    pub intermittent_share: f64,
    pub online_s: f64,
    pub offline_s: f64,
    /// Triples of minimum, maximum and weight.
    pub blob_bytes: Vec<(u32, u32, f64)>,
    pub group_skew: f64,
    pub sender_skew: f64,
    pub burst_mean: f64,
    pub burst_gap_ms: f64,
    pub quota_bytes: Option<u64>,
    pub drain_s: f64,
    #[serde(default, rename = "cohort")]
    pub cohorts: Vec<Cohort>,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
    /// Not a key: set by `--skip-outages`.
    #[serde(skip)]
    pub skips_outages: bool,
}

/// Groups of a fixed shape.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(
    missing_docs,
    reason = "the fields are the keys of sorrel-sim/README.md"
)]
pub struct Cohort {
    pub name: String,
    pub groups: u32,
    pub size: u32,
    pub dormant: u32,
    pub traffic_share: f64,
}

/// A period with a constant mean send rate.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(
    missing_docs,
    reason = "the fields are the keys of sorrel-sim/README.md"
)]
pub struct Phase {
    pub name: String,
    pub duration_s: f64,
    pub rate: f64,
}

impl Workload {
    /// Reads and validates a workload file. Errors name the file, the key and the cause.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let workload: Self = sorrel_net::config::load_toml(path)?;
        workload.validate().with_context(|| format!("{path:?}"))?;
        Ok(workload)
    }

    /// Returns the total length of the phases in seconds.
    pub fn get_duration_s(&self) -> f64 {
        self.phases.iter().map(|phase| phase.duration_s).sum()
    }
}

/// The generator behind every seeded choice. Its output is stable across platforms and versions.
pub type SeededRng = Xoshiro256PlusPlus;

/// Returns an independent generator for each combination of `seed`, `purpose` and `index`.
pub fn derive_rng(seed: u64, purpose: &str, index: u64) -> SeededRng {
    let mut hasher = blake3::Hasher::new();
    hasher
        .update(&seed.to_le_bytes())
        .update(&index.to_le_bytes())
        .update(purpose.as_bytes());
    SeededRng::from_seed(hasher.finalize().into())
}
