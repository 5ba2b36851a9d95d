//! A relay node: coordinator, replica and cluster map. `docs/replication.md` has the protocol.
//!
//! [`Node`] and [`GatewaySession`] are state machines without I/O. [`run_node`] drives them with
//! sockets and a disk.

mod channel_cache;
mod config;
pub mod control;
#[cfg(test)]
mod format_tests;
pub mod map;
pub mod message;
mod node;
mod prefetch;
mod server;
mod session;

pub use channel_cache::ChannelCache;
pub use config::{
    ClusterConfig, ControlConfig, FounderList, InvalidValue, MemberConfig, NodeConfig,
};
pub use control::{ClusterStatus, MemberStatus};
pub use node::{
    Action, Counters, GatewayEvent, GatewayId, GatewayRequest, Input, MailboxSubscription, Node,
    NodeOptions, NodeStatus,
};
pub use server::{NodeError, check_node_config, run_node, serve_node};
pub use session::{GatewaySession, SessionOutput};
