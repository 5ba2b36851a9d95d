//! A relay node: coordinator, replica and cluster map. `docs/replication.md` has the protocol.
//!
//! [`Node`] and [`GatewaySession`] are state machines without I/O. `sorrel-node` drives them with
//! sockets and a disk.

mod channel_cache;
mod config;
#[cfg(test)]
mod format_tests;
pub mod map;
pub mod message;
mod node;
mod node_map;
mod prefetch;
mod segmented_map;
mod session;
mod shard_key;
mod stamp_key;

pub use channel_cache::ChannelCache;
pub use config::{
    ClusterConfig, ControlConfig, FounderList, InvalidValue, MemberConfig, NodeConfig,
};
pub use node::{
    Action, BirthTimes, ControlStamp, Counters, DurationHistogram, GatewayEvent, GatewayId,
    GatewayRequest, Input, MailboxSubscription, Node, NodeOptions, NodeStatus, QueueStatus,
    QueueStatuses, RateOverrides, RecentLatencies, StartClause, StatusDetails, WriteTimings,
};
pub use node_map::NodeMap;
pub use prefetch::WINDOW_SIZE;
pub use session::{GatewaySession, SessionOutput};
pub use shard_key::ShardKey;
