//! The gateway's configuration file.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize};
use sorrel_net::AccessToken;
use sorrel_net::device::WebAcceptor;
use sorrel_wire::frame::NodeId;
use sorrel_wire::relay_key::SignedRelayKey;
use sorrel_wire::signature::VerifyingKey;

use crate::credit_policy::CreditPolicy;

/// The time that a ping has to cross a slow network.
const PING_MARGIN: Duration = Duration::from_secs(60);

/// Everything a gateway needs. A reload applies `access_tokens`, `credits_file`, `relay_key`, `notifier_address`, `nodes` and the certificate of `web`.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The number by which `sorrel cluster` knows the gateway. By default `aperture.gateway_index`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway_id: Option<u32>,
    /// For devices.
    pub listen_address: SocketAddr,
    /// For `/metrics` and `/health`.
    pub metrics_address: SocketAddr,
    /// PEM credentials of the gateway role.
    pub credentials_file: PathBuf,
    /// A device needs one of them. List two during a rotation.
    pub access_tokens: Vec<AccessToken>,
    /// The nodes of another pod, which get the requests that those of `nodes` have failed.
    #[serde(skip)]
    pub fallback_nodes: Vec<NodeAddress>,
    /// The digests of the tokens that the nodes have reported as revoked.
    #[serde(skip)]
    pub revoked_token_digests: BTreeSet<String>,
    /// Sent to every device.
    #[serde(with = "relay_key_text")]
    pub relay_key: SignedRelayKey,
    /// The key in the relay URL, with which devices verify `relay_key`. Release 0.2.0 did not write it.
    #[serde(
        default,
        with = "optional_key_text",
        skip_serializing_if = "Option::is_none"
    )]
    pub verifying_key: Option<VerifyingKey>,
    /// `HOST:PORT` of the notifier. Without one, devices cannot register push endpoints.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notifier_address: Option<String>,
    /// Most threads that serve connections. Each is used only when those before it are busy. By
    /// default the number of CPUs, up to 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worker_threads: Option<NonZeroUsize>,
    /// Whether every connection starts with a PROXY protocol header, version 1 or 2. Off by
    /// default, because a client that can connect directly could forge its address. Turn it on
    /// behind a load balancer, or all clients share one per-address limit
    /// (`journal/decisions/gateway-failover-and-admission.md`).
    #[serde(default)]
    pub proxy_protocol: bool,
    /// The file of `sorrel issuer`. With it, writes need credits instead of `limits.address_bytes`. Off
    /// by default, because the app needs a backend that issues them. Turn it on to limit each user,
    /// wherever they connect from (`journal/decisions/budgets.md`).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credits_file: Option<PathBuf>,
    /// The contents of `credits_file`.
    #[serde(skip)]
    pub credit_policy: Option<Arc<CreditPolicy>>,
    /// No per-address limit applies to these clients. By default loopback.
    #[serde(
        default = "list_loopback_networks",
        deserialize_with = "deserialize_networks"
    )]
    pub exempt_networks: Vec<IpNet>,
    /// A second listener, for browsers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub web: Option<WebConfig>,
    /// It has the certificate of `web`.
    #[serde(skip)]
    pub web_acceptor: WebAcceptor,
    /// Selects this gateway's nodes in a large cluster.
    #[serde(default)]
    pub aperture: Aperture,
    /// Bounds on rates and memory.
    #[serde(default)]
    pub limits: Limits,
    /// Delays and deadlines.
    #[serde(default)]
    pub timeouts: Timeouts,
    /// The relay nodes.
    pub nodes: Vec<NodeAddress>,
}

/// The listener for browsers. Without the two files it has no TLS, for `localhost` or a proxy that terminates TLS.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebConfig {
    /// The address for browsers.
    pub listen: SocketAddr,
    /// A PEM certificate chain that browsers trust.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate_file: Option<PathBuf>,
    /// Its PEM private key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub private_key_file: Option<PathBuf>,
}

/// A gateway's position among the others, which selects the nodes that coordinate its writes. The
/// nodes get equal load if each index is in use, by equally busy gateways.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Aperture {
    /// From 0 to below `gateway_count`.
    pub gateway_index: u32,
    /// With 1, the gateway spreads its writes over all nodes that it links to.
    pub gateway_count: NonZeroU32,
    /// Least number of nodes that the writes are spread over. Fewer form larger batches.
    pub width: NonZeroU32,
}

/// Where a relay node listens.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeAddress {
    /// Must match the node's certificate.
    pub id: NodeId,
    /// `HOST:PORT`.
    pub address: String,
}

/// Bounds on rates and memory.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Open connections. The open-file limit lowers it.
    pub connections: usize,
    /// Most new connections per second and worker thread, while the nodes keep up.
    pub worker_connections_per_s: NonZeroU32,
    /// Open connections from one IPv4 address or IPv6 /48.
    pub address_connections: usize,
    /// New connections per second from one such address.
    pub address_connections_per_s: NonZeroU32,
    /// Data that one such address may write at once. Above it, its writes are refused.
    pub address_bytes: ByteSize,
    /// The rate at which that budget refills.
    pub address_bytes_per_s: ByteSize,
    /// The rate of all requests of one such address, weighted by the nodes' work. Above it, reading
    /// pauses on the connections that send much.
    pub address_peak_bytes_per_s: ByteSize,
    /// Reserved writes that one such address may send at once. Above it, they are refused.
    pub address_reserved_bytes: ByteSize,
    /// The rate at which that budget refills.
    pub address_reserved_bytes_per_s: ByteSize,
    /// Frames per second from one connection. Above it, reading pauses.
    pub connection_frames_per_s: NonZeroU32,
    /// Bytes per second from one connection. Above it, reading pauses.
    pub connection_bytes_per_s: ByteSize,
    /// Unanswered writes of one connection. Above it, reading pauses.
    pub connection_request_bytes: ByteSize,
    /// Unsent output of one connection. Above it, the connection is closed.
    pub connection_output_bytes: ByteSize,
    /// Unanswered writes of one worker thread. Above it, writes fail as overloaded.
    pub worker_request_bytes: ByteSize,
    /// Writes that one worker thread may have open at the nodes, however slowly they answer. Above
    /// it, writes wait while the nodes are overloaded.
    pub worker_window_bytes: ByteSize,
    /// Writes of heavy senders that one worker thread may always have open at the nodes. Above it, they
    /// wait while they would delay the writes of others. It grows up to fourfold where writes usually
    /// take over 12 ms.
    pub worker_bulk_bytes: ByteSize,
    /// Unsent output of one worker thread. Above it, the connections with the most are closed.
    pub worker_output_bytes: ByteSize,
    /// Incomplete messages of one worker thread, at 256 KiB each. Above it, connections of the
    /// addresses with the most are closed.
    pub worker_input_bytes: ByteSize,
}

/// Delays and deadlines, written like `"50ms"` or `"90s"`.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timeouts {
    /// Least time between two wake-ups of a worker thread, during which input accumulates.
    #[serde(with = "sorrel_net::duration")]
    pub batch: Duration,
    /// A node whose round trip exceeds 1.5 times the median by this much gets no new requests.
    #[serde(with = "sorrel_net::duration")]
    pub slow: Duration,
    /// A node whose least round trip exceeds that of the nearest by this much gets only the requests
    /// that nearer ones cannot take.
    #[serde(with = "sorrel_net::duration")]
    pub distant: Duration,
    /// A node that leaves a ping unanswered this long gets no new writes, and its open writes are
    /// hedged. False alarms raise it up to fourfold.
    #[serde(with = "sorrel_net::duration")]
    pub suspect: Duration,
    /// A node that leaves a ping unanswered this long, while others answer, loses its subscriptions.
    /// False alarms raise it up to sixteenfold.
    #[serde(with = "sorrel_net::duration")]
    pub unresponsive: Duration,
    /// A node that leaves a ping unanswered this long is disconnected.
    #[serde(with = "sorrel_net::duration")]
    pub link: Duration,
    /// A node that has been back for this long regains its subscriptions, over the same time again.
    #[serde(with = "sorrel_net::duration")]
    pub rebalance: Duration,
    /// While requests fail or half of the nodes are unreachable, the gateway measures this often which
    /// share of the mailboxes it can serve.
    #[serde(with = "sorrel_net::duration")]
    pub probe: Duration,
    /// A write that a responsive node has not answered in this time also goes to the next node.
    #[serde(with = "sorrel_net::duration")]
    pub hedge: Duration,
    /// A write that has waited this long for overloaded nodes fails. Together with `write`, it must
    /// stay below the 20 s after which a device drops the connection.
    #[serde(with = "sorrel_net::duration")]
    pub queue: Duration,
    /// A write that no node has answered in this time fails.
    #[serde(with = "sorrel_net::duration")]
    pub write: Duration,
    /// For the PROXY header, and for the TLS and WebSocket handshakes.
    #[serde(with = "sorrel_net::duration")]
    pub handshake: Duration,
    /// A device that sends no byte for this long is disconnected, and so is one that takes no byte of
    /// its output for this long or 90 s. Devices are told to ping 60 s earlier.
    #[serde(with = "sorrel_net::duration")]
    pub idle: Duration,
    /// A gateway that stops closes its connections one by one, at least 200 per second and thread, and
    /// all within this time.
    #[serde(with = "sorrel_net::duration")]
    pub handoff: Duration,
}

impl GatewayConfig {
    /// Returns `access_tokens` without the revoked ones.
    pub(crate) fn list_accepted_tokens(&self) -> Vec<AccessToken> {
        let tokens = self.access_tokens.iter().cloned();
        (tokens.filter(|token| !self.revoked_token_digests.contains(&token.compute_digest())))
            .collect()
    }

    /// Returns the keys that differ in `other`, and that a reload does not apply.
    pub(crate) fn list_restart_keys(&self, other: &Self) -> Vec<&'static str> {
        let get_web_address = |config: &Self| config.web.as_ref().map(|web| web.listen);
        let keys = [
            (
                "web.listen",
                get_web_address(self) != get_web_address(other),
            ),
            ("gateway_id", self.gateway_id != other.gateway_id),
            (
                "listen_address",
                self.listen_address != other.listen_address,
            ),
            (
                "metrics_address",
                self.metrics_address != other.metrics_address,
            ),
            (
                "credentials_file",
                self.credentials_file != other.credentials_file,
            ),
            (
                "worker_threads",
                self.worker_threads != other.worker_threads,
            ),
            (
                "proxy_protocol",
                self.proxy_protocol != other.proxy_protocol,
            ),
            (
                "exempt_networks",
                self.exempt_networks != other.exempt_networks,
            ),
            ("aperture", self.aperture != other.aperture),
            ("limits", self.limits != other.limits),
            ("timeouts", self.timeouts != other.timeouts),
        ];
        keys.into_iter()
            .filter_map(|(key, differs)| differs.then_some(key))
            .collect()
    }
}

impl Timeouts {
    /// Returns the longest silence that devices are allowed. They need not go below 25 s.
    pub(crate) fn get_max_ping_interval(&self) -> Duration {
        self.idle.saturating_sub(PING_MARGIN)
    }
}

impl Default for Aperture {
    fn default() -> Self {
        Self {
            gateway_index: 0,
            gateway_count: NonZeroU32::MIN,
            width: const { NonZeroU32::new(2).unwrap() },
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 1_000_000,
            worker_connections_per_s: const { NonZeroU32::new(2_000).unwrap() },
            // Carrier-grade NAT puts thousands of phones behind one address.
            address_connections: 4_096,
            address_connections_per_s: const { NonZeroU32::new(200).unwrap() },
            // 10.5 GiB a day. Those phones upload about half of it.
            address_bytes: ByteSize::gib(4),
            address_bytes_per_s: ByteSize::kib(128),
            address_peak_bytes_per_s: ByteSize::mib(16),
            // Linking 50 devices behind one address takes at most 330 MiB.
            address_reserved_bytes: ByteSize::gib(1),
            address_reserved_bytes_per_s: ByteSize::kib(32),
            connection_frames_per_s: const { NonZeroU32::new(20_000).unwrap() },
            connection_bytes_per_s: ByteSize::mib(96),
            connection_request_bytes: ByteSize::mib(4),
            // Above the full credit of eight subscriptions. A device usually has one.
            connection_output_bytes: ByteSize::mib(20),
            worker_request_bytes: ByteSize::mib(128),
            worker_window_bytes: ByteSize::kib(256),
            worker_bulk_bytes: ByteSize::kib(256),
            worker_output_bytes: ByteSize::mib(256),
            worker_input_bytes: ByteSize::mib(384),
        }
    }
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            batch: Duration::from_millis(2),
            slow: Duration::from_millis(2),
            distant: Duration::from_millis(10),
            suspect: Duration::from_millis(30),
            unresponsive: Duration::from_millis(70),
            link: Duration::from_secs(15),
            rebalance: Duration::from_secs(30),
            probe: Duration::from_secs(1),
            hedge: Duration::from_millis(250),
            queue: Duration::from_secs(10),
            write: Duration::from_secs(5),
            handshake: Duration::from_secs(30),
            idle: Duration::from_secs(300),
            handoff: Duration::from_secs(10),
        }
    }
}

/// Returns the default of [`GatewayConfig::exempt_networks`].
pub fn list_loopback_networks() -> Vec<IpNet> {
    let networks = ["127.0.0.0/8", "::1/128"].map(str::parse);
    networks.map(|network| network.expect("it is valid")).into()
}

fn deserialize_networks<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<IpNet>, D::Error> {
    let parse_network = |text: &str| match text.parse().or(text.parse::<IpAddr>().map(IpNet::from))
    {
        Err(_) => Err(format!(
            "{text:?} is neither an IP address nor a network such as 10.0.0.0/8"
        )),
        Ok(network) if network != network.trunc() => Err(format!(
            "{text:?} is ambiguous; write {} for the address, or {} for the network",
            network.addr(),
            network.trunc()
        )),
        Ok(network) => Ok(network),
    };
    let texts = Vec::<String>::deserialize(input)?;
    let networks = texts.iter().map(|text| parse_network(text.trim()));
    networks
        .collect::<Result<_, _>>()
        .map_err(serde::de::Error::custom)
}

/// A key as the base64url form of its wire encoding.
mod key_text {
    use data_encoding::BASE64URL_NOPAD;
    use serde::de::{DeserializeOwned, Error};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use sorrel_wire::codec;

    pub fn serialize<T: Serialize, S: Serializer>(key: &T, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_str(&BASE64URL_NOPAD.encode(&codec::encode(key)))
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        input: D,
    ) -> Result<T, D::Error> {
        let text = String::deserialize(input)?;
        let bytes = BASE64URL_NOPAD
            .decode(text.as_bytes())
            .map_err(Error::custom)?;
        codec::decode(&bytes).map_err(Error::custom)
    }
}

mod relay_key_text {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use sorrel_net::secrets::EncodedKey;

    use super::SignedRelayKey;

    pub fn serialize<S: Serializer>(key: &SignedRelayKey, output: S) -> Result<S::Ok, S::Error> {
        EncodedKey(key.to_stored_bytes()).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<SignedRelayKey, D::Error> {
        SignedRelayKey::from_stored_bytes(&EncodedKey::deserialize(input)?.0)
            .ok_or_else(|| Error::custom("expected a public key and its signatures"))
    }
}

mod optional_key_text {
    use serde::{Deserializer, Serializer};

    use super::{VerifyingKey, key_text};

    pub fn serialize<S: Serializer>(
        key: &Option<VerifyingKey>,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        match key {
            Some(key) => key_text::serialize(key, output),
            None => output.serialize_none(),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        input: D,
    ) -> Result<Option<VerifyingKey>, D::Error> {
        key_text::deserialize(input).map(Some)
    }
}
