//! The node's data links: sockets, TLS, encoding and sealed channels.
//!
//! They form two [groups](LinkGroup), of peers and of gateways. A group runs on the node's thread, where
//! it costs least, and moves to a thread of its own while that one is busy
//! (`journal/decisions/link-threads.md`).

mod codecs;
mod group;
mod offload;
mod table;
#[cfg(test)]
mod tests;
mod worker;

pub use codecs::{GatewayCodec, PeerCodec};
pub use group::LinkGroup;
pub use offload::{OffloadPolicy, read_thread_cpu_time};
pub use table::{LinkCommand, LinkId};
