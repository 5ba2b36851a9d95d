//! The deterministic simulator: real devices against a model relay or a real cluster, in virtual
//! time.
//!
//! A [`Simulation`] runs the production device protocol with real cryptography. An oracle checks
//! every promise against the ground truth after each step. `docs/testing.md` has an overview.
//!
//! ```
//! use sorrel_simulator::device::{Simulation, UpdateFault};
//!
//! let mut simulation = Simulation::from_seed(7);
//! let [sender, recipient] = simulation.create_group();
//!
//! simulation.inject_update_fault(recipient, UpdateFault::LostConfirmation);
//! let blob = simulation.send_blob(sender, b"note");
//! simulation.run_until_converged();
//!
//! assert_eq!(simulation.list_inbox(recipient), [blob]);
//! ```

mod app;
mod cluster;
mod command;
mod connections;
mod disk;
mod driver;
mod enrolment;
mod faults;
mod liveness;
mod network;
mod oracle;
mod query;
mod relay;
mod relay_tier;
mod retention;
mod schedule;
mod script;
mod simulation;

pub use self::disk::DiskSpace;
pub use crate::engine::sweep::map_in_parallel;
pub use crate::engine::time::{DAY, HOUR, MINUTE, SECOND};
pub use command::{SimulateArguments, run_simulate_command};
pub use enrolment::form_group;
pub use faults::FaultRates;
pub use network::LinkProperties;
pub use oracle::{BlobId, CellCounts, DeviceHandle, LossCounts, LossReason};
pub use query::{DeviceTraffic, RelayTraffic};
pub use relay::{Availability, RelayDefect, RelayLimits, RelaySnapshot, ShardLoss, UpdateFault};
pub use retention::{Retention, RetentionArguments, measure_retention, run_retention_command};
pub use schedule::{Profile, RunSummary, ScheduleOptions, run_schedule};
pub use script::{Backup, LOW_MEMORY_BLOB_BYTES, ProcessKind};
pub use simulation::{Presence, Simulation, SimulationConfig};
