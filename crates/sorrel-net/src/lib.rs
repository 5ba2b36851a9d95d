//! The plumbing that Sorrel's processes share: credentials, TLS links, device connections,
//! metrics, configuration files and process setup.

pub mod config;
pub mod credentials;
pub mod device;
pub mod duration;
#[cfg(test)]
mod format_tests;
mod http;
pub mod link;
pub mod listener;
pub mod metrics;
pub mod process;
pub mod relay_url;
pub mod secrets;
mod tls;

pub use credentials::{CertificateAuthority, Credentials, Role};
pub use relay_url::{AccessToken, RelayUrl};
