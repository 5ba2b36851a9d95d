//! Proxies: which one applies, and its tunnel, by HTTP `CONNECT` (RFC 9110, section 9.3.6) or SOCKS5 (RFC 1928).
//!
//! The proxy always resolves the gateway's name, also with the scheme `socks5`: a local lookup would show it to
//! the device's network.

use std::net::IpAddr;
use std::str::FromStr;
use std::sync::Arc;
use std::{fmt, io};

use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use itertools::{Either, Itertools};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_socks::tcp::Socks5Stream;

use crate::http;
use crate::relay_url::HostPort;

/// curl's default is 1080, but that of the scheme is what other HTTP clients use.
const DEFAULT_HTTP_PORT: u16 = 80;
const DEFAULT_SOCKS_PORT: u16 = 1080;

/// Replaces a URL that `Matcher` would ignore, so that `NO_PROXY` applies and other routes fail.
const UNSUPPORTED_URL: &str = "socks4://unsupported.invalid";

/// Selects the proxy for a gateway. `Debug` omits the password.
///
/// It parses from `http://[USER:PASSWORD@]HOST[:PORT]`, or the same with `socks5` or `socks5h`, which applies to every gateway.
#[derive(Clone, Default)]
pub struct Proxy {
    /// `None` for direct connections.
    matcher: Option<Arc<Matcher>>,
    bypasses_loopback: bool,
    /// The entries of `NO_PROXY` that have a port, which `Matcher` would ignore.
    direct_gateways: Vec<HostPort>,
}

/// A malformed or unsupported proxy URL. It never contains the input.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected a proxy URL of the form http://[USER:PASSWORD@]HOST[:PORT] or socks5://[USER:PASSWORD@]HOST[:PORT], with any of @ / ? # in the password percent-encoded"
)]
pub struct ProxyUrlError;

/// The way to one gateway.
pub(super) struct Route {
    pub gateway: HostPort,
    proxy: Option<(HostPort, Intercept)>,
}

impl Proxy {
    /// Connects directly. It is the default.
    pub const DIRECT: Self = Self {
        matcher: None,
        bypasses_loopback: false,
        direct_gateways: Vec::new(),
    };

    /// Reads `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY`, also in lower case. A gateway on loopback is
    /// always reached directly.
    pub fn from_environment() -> Self {
        Self::from_variables(|name| Some(std::env::var_os(name)?.to_string_lossy().into_owned()))
    }

    /// `Matcher::from_env` would connect directly if it cannot parse a value.
    fn from_variables(get_variable: impl Fn(&str) -> Option<String>) -> Self {
        let find_value = |names: &[&str]| {
            let mut values = names.iter().filter_map(|name| get_variable(name));
            values.find(|value| !value.trim().is_empty())
        };
        let Some(url) = find_value(&["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"])
        else {
            return Self::DIRECT;
        };
        let url = match url.parse::<Self>() {
            Ok(_) => normalize_url(&url),
            Err(ProxyUrlError) => UNSUPPORTED_URL.into(),
        };
        let exceptions = find_value(&["NO_PROXY", "no_proxy"]).unwrap_or_default();
        let entries = exceptions
            .split(|character: char| ",;".contains(character) || character.is_whitespace());
        let (direct_gateways, hosts): (_, Vec<_>) = entries.partition_map(|entry| {
            let host = entry.trim_matches(['[', ']']);
            match entry.parse::<HostPort>() {
                Ok(gateway) if host.parse::<IpAddr>().is_err() => Either::Left(gateway),
                _ => Either::Right(host.strip_prefix("*.").unwrap_or(host)),
            }
        });
        Self {
            matcher: Some(Arc::new(
                Matcher::builder()
                    .all(url)
                    .no(hosts.join(","))
                    .build_lossy(),
            )),
            bypasses_loopback: true,
            direct_gateways,
        }
    }

    /// Fails if the proxy is of an unsupported kind: bypassing it would reveal the device's address.
    pub(super) fn find_route(&self, gateway: &HostPort) -> Result<Route, ProxyUrlError> {
        let is_gateway = |other: &HostPort| {
            other.port == gateway.port && other.host.eq_ignore_ascii_case(&gateway.host)
        };
        let is_direct = (self.bypasses_loopback && is_loopback(&gateway.host))
            || self.direct_gateways.iter().any(is_gateway);
        let intercept = match self.matcher.as_ref().filter(|_| !is_direct) {
            Some(matcher) => {
                let uri = format!("https://{}", format_authority(gateway)).parse();
                matcher.intercept(&uri.map_err(|_| ProxyUrlError)?)
            }
            None => None,
        };
        let proxy = match intercept {
            Some(intercept) => Some((find_proxy_address(&intercept)?, intercept)),
            None => None,
        };
        let gateway = gateway.clone();
        Ok(Route { gateway, proxy })
    }
}

impl FromStr for Proxy {
    type Err = ProxyUrlError;

    fn from_str(text: &str) -> Result<Self, ProxyUrlError> {
        // `Matcher` would end the password, or the whole authority, at the first of these characters.
        let text = &*normalize_url(text);
        let authority = text
            .split_once("://")
            .map_or(text, |(_, remainder)| remainder);
        if authority.trim_end_matches('/').contains(['/', '?', '#'])
            || authority.matches('@').count() > 1
        {
            return Err(ProxyUrlError);
        }
        let matcher = Matcher::builder().all(text).build_lossy();
        let any_uri = "https://host".parse().expect("the URI is valid");
        find_proxy_address(&matcher.intercept(&any_uri).ok_or(ProxyUrlError)?)?;
        Ok(Self {
            matcher: Some(Arc::new(matcher)),
            ..Self::DIRECT
        })
    }
}

impl fmt::Debug for Proxy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Proxy").field(&self.matcher).finish()
    }
}

impl Route {
    /// Returns where the TCP connection goes.
    pub fn get_first_hop(&self) -> &HostPort {
        self.proxy.as_ref().map_or(&self.gateway, |proxy| &proxy.0)
    }

    /// Names the proxy in `error`, if there is one.
    pub fn add_error_context(&self, error: io::Error) -> io::Error {
        match &self.proxy {
            Some((address, _)) => io::Error::new(error.kind(), format!("proxy={address}: {error}")),
            None => error,
        }
    }

    /// Has the proxy, if there is one, connect `stream` to the gateway.
    pub async fn open_tunnel(&self, stream: &mut TcpStream) -> io::Result<()> {
        let Some((_, intercept)) = &self.proxy else {
            return Ok(());
        };
        let result = match intercept.uri().scheme_str() {
            Some("http") => open_http_tunnel(stream, &self.gateway, intercept).await,
            _ => open_socks_tunnel(stream, &self.gateway, intercept).await,
        };
        result.map_err(|error| self.add_error_context(error))
    }
}

async fn open_http_tunnel(
    stream: &mut TcpStream,
    gateway: &HostPort,
    proxy: &Intercept,
) -> io::Result<()> {
    let authority = format_authority(gateway);
    let mut request = format!("CONNECT {authority} HTTP/1.1\r\nHost: {authority}\r\n");
    if let Some(value) = proxy.basic_auth().and_then(|value| value.to_str().ok()) {
        request += &format!("Proxy-Authorization: {value}\r\n");
    }
    request += "\r\n";
    stream.write_all(request.as_bytes()).await?;
    // Unbuffered, because an overloaded gateway's rejection may follow at once.
    let head = http::read_head(BufReader::with_capacity(1, stream)).await?;
    let mut headers = [httparse::EMPTY_HEADER; http::MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    response.parse(&head).map_err(io::Error::other)?;
    match response.code.unwrap_or_default() {
        200..300 => Ok(()),
        code => Err(io::Error::other(format!("CONNECT failed, status={code}"))),
    }
}

async fn open_socks_tunnel(
    stream: &mut TcpStream,
    gateway: &HostPort,
    proxy: &Intercept,
) -> io::Result<()> {
    let target = (gateway.host.as_str(), gateway.port);
    let result = match proxy.raw_auth() {
        Some((user, password)) => {
            Socks5Stream::connect_with_password_and_socket(stream, target, user, password).await
        }
        None => Socks5Stream::connect_with_socket(stream, target).await,
    };
    (result.map(drop)).map_err(|error| io::Error::other(format!("SOCKS5 failed: {error}")))
}

/// Trims `text` and converts its scheme to lower case.
fn normalize_url(text: &str) -> String {
    match text.trim().split_once("://") {
        Some((scheme, remainder)) => format!("{}://{remainder}", scheme.to_ascii_lowercase()),
        None => text.trim().into(),
    }
}

fn find_proxy_address(intercept: &Intercept) -> Result<HostPort, ProxyUrlError> {
    let uri = intercept.uri();
    let default_port = match uri.scheme_str() {
        Some("http") => DEFAULT_HTTP_PORT,
        Some("socks5" | "socks5h") => DEFAULT_SOCKS_PORT,
        _ => return Err(ProxyUrlError),
    };
    // Only a SOCKS proxy has `raw_auth`. RFC 1929 gives both parts 1 to 255 bytes.
    let is_valid = |part: &str| (1..=255).contains(&part.len());
    if (intercept.raw_auth()).is_some_and(|(user, password)| !is_valid(user) || !is_valid(password))
    {
        return Err(ProxyUrlError);
    }
    let (host, authority) = uri.host().zip(uri.authority()).ok_or(ProxyUrlError)?;
    // `port_u16` does not tell a malformed port from an absent one.
    let port = match authority.as_str() == host {
        true => default_port,
        false => uri
            .port_u16()
            .filter(|port| *port != 0)
            .ok_or(ProxyUrlError)?,
    };
    format!("{host}:{port}").parse().map_err(|_| ProxyUrlError)
}

fn format_authority(HostPort { host, port }: &HostPort) -> String {
    match host.contains(':') {
        true => format!("[{host}]:{port}"),
        false => format!("{host}:{port}"),
    }
}

fn is_loopback(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost")
        || (host.parse()).is_ok_and(|ip: IpAddr| ip.to_canonical().is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_first_hop(proxy: &Proxy, gateway: &str) -> Result<String, ProxyUrlError> {
        let route = proxy.find_route(&gateway.parse().unwrap())?;
        Ok(route.get_first_hop().to_string())
    }

    fn create_environment_proxy(url: &str) -> Proxy {
        Proxy::from_variables(|name| match name {
            "HTTPS_PROXY" => Some(String::new()),
            "all_proxy" => Some(url.to_owned()),
            "NO_PROXY" => Some(
                ".internal,10.0.0.0/8 *.corp.example; Relay.example:8443,[fd00::1],fd00::2"
                    .to_owned(),
            ),
            _ => None,
        })
    }

    #[test]
    fn accepts_scheme_in_upper_case_and_refuses_socks_user_without_password() {
        let url = "SOCKS5://proxy.example";
        for proxy in [url.parse().unwrap(), create_environment_proxy(url)] {
            let first_hop = find_first_hop(&proxy, "relay.example:1");
            assert_eq!(first_hop.unwrap(), "proxy.example:1080");
        }
        for url in [
            "socks5://user@proxy.example",
            "socks5://user:@proxy.example",
        ] {
            assert!(url.parse::<Proxy>().is_err(), "{url}");
        }
    }

    #[test]
    fn environment_proxy_that_does_not_parse_is_not_bypassed() {
        for url in ["socks://proxy.example:1080/", "ftp://proxy.example", "a b"] {
            let proxy = create_environment_proxy(url);
            assert_eq!(
                find_first_hop(&proxy, "relay.example:1"),
                Err(ProxyUrlError)
            );
            assert_eq!(
                find_first_hop(&proxy, "a.internal:1").unwrap(),
                "a.internal:1"
            );
        }
    }

    #[test]
    fn environment_proxy_skips_loopback_and_no_proxy_entries() {
        let proxy = create_environment_proxy("proxy.example:3128");
        for gateway in [
            "localhost:1",
            "127.0.0.9:1",
            "::1:1",
            "a.internal:1",
            "10.1.2.3:1",
            "a.corp.example:1",
            "relay.example:8443",
            "fd00::1:1",
            "fd00::2:1",
        ] {
            assert_eq!(find_first_hop(&proxy, gateway).unwrap(), gateway);
        }
        for gateway in ["relay.example:443", "2001:db8::1:443"] {
            assert_eq!(
                find_first_hop(&proxy, gateway).unwrap(),
                "proxy.example:3128"
            );
        }
    }

    #[test]
    fn refuses_unsupported_proxies_and_hides_the_password() {
        let proxy = create_environment_proxy("socks4://proxy.example:1080");
        assert_eq!(
            find_first_hop(&proxy, "relay.example:1"),
            Err(ProxyUrlError)
        );
        for text in [
            "",
            "socks4://proxy.example",
            "https://proxy.example",
            "a b",
            "http://user:secret@proxy.example:271288",
            "http://proxy.example:31a8",
            "http://proxy.example:",
            "http://user:p@ss@proxy.example:3128",
            "http://user:12/34@proxy.example:3128",
            "http://user:12#34@proxy.example:3128",
        ] {
            assert_eq!(text.parse::<Proxy>().err(), Some(ProxyUrlError), "{text}");
        }
        for (scheme, expected) in [("http", "::1:80"), ("socks5", "::1:1080")] {
            let proxy: Proxy = format!(" {scheme}://user:secret@[::1]\n").parse().unwrap();
            assert_eq!(find_first_hop(&proxy, "127.0.0.1:1").unwrap(), expected);
            assert!(!format!("{proxy:?}").contains("secret"));
        }
    }
}
