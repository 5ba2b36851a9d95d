//! The gateway: it terminates device connections and forwards sealed requests to relay nodes.
//!
//! It sees client addresses but no mailbox ID, has no key that opens a request, and stores
//! nothing. One task admits connections and hands each to a connector thread for its handshake. As few
//! worker threads as the load allows then serve them. Workers share no request state: each has its own
//! connections, node links and router. `docs/gateway.md` describes the behavior and the configuration.

mod admission;
mod admission_rate;
mod answer_latency;
mod budget;
mod budget_file;
mod bulk_window;
mod config;
mod config_check;
mod connector;
mod credit_ledger;
mod credit_policy;
mod discovery;
mod error;
mod failure_detector;
mod failure_rate;
mod fair_queue;
mod fallback_pod;
mod health;
mod hedge_delay;
mod key_probe;
mod link_window;
mod listener;
mod metrics;
mod placement;
mod round_trip;
mod router;
mod server;
mod shedding;
mod slot_table;
mod token_bucket;
mod upload_order;
mod worker;
mod write_window;

pub use budget::Budget;
pub use config::{
    Aperture, GatewayConfig, Limits, NodeAddress, Timeouts, WebConfig, list_loopback_networks,
};
pub use config_check::{check_gateway_config, load_gateway_config};
pub use credit_policy::{AcceptedKey, CreditPolicy, CreditsFile};
pub use error::GatewayError;
pub use failure_detector::TICK_INTERVAL;
pub use metrics::Metrics;
// For the simulator.
#[doc(hidden)]
pub use router::{
    ConnectionId, Directive, LinkDirective, OutputMessage, Peer, Reachability, Router,
};
pub use server::{Gateway, run_gateway};
