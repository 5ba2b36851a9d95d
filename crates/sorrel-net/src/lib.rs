//! The plumbing that Sorrel's processes share: credentials, TLS links, device connections,
//! metrics, configuration files and process setup.
//!
//! Without the default feature `server`, it has only a device's side: relay URLs and connecting. In
//! WebAssembly, `sorrel-client` does the connecting.

#[cfg(feature = "server")]
pub mod config;
#[cfg(feature = "server")]
pub mod credentials;
pub mod device;
#[cfg(feature = "command-line")]
pub mod duration;
#[cfg(feature = "server")]
pub mod event_loop;
#[cfg(test)]
mod format_tests;
#[cfg(not(target_family = "wasm"))]
mod http;
#[cfg(feature = "server")]
pub mod link;
#[cfg(feature = "server")]
pub mod listener;
#[cfg(feature = "server")]
pub mod metrics;
#[cfg(feature = "command-line")]
pub mod path;
#[cfg(feature = "command-line")]
pub mod process;
#[cfg(feature = "server")]
pub mod proxy_protocol;
pub mod relay_url;
pub mod root_chain;
#[cfg(feature = "server")]
pub mod secrets;
#[cfg(not(target_family = "wasm"))]
pub mod tls;

#[cfg(feature = "server")]
pub use credentials::{CertificateAuthority, Credentials, Role};
pub use relay_url::{AccessToken, RelayUrl, TrustAnchor};

/// The release that this process runs.
pub const RELEASE_VERSION: &str = env!("CARGO_PKG_VERSION");
