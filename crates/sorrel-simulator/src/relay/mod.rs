//! The deterministic relay simulator: real gateways and nodes on real stores, in virtual time.
//!
//! A [`Cluster`] runs the production router, node core and tiered store over a simulated network
//! and file system. An oracle checks every frame of their clients against the relay's promises.
//! [`Violation`] lists the checks, and `docs/testing.md` has an overview.
//!
//! ```
//! use sorrel_simulator::relay::{Cluster, ClusterOptions, MailboxIndex, Violation};
//! use sorrel_wire::frame::NodeId;
//!
//! let mut cluster = Cluster::start(ClusterOptions::default())?;
//! let cells = cluster.store_cells(NodeId(0), MailboxIndex(0), 3)?;
//!
//! cluster.wipe_disk(NodeId(1));
//! cluster.stop_faults();
//! cluster.wait_until_healthy()?;
//!
//! assert_eq!(cluster.read_mailbox(NodeId(1), MailboxIndex(0))?, cells);
//! # Ok::<(), Violation>(())
//! ```

mod clients;
mod cluster;
mod command;
mod convergence;
mod cpu;
mod damage;
mod decoder;
mod faults;
mod gateway;
mod host;
mod links;
mod map_service;
mod measurement;
mod network;
mod options;
mod oracle;
mod process;
mod requests;
mod routing;
mod schedule;
mod traffic;
mod violation;
mod world;

pub use clients::{ReadMode, SubscriptionState, WriteOutcome};
pub use cluster::Cluster;
pub use command::{SimulateRelayArguments, run_simulate_relay_command};
pub use damage::DamageSite;
pub(crate) use decoder::Observation;
pub(crate) use gateway::ClientEvent;
pub use gateway::Route;
pub use host::{DiskSnapshot, MemorySnapshot};
pub use measurement::{
    MeasureRepairArguments, measure_catch_up, measure_tombstones, run_measure_repair_command,
};
pub use network::Address;
pub use options::{ClusterOptions, FrameFilter, MessageFilter, StartDefect};
pub use oracle::{CellIndex, MailboxIndex};
pub(crate) use schedule::Schedule;
pub use schedule::{FaultKind, MAJORITY_FAULT_KINDS, ScheduleOptions, run_schedule};
pub use violation::Violation;
pub use world::Statistics;
