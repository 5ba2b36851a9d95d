//! Loads a configuration and rejects the values with which a gateway could not work.

use std::collections::BTreeSet;
use std::path::Path;

use sorrel_net::config::load_toml;
use sorrel_net::relay_url::HostPort;
use sorrel_net::{Credentials, Role};
use sorrel_wire::CELL_BYTES;

use crate::config::GatewayConfig;
use crate::error::GatewayError;

/// Reads a configuration file. A relative `credentials_file` is relative to it.
pub fn load_gateway_config(config_file: &Path) -> Result<GatewayConfig, GatewayError> {
    let mut config: GatewayConfig = load_toml(config_file)?;
    config.credentials_file = config_file.with_file_name(&config.credentials_file);
    Ok(config)
}

/// Checks everything that needs no socket, and returns the credentials.
pub fn check_gateway_config(config: &GatewayConfig) -> Result<Credentials, GatewayError> {
    validate_config(config)?;
    let credentials = Credentials::load(&config.credentials_file)?;
    match credentials.get_role() {
        Role::Gateway => Ok(credentials),
        role => Err(GatewayError::WrongRole(role)),
    }
}

pub(crate) fn validate_config(config: &GatewayConfig) -> Result<(), GatewayError> {
    let node_ids: BTreeSet<_> = config.nodes.iter().map(|node| node.id).collect();
    let (key, cause) = if config.access_tokens.is_empty() {
        ("access_tokens", "is empty")
    } else if config.nodes.is_empty() {
        ("nodes", "is empty")
    } else if node_ids.len() < config.nodes.len() {
        ("nodes", "lists an id twice")
    } else if config.aperture.gateway_index >= config.aperture.gateway_count.get() {
        ("aperture.gateway_index", "is not below gateway_count")
    } else if (config.nodes.iter()).any(|node| node.address.parse::<HostPort>().is_err()) {
        ("nodes", "has an address that is not HOST:PORT")
    } else if let Some(key) = config.find_zero_key() {
        (key, "is zero, which does not turn the limit off")
    } else if let Some(key) = config.find_size_below_cell() {
        (key, "is below 1 KiB; a number without a unit counts bytes")
    } else {
        return Ok(());
    };
    Err(GatewayError::InvalidValue { key, cause })
}

impl GatewayConfig {
    /// Returns a limit or timeout of zero, with which no device could stay connected.
    fn find_zero_key(&self) -> Option<&'static str> {
        let (limits, timeouts) = (&self.limits, &self.timeouts);
        let keys = [
            ("limits.connections", limits.connections == 0),
            (
                "limits.address_connections",
                limits.address_connections == 0,
            ),
            ("timeouts.suspect", timeouts.suspect.is_zero()),
            ("timeouts.unresponsive", timeouts.unresponsive.is_zero()),
            ("timeouts.link", timeouts.link.is_zero()),
            ("timeouts.write", timeouts.write.is_zero()),
            ("timeouts.handshake", timeouts.handshake.is_zero()),
            ("timeouts.idle", timeouts.idle.is_zero()),
        ];
        keys.into_iter()
            .find_map(|(key, is_zero)| is_zero.then_some(key))
    }

    /// Returns a size that one cell exceeds, which is usually a number without its unit.
    fn find_size_below_cell(&self) -> Option<&'static str> {
        let limits = &self.limits;
        let keys = [
            (
                "limits.connection_bytes_per_s",
                limits.connection_bytes_per_s,
            ),
            (
                "limits.connection_request_bytes",
                limits.connection_request_bytes,
            ),
            (
                "limits.connection_output_bytes",
                limits.connection_output_bytes,
            ),
            ("limits.worker_request_bytes", limits.worker_request_bytes),
            ("limits.worker_output_bytes", limits.worker_output_bytes),
        ];
        keys.into_iter()
            .find_map(|(key, size)| (size.as_u64() < CELL_BYTES as u64).then_some(key))
    }
}
