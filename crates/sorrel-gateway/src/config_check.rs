//! Loads a configuration and rejects the values with which a gateway could not work.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::RangeBounds;
use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use sorrel_net::config::{load_toml, resolve_config_paths};
use sorrel_net::device::WebAcceptor;
use sorrel_net::process::MAX_THREAD_COUNT;
use sorrel_net::relay_url::HostPort;
use sorrel_net::{Credentials, Role};
use sorrel_wire::CELL_BYTES;
use sorrel_wire::mailbox::MAX_CREDIT_CELLS;

use crate::config::GatewayConfig;
use crate::credit_policy::CreditPolicy;
use crate::error::GatewayError;

/// A device drops a connection that leaves a request unanswered for this long.
const DEVICE_TIMEOUT: Duration = Duration::from_secs(20);

/// Above the interval of an idle device's pings, with a margin for a slow network.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(35);

/// With the longest `timeouts.write`, it ends before the process exits, 60 s after the signal.
const MAX_HANDOFF_TIMEOUT: Duration = Duration::from_secs(35);

const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// Holds the largest message, 128 KiB, in the three quarters that large writes may use.
const MIN_QUEUE_SIZE: ByteSize = ByteSize::kib(256);

/// A node may push a subscription's whole credit at once. Twice that covers the overhead of its frames.
const MIN_OUTPUT_BYTES: u64 = 2 * MAX_CREDIT_CELLS as u64 * CELL_BYTES as u64;

const INVALID_SIGNATURE: &str = "has an invalid signature, so devices would reject it";

/// Reads a configuration file, and rejects the values that do not work with real devices. A relative
/// path is relative to the file.
pub fn load_gateway_config(config_file: &Path) -> Result<GatewayConfig, GatewayError> {
    let mut config: GatewayConfig = load_toml(config_file)?;
    let paths = [
        ("credentials_file", Some(&mut config.credentials_file)),
        ("credits_file", config.credits_file.as_mut()),
    ];
    resolve_config_paths(config_file, paths)?;
    if let Some(path) = &config.credits_file {
        config.credit_policy = Some(CreditPolicy::load(path)?.into());
    }
    if let Some(web) = &mut config.web {
        let paths = [
            ("web.certificate_file", web.certificate_file.as_mut()),
            ("web.private_key_file", web.private_key_file.as_mut()),
        ];
        resolve_config_paths(config_file, paths)?;
        if let Some((chain, key)) = web
            .certificate_file
            .as_ref()
            .zip(web.private_key_file.as_ref())
        {
            config.web_acceptor = WebAcceptor::load(chain, key)?;
        }
    }
    let result = validate_config(&config).and_then(|()| check_ranges(&config));
    result.map_err(|cause| GatewayError::File {
        path: config_file.to_owned(),
        cause: cause.into(),
    })?;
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
    } else if (config.verifying_key).is_some_and(|key| config.relay_key.verify(&key).is_none()) {
        ("relay_key", INVALID_SIGNATURE)
    } else if config.nodes.is_empty() {
        ("nodes", "is empty")
    } else if node_ids.len() < config.nodes.len() {
        ("nodes", "lists an id twice")
    } else if config.aperture.gateway_index >= config.aperture.gateway_count.get() {
        ("aperture.gateway_index", "is not below gateway_count")
    } else if (config.nodes.iter()).any(|node| node.address.parse::<HostPort>().is_err()) {
        ("nodes", "has an address that is not HOST:PORT")
    } else if (config.notifier_address.iter()).any(|address| address.parse::<HostPort>().is_err()) {
        ("notifier_address", "is not HOST:PORT")
    } else if config.metrics_address.port() == config.listen_address.port()
        && config.metrics_address.port() != 0
    {
        ("metrics_address", "has the port of listen_address")
    } else if (config.web.iter())
        .any(|web| web.certificate_file.is_some() != web.private_key_file.is_some())
    {
        (
            "web",
            "needs both or neither of certificate_file and private_key_file",
        )
    } else if let Some(key) = config.find_zero_key() {
        (key, "is zero, which does not turn the limit off")
    } else if let Some(key) = config.find_size_below_cell() {
        (key, "is below 1 KiB; a number without a unit counts bytes")
    } else {
        return Ok(());
    };
    Err(GatewayError::InvalidValue { key, cause })
}

/// Checks a reloaded `relay_key` that has no `verifying_key` beside it against the `current` one.
pub(crate) fn validate_key_change(
    current: &GatewayConfig,
    config: &GatewayConfig,
) -> Result<(), GatewayError> {
    let (current_key, key) = (current.relay_key, config.relay_key);
    let is_valid = match config.verifying_key.or(current.verifying_key) {
        Some(verifying_key) => key.verify(&verifying_key).is_some(),
        None => key == current_key || key.get_key_epoch() != current_key.get_key_epoch(),
    };
    is_valid.then_some(()).ok_or(GatewayError::InvalidValue {
        key: "relay_key",
        cause: INVALID_SIGNATURE,
    })
}

fn check_ranges(config: &GatewayConfig) -> Result<(), GatewayError> {
    let (limits, timeouts) = (&config.limits, &config.timeouts);
    let from_ms = Duration::from_millis;
    for (key, value, min_ms, max) in [
        ("timeouts.batch", timeouts.batch, 0, from_ms(100)),
        ("timeouts.slow", timeouts.slow, 0, MAX_TIMEOUT),
        ("timeouts.distant", timeouts.distant, 0, MAX_TIMEOUT),
        ("timeouts.handoff", timeouts.handoff, 0, MAX_HANDOFF_TIMEOUT),
        ("timeouts.suspect", timeouts.suspect, 1, MAX_TIMEOUT),
        (
            "timeouts.unresponsive",
            timeouts.unresponsive,
            1,
            MAX_TIMEOUT,
        ),
        ("timeouts.link", timeouts.link, 500, MAX_TIMEOUT),
        ("timeouts.rebalance", timeouts.rebalance, 0, MAX_TIMEOUT),
        ("timeouts.probe", timeouts.probe, 100, MAX_TIMEOUT),
        ("timeouts.hedge", timeouts.hedge, 0, MAX_TIMEOUT),
        ("timeouts.write", timeouts.write, 100, DEVICE_TIMEOUT),
        ("timeouts.handshake", timeouts.handshake, 500, MAX_TIMEOUT),
    ] {
        check_range(key, value, from_ms(min_ms)..=max)?;
    }
    check_range(
        "timeouts.idle",
        timeouts.idle,
        MIN_IDLE_TIMEOUT..=MAX_TIMEOUT,
    )?;
    let answer_timeout = timeouts.queue.saturating_add(timeouts.write);
    check_range(
        "timeouts.queue + timeouts.write",
        answer_timeout,
        ..DEVICE_TIMEOUT,
    )?;
    for (key, size) in [
        ("limits.address_bytes", limits.address_bytes),
        (
            "limits.address_peak_bytes_per_s",
            limits.address_peak_bytes_per_s,
        ),
        (
            "limits.address_reserved_bytes",
            limits.address_reserved_bytes,
        ),
        ("limits.worker_request_bytes", limits.worker_request_bytes),
        ("limits.worker_input_bytes", limits.worker_input_bytes),
    ] {
        check_range(key, size.as_u64(), MIN_QUEUE_SIZE.as_u64()..)?;
    }
    for (key, size) in [
        (
            "limits.connection_output_bytes",
            limits.connection_output_bytes,
        ),
        ("limits.worker_output_bytes", limits.worker_output_bytes),
    ] {
        check_range(key, size.as_u64(), MIN_OUTPUT_BYTES..)?;
    }
    let thread_count = config.worker_threads.map_or(1, usize::from);
    check_range("worker_threads", thread_count, 1..=MAX_THREAD_COUNT)
}

fn check_range<T: PartialOrd + Debug>(
    key: &'static str,
    value: T,
    range: impl RangeBounds<T> + Debug,
) -> Result<(), GatewayError> {
    if range.contains(&value) {
        return Ok(());
    }
    let (value, range) = (format!("{value:?}"), format!("{range:?}"));
    Err(GatewayError::OutOfRange { key, value, range })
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
            ("limits.address_bytes_per_s", limits.address_bytes_per_s),
            (
                "limits.address_peak_bytes_per_s",
                limits.address_peak_bytes_per_s,
            ),
            (
                "limits.address_reserved_bytes_per_s",
                limits.address_reserved_bytes_per_s,
            ),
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
            ("limits.worker_input_bytes", limits.worker_input_bytes),
            ("limits.worker_window_bytes", limits.worker_window_bytes),
            ("limits.worker_bulk_bytes", limits.worker_bulk_bytes),
        ];
        keys.into_iter()
            .find_map(|(key, size)| (size.as_u64() < CELL_BYTES as u64).then_some(key))
    }
}
