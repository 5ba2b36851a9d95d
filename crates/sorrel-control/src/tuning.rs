//! The settings of background copies that an operator changes on a running cluster.

use std::convert::Infallible;
use std::num::NonZeroU64;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use sorrel_relay::RateOverrides;
use sorrel_wire::CELL_BYTES;

use super::ControlPlane;

/// The result of the last `sorrel cluster tune`. The greater of two values is the later one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tuning {
    /// Increases with each change. It is 0 before the first.
    pub revision: u64,
    /// Replaces each node's `repair_rate`.
    pub repair_bytes_per_s: Option<NonZeroU64>,
    /// Replaces each node's `move_rate`.
    pub move_bytes_per_s: Option<NonZeroU64>,
    /// No shard move starts before this Unix time in seconds.
    pub paused_until_s: u64,
}

impl Tuning {
    /// Returns the rest of the maintenance pause, if there is one at `now`.
    pub fn find_pause(&self, now: SystemTime) -> Option<Duration> {
        let now_s = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        (now_s < self.paused_until_s).then(|| Duration::from_secs(self.paused_until_s - now_s))
    }

    fn to_overrides(self) -> RateOverrides {
        let to_cells = |byte_count: NonZeroU64| byte_count.get().div_ceil(CELL_BYTES as u64);
        RateOverrides {
            repair_cells_per_s: self.repair_bytes_per_s.map(to_cells),
            move_cells_per_s: self.move_bytes_per_s.map(to_cells),
        }
    }
}

impl ControlPlane {
    pub(super) fn is_paused(&self) -> bool {
        let tuning = self.directory_record.subscribe().borrow().tuning;
        tuning.find_pause(SystemTime::now()).is_some()
    }

    /// Gives the core the operator's rates, at the start and after each change.
    pub(super) async fn follow_tuning(&self) -> Infallible {
        let mut records = self.directory_record.subscribe();
        loop {
            let tuning = records.borrow_and_update().tuning;
            self.core.set_rates(tuning.to_overrides()).await;
            records.changed().await.expect("self has the sender");
        }
    }
}
