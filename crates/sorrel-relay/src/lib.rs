//! A relay node: coordinator, replica and cluster map. `docs/replication.md` has the protocol.

mod config;
mod secrets;

pub use config::{ClusterConfig, MemberConfig, NodeConfig};
pub use secrets::{NodeSecrets, RelayKeySeed, Secret};
