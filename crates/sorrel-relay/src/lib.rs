//! A relay node: coordinator, replica and cluster map. `docs/replication.md` has the protocol.

mod config;

pub use config::{ClusterConfig, MemberConfig, NodeConfig};
