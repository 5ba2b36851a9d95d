//! The connection to a gateway, the requests on it, and the [`Context`](context::Context) that outlasts a rollback.

pub(crate) mod context;
pub(crate) mod handover_slot;
#[cfg(feature = "simulation")]
pub(crate) mod hooks;
pub(crate) mod outgoing;
pub(crate) mod request;
pub(crate) mod session;
pub(crate) mod status_pass;
pub(crate) mod upload;
pub(crate) mod wallet;
