//! The HTTP endpoint for Prometheus metrics and health checks.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::http;
use crate::listener::accept_connection;
use crate::proxy_protocol::skip_optional_header;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Further connections wait in the listen backlog.
const MAX_CONNECTION_COUNT: usize = 64;

const METRICS_HEADERS: &str =
    "Content-Type: application/openmetrics-text; version=1.0.0; charset=utf-8\r\n";

/// The answer to [`fetch_page`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Page {
    /// The HTTP status code.
    pub status_code: u16,
    /// The response body.
    pub body: String,
}

/// Which health endpoints answer 200. The others answer 503.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Health {
    /// `/live`: false only if a restart would help. It never depends on another process.
    pub is_live: bool,
    /// `/ready`: the process should get connections.
    pub is_ready: bool,
    /// `/health`: the process does all its work, so a rolling restart may go on.
    pub is_healthy: bool,
}

impl Health {
    /// Returns the state of a live process that is ready exactly if it is healthy.
    pub fn from_readiness(is_ready: bool) -> Self {
        Self {
            is_live: true,
            is_ready,
            is_healthy: is_ready,
        }
    }
}

/// Serves `GET /metrics` and the endpoints of [`Health`], until it is dropped.
pub async fn serve_metrics(
    listener: TcpListener,
    mut registry: Registry,
    get_health: impl Fn() -> Health + Send + Sync + 'static,
) {
    let info = Info::new([("version", crate::RELEASE_VERSION)]);
    registry.register("build", "The release that the process runs", info);
    let state = Arc::new((registry, get_health));
    let mut requests = JoinSet::new();
    loop {
        while requests.try_join_next().is_some() {}
        if requests.len() >= MAX_CONNECTION_COUNT {
            requests.join_next().await;
        }
        let (stream, _) = accept_connection(&listener).await;
        let state = Arc::clone(&state);
        requests.spawn(timeout(REQUEST_TIMEOUT, async move {
            answer_request(stream, &state.0, &state.1).await
        }));
    }
}

/// Fetches `url`, of the form `http://host:port/path`, from [`serve_metrics`].
pub async fn fetch_page(url: &str) -> io::Result<Page> {
    let (authority, path) = url
        .strip_prefix("http://")
        .and_then(|remainder| remainder.split_once('/'))
        .ok_or_else(|| io::Error::other(format!("url={url:?} is not http://host:port/path")))?;
    let fetch = async {
        let mut stream = BufReader::new(TcpStream::connect(authority).await?);
        let request = format!("GET /{path} HTTP/1.1\r\nHost: {authority}\r\n\r\n");
        stream.write_all(request.as_bytes()).await?;
        let head = http::read_head(&mut stream).await?;
        let mut body = String::new();
        stream.read_to_string(&mut body).await?;
        let mut headers = [httparse::EMPTY_HEADER; http::MAX_HEADER_COUNT];
        let mut response = httparse::Response::new(&mut headers);
        response.parse(&head).map_err(io::Error::other)?;
        let status_code = response.code.unwrap_or_default();
        Ok(Page { status_code, body })
    };
    timeout(REQUEST_TIMEOUT, fetch).await?
}

impl Page {
    /// Returns the value of a metric sample, named with its suffix and labels: `a_total{b="c"}`.
    pub fn get_sample(&self, name: &str) -> Option<f64> {
        self.body
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }
}

async fn answer_request(
    mut stream: TcpStream,
    registry: &Registry,
    get_health: &impl Fn() -> Health,
) -> io::Result<()> {
    // Some load balancers send it with their health checks too.
    skip_optional_header(&mut stream).await?;
    let mut stream = BufReader::new(stream);
    let head = http::read_head(&mut stream).await?;
    let mut headers = [httparse::EMPTY_HEADER; http::MAX_HEADER_COUNT];
    let mut request = httparse::Request::new(&mut headers);
    request.parse(&head).map_err(io::Error::other)?;
    let is_ok = match request.path.and_then(|target| target.split('?').next()) {
        Some("/metrics") => {
            let mut body = String::new();
            prometheus_client::encoding::text::encode(&mut body, registry)
                .map_err(io::Error::other)?;
            return http::write_response(stream, "200 OK", METRICS_HEADERS, &body).await;
        }
        Some("/live") => get_health().is_live,
        Some("/ready") => get_health().is_ready,
        Some("/health") => get_health().is_healthy,
        _ => {
            let body = "try /metrics, /live, /ready or /health\n";
            return http::write_response(stream, "404 Not Found", "", body).await;
        }
    };
    match is_ok {
        true => http::write_response(stream, "200 OK", "", "ok\n").await,
        false => http::write_response(stream, "503 Service Unavailable", "", "unhealthy\n").await,
    }
}
