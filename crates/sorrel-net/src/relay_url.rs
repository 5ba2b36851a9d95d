//! Everything a device needs to reach a relay, as one word that needs no shell quoting:
//!
//! `sorrel1://HOST:PORT,HOST:PORT/TRUST_ANCHOR/VERIFYING_KEY/ACCESS_TOKEN/ROOT_CHAIN/CHECKSUM`
//!
//! The last five parts are unpadded base64url. An IPv6 address is written without brackets.
//!
//! A device keeps its keys for good, so the checksum covers them and the token. It omits the addresses,
//! which people edit. Earlier releases printed and stored URLs without the last two parts.

use std::fmt;
use std::str::FromStr;

use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::signature::VerifyingKey;
use sorrel_wire::text::clean_pasted_text;
use subtle::ConstantTimeEq;

use crate::root_chain::RootChain;

const SCHEME: &str = "sorrel1://";

/// The gateways of a relay, what to trust there, and the access token. `Debug` omits the token.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RelayUrl {
    /// At least one.
    pub gateways: Vec<HostPort>,
    /// Authenticates the gateways.
    pub trust_anchor: TrustAnchor,
    /// Verifies the [`SignedRelayKey`](sorrel_wire::relay_key::SignedRelayKey).
    pub verifying_key: VerifyingKey,
    /// Admits the device.
    pub access_token: AccessToken,
    /// Verifies the URL that replaces this one.
    pub root_chain: RootChain,
}

/// The SHA-256 digest of the CA certificate. Devices pin it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TrustAnchor(pub [u8; 32]);

/// A host name or IP address, and a port.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HostPort {
    /// Without brackets, also for IPv6.
    pub host: String,
    /// The TCP port.
    pub port: u16,
}

/// A secret that all devices of a deployment share, so it identifies none of them.
///
/// Comparison takes constant time, and `Debug` is redacted.
#[derive(Clone, Eq)]
pub struct AccessToken([u8; 16]);

/// A malformed [`RelayUrl`] or part of one. It never contains the input.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum UrlError {
    /// The scheme or the number of parts is wrong.
    #[error(
        "expected {SCHEME}HOST:PORT/TRUST_ANCHOR/VERIFYING_KEY/ACCESS_TOKEN/ROOT_CHAIN/CHECKSUM"
    )]
    Structure,

    /// A character of a key, the token or the checksum was changed.
    #[error("the checksum does not match; copy the whole URL again, and keep its letter case")]
    Checksum,

    /// A gateway address is malformed.
    #[error("expected a gateway address of the form HOST:PORT")]
    Address,

    /// A key or token is malformed.
    #[error("{name} is not the base64url encoding of {expected_bytes} bytes")]
    Encoding {
        /// The part of the URL.
        name: &'static str,
        /// Its decoded length.
        expected_bytes: usize,
    },
}

impl RelayUrl {
    fn compute_checksum(&self) -> String {
        let root_chain = self.root_chain.encode();
        let mut parts: Vec<&[u8]> = vec![
            &self.trust_anchor.0,
            &self.verifying_key.0,
            &self.access_token.0,
        ];
        parts.extend(root_chain.as_deref().map(str::as_bytes));
        BASE64URL_NOPAD.encode(&derive_bytes::<3>("relay url", &parts))
    }
}

impl HostPort {
    /// Returns false for a host such as `10.0.1` or `010.0.0.1`, which a resolver reads as another address.
    #[cfg(not(target_family = "wasm"))]
    pub fn has_valid_host(&self) -> bool {
        rustls::pki_types::ServerName::try_from(self.host.as_str()).is_ok()
    }
}

impl AccessToken {
    /// Generates a random token.
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Returns a name for the token that does not reveal it.
    pub fn compute_digest(&self) -> String {
        data_encoding::HEXLOWER.encode(&derive_bytes::<8>("access token", &[&self.0]))
    }
}

impl FromStr for RelayUrl {
    type Err = UrlError;

    /// Ignores invisible characters and surrounding punctuation, so a pasted URL parses.
    fn from_str(text: &str) -> Result<Self, UrlError> {
        let text = clean_pasted_text(text);
        let (_, remainder) = text
            .split_at_checked(SCHEME.len())
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME))
            .ok_or(UrlError::Structure)?;
        let mut parts: Vec<_> = remainder.split('/').collect();
        let root_chain = match parts.len() {
            6 => RootChain::decode(parts.remove(4)).ok_or(UrlError::Checksum)?,
            _ => RootChain::default(),
        };
        let checksum = (parts.len() == 5).then(|| parts.remove(4));
        let [gateways, trust_anchor, verifying_key, access_token] = parts[..] else {
            return Err(UrlError::Structure);
        };
        let url = Self {
            gateways: gateways
                .split(',')
                .map(str::parse)
                .collect::<Result<_, _>>()?,
            trust_anchor: TrustAnchor(decode_part("TRUST_ANCHOR", trust_anchor)?),
            verifying_key: VerifyingKey(decode_part("VERIFYING_KEY", verifying_key)?),
            access_token: access_token.parse()?,
            root_chain,
        };
        match checksum.is_none_or(|checksum| checksum == url.compute_checksum()) {
            true => Ok(url),
            false => Err(UrlError::Checksum),
        }
    }
}

impl fmt::Display for RelayUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let gateways: Vec<_> = self.gateways.iter().map(ToString::to_string).collect();
        write!(
            formatter,
            "{SCHEME}{}/{}/{}/{}/{}{}",
            gateways.join(","),
            self.trust_anchor,
            BASE64URL_NOPAD.encode_display(&self.verifying_key.0),
            self.access_token,
            (self.root_chain.encode()).map_or(String::new(), |text| text + "/"),
            self.compute_checksum(),
        )
    }
}

impl FromStr for HostPort {
    type Err = UrlError;

    fn from_str(text: &str) -> Result<Self, UrlError> {
        let (host, port) = text.rsplit_once(':').ok_or(UrlError::Address)?;
        let host = host.trim_matches(['[', ']']);
        let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:".contains(&byte);
        if host.is_empty() || !host.bytes().all(is_host_byte) {
            return Err(UrlError::Address);
        }
        Ok(Self {
            host: host.to_owned(),
            port: port.parse().map_err(|_| UrlError::Address)?,
        })
    }
}

impl From<std::net::SocketAddr> for HostPort {
    fn from(address: std::net::SocketAddr) -> Self {
        Self {
            host: address.ip().to_string(),
            port: address.port(),
        }
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

impl fmt::Display for TrustAnchor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        BASE64URL_NOPAD.encode_write(&self.0, formatter)
    }
}

impl FromStr for AccessToken {
    type Err = UrlError;

    fn from_str(text: &str) -> Result<Self, UrlError> {
        decode_part("ACCESS_TOKEN", text).map(Self)
    }
}

impl PartialEq for AccessToken {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl fmt::Display for AccessToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        BASE64URL_NOPAD.encode_write(&self.0, formatter)
    }
}

impl fmt::Debug for AccessToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("AccessToken(..)")
    }
}

macro_rules! serialize_as_string {
    ($($name:ident),*) => {$(
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    )*};
}

serialize_as_string!(RelayUrl, HostPort, AccessToken);

pub(crate) fn decode_part<const LENGTH: usize>(
    name: &'static str,
    text: &str,
) -> Result<[u8; LENGTH], UrlError> {
    let bytes = BASE64URL_NOPAD.decode(text.as_bytes()).unwrap_or_default();
    bytes.try_into().map_err(|_| UrlError::Encoding {
        name,
        expected_bytes: LENGTH,
    })
}
