//! A relay that requires credits, with `sorrel issuer` as the backend.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytesize::ByteSize;
use sorrel::cluster::ProcessId;
use sorrel::issuer::{CREDITS_FILE_NAME, create_issuer, load_issuer, rotate_issuer_key};
use sorrel_client::{
    BlobState, Client, ClientError, ClientOptions, CreditError, CreditSource, RefusalReason,
};
use sorrel_credits::{RESPONSE_BYTES, TokenBatch, TokenVerifier};
use sorrel_fixtures::Fixtures;
use sorrel_gateway::CreditsFile;
use sorrel_net::config::load_toml;
use sorrel_net::device::{ConnectOptions, GatewayConnector};
use sorrel_wire::codec;
use sorrel_wire::credit::{CreditToken, Redemption, RedemptionResult};
use sorrel_wire::frame::{DeviceFrame, GatewayFrame, decode_frames};
use tempfile::TempDir;

use crate::support::command::{EXECUTABLE, decode_blobs, receive_events, run_command_with_input};
use crate::support::*;

const TOKEN_BYTES: u32 = 2 << 20;

/// An issuer, and one user's allowance.
struct Backend {
    directory: TempDir,
    remaining_count: Arc<AtomicUsize>,
}

impl Backend {
    async fn start_relay(gateway_count: usize) -> (Self, TestRelay) {
        let directory = tempfile::tempdir().unwrap();
        create_issuer(directory.path(), ByteSize::b(TOKEN_BYTES.into())).unwrap();
        let relay = TestRelay::start_with(|options| {
            options.gateway_count = gateway_count;
            options.credits_file = Some(directory.path().join(CREDITS_FILE_NAME));
        });
        let (relay, remaining_count) = (relay.await, Arc::default());
        (
            Self {
                directory,
                remaining_count,
            },
            relay,
        )
    }

    fn allow_tokens(&self, token_count: usize) {
        self.remaining_count.store(token_count, Ordering::Relaxed);
    }

    async fn open_client(&self, device_directory: &Path) -> Client {
        (self.open_client_with_latency(device_directory, Duration::ZERO)).await
    }

    async fn open_client_with_latency(&self, device_directory: &Path, latency: Duration) -> Client {
        let (directory, remaining_count) = (
            self.directory.path().to_owned(),
            Arc::clone(&self.remaining_count),
        );
        let source = CreditSource::new(move |request| {
            let issuer = load_issuer(&directory).unwrap();
            let response = issuer
                .sign_request(&request, remaining_count.load(Ordering::Relaxed))
                .unwrap();
            remaining_count.fetch_sub(response.len() / RESPONSE_BYTES, Ordering::Relaxed);
            async move {
                tokio::time::sleep(latency).await;
                Ok(response)
            }
        });
        let options = ClientOptions {
            credit_source: Some(source),
            ..ClientOptions::default()
        };
        Client::open(device_directory, options).await.unwrap()
    }

    /// Returns the key epoch that the gateway announces afterwards.
    async fn rotate_key(&self, relay: &mut TestRelay) -> u16 {
        rotate_issuer_key(self.directory.path()).unwrap();
        relay.cluster.reload_gateway(0).unwrap();
        let key_epoch = load_credits(self.directory.path())
            .keys
            .last()
            .unwrap()
            .key_epoch;
        let is_announced = |frame| {
            matches!(frame, GatewayFrame::CreditTerms(Some(terms)) if terms.key_epoch == key_epoch)
                .then_some(())
        };
        exchange_frames(relay, 0, &DeviceFrame::Ping, is_announced).await;
        key_epoch
    }
}

fn load_credits(issuer_directory: &Path) -> CreditsFile {
    load_toml(&issuer_directory.join(CREDITS_FILE_NAME)).unwrap()
}

fn issue_token(issuer_directory: &Path) -> CreditToken {
    let key = load_credits(issuer_directory).keys.pop().unwrap();
    let (batch, request) = TokenBatch::blind(&key.public_key.0, 1).unwrap();
    let response = load_issuer(issuer_directory)
        .unwrap()
        .sign_request(&request, 1);
    batch.unblind(&response.unwrap()).unwrap().remove(0)
}

/// Sends `frame` on a new connection, and returns the first answer that `select` accepts.
async fn exchange_frames<T>(
    relay: &TestRelay,
    gateway_index: usize,
    frame: &DeviceFrame,
    select: impl Fn(GatewayFrame) -> Option<T>,
) -> T {
    let mut url = relay.get_url().clone();
    url.gateways = vec![url.gateways.remove(gateway_index)];
    let (connector, mut socket) = (GatewayConnector::new(url), None);
    wait_until(async || {
        socket = connector.connect(ConnectOptions::default()).await.ok();
        socket.is_some()
    })
    .await;
    let mut socket = socket.unwrap();
    socket.queue_message(codec::encode(frame).into()).unwrap();
    loop {
        let message = run_with_timeout(socket.receive_message()).await.unwrap();
        if let Some(answer) = decode_frames(&message).find_map(|frame| select(frame.unwrap())) {
            return answer;
        }
    }
}

async fn redeem(
    relay: &TestRelay,
    gateway_index: usize,
    token: &CreditToken,
    [start_byte, end_byte]: [u32; 2],
) -> RedemptionResult {
    let token = token.clone();
    let frame = DeviceFrame::Redeem(
        Redemption {
            token,
            start_byte,
            end_byte,
        }
        .into(),
    );
    let select_result = |frame| match frame {
        GatewayFrame::Redeemed(result) => Some(result),
        _ => None,
    };
    exchange_frames(relay, gateway_index, &frame, select_result).await
}

async fn assert_no_credit(client: &Client, seq: u64) {
    let error = run_with_timeout(client.wait_until_sent(seq))
        .await
        .unwrap_err();
    assert!(
        matches!(
            error,
            ClientError::Refused {
                reason: RefusalReason::NoCredit,
                ..
            }
        ),
        "{error}"
    );
    assert_eq!(
        client.get_blob_state(seq).await.unwrap(),
        Some(BlobState::Queued)
    );
}

async fn create_pair(relay: &TestRelay) -> [PathBuf; 2] {
    (relay.create_closed_group(["phone", "laptop"], MEDIUM_RELEASE_AFTER)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn blob_waits_for_credit_and_a_recipient_without_any_acknowledges_it() {
    let (backend, relay) = Backend::start_relay(1).await;
    let [phone, laptop] = create_pair(&relay).await;
    let (phone, laptop) = (
        backend.open_client(&phone).await,
        open_client(&laptop).await,
    );
    let blobs = generate_blobs(3, 3 << 19);
    queue_blobs(&phone, &blobs).await;
    assert_no_credit(&phone, 1).await;
    let credit_error = phone.watch_progress().borrow().credit_error.clone();
    assert!(matches!(
        credit_error.as_deref(),
        Some(CreditError::Exhausted)
    ));

    backend.allow_tokens(2);
    phone.refill_credits().await.unwrap();
    wait_for_progress(&phone, |progress| progress.last_delivered_seq == 2).await;
    assert_no_credit(&phone, 3).await;
    assert_inbox_becomes(&laptop, &blobs[..2]).await;

    backend.allow_tokens(1);
    phone.refill_credits().await.unwrap();
    assert_inbox_becomes(&laptop, &blobs).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn author_without_credit_releases_the_copies_of_a_dormant_device() {
    let (backend, relay) = Backend::start_relay(1).await;
    let names = ["phone", "tablet", "laptop"];
    let [phone, tablet, _] = relay.create_closed_group(names, MEDIUM_RELEASE_AFTER).await;
    backend.allow_tokens(1);
    let phone = backend.open_client(&phone).await;
    send_blobs(&phone, &generate_blobs(1, 900 << 10)).await;
    let seq = queue_blobs(&phone, &generate_blobs(1, 200 << 10)).await;
    assert_no_credit(&phone, seq).await;
    let _tablet = open_client(&tablet).await;
    relay.wait_for_stored_cells_below(3 * 300).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_token_pays_for_many_connections_to_several_gateways() {
    let (backend, relay) = Backend::start_relay(2).await;
    let [phone, laptop] = create_pair(&relay).await;
    backend.allow_tokens(1);
    let blobs = generate_blobs(15, 2_000);
    for blob in &blobs {
        let phone = backend.open_client(&phone).await;
        send_blobs(&phone, std::slice::from_ref(blob)).await;
        phone.close().await;
    }
    assert_inbox_becomes(&open_client(&laptop).await, &blobs).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn grants_each_range_once_across_gateways_and_a_restart_of_every_process() {
    let (backend, mut relay) = Backend::start_relay(2).await;
    let token = issue_token(backend.directory.path());
    assert_eq!(
        redeem(&relay, 0, &token, [0, 1000]).await,
        RedemptionResult::Granted
    );
    let spent = RedemptionResult::Spent { next_byte: 1000 };
    assert_eq!(redeem(&relay, 1, &token, [999, 1000]).await, spent);

    let process_ids = relay.cluster.list_process_ids();
    for id in &process_ids {
        relay.cluster.kill(*id).await.unwrap();
    }
    for id in process_ids {
        relay.cluster.restart(id).await.unwrap();
    }
    relay.cluster.wait_until_healthy().await.unwrap();
    relay.cluster.kill(ProcessId::Node(0)).await.unwrap();
    assert_eq!(redeem(&relay, 0, &token, [0, 1000]).await, spent);

    let attempts = (0..8).map(|index| redeem(&relay, index % 2, &token, [1000, 2000]));
    let results = futures_util::future::join_all(attempts).await;
    assert!(
        results
            .iter()
            .filter(|result| **result == RedemptionResult::Granted)
            .count()
            <= 1
    );
    for range in [[2000, TOKEN_BYTES + 1], [3000, 2000]] {
        assert_eq!(
            redeem(&relay, 1, &token, range).await,
            RedemptionResult::Rejected
        );
    }
    let mut forged = token.0.to_vec();
    forged[2] ^= 1;
    assert_eq!(
        redeem(&relay, 1, &CreditToken(forged.into()), [0, 1]).await,
        RedemptionResult::Rejected
    );
    assert_eq!(
        redeem(&relay, 1, &token, [2000, TOKEN_BYTES]).await,
        RedemptionResult::Granted
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_outlast_one_rotation_and_a_connected_device_replaces_them_after_two() {
    let (backend, mut relay) = Backend::start_relay(1).await;
    let [phone, _] = create_pair(&relay).await;
    let token = issue_token(backend.directory.path());
    backend.allow_tokens(4);
    let phone = backend.open_client(&phone).await;
    send_blobs(&phone, &generate_blobs(1, 100)).await;

    assert_eq!(backend.rotate_key(&mut relay).await, 2);
    assert_eq!(
        redeem(&relay, 0, &token, [0, 1]).await,
        RedemptionResult::Granted
    );
    send_blobs(&phone, &generate_blobs(1, 500 << 10)).await;

    assert_eq!(backend.rotate_key(&mut relay).await, 3);
    assert_eq!(
        redeem(&relay, 0, &token, [1, 2]).await,
        RedemptionResult::Rejected
    );
    let seq = queue_blobs(&phone, &generate_blobs(1, 3 << 19)).await;
    assert_no_credit(&phone, seq).await;
    backend.allow_tokens(1);
    phone.refill_credits().await.unwrap();
    wait_for_progress(&phone, |progress| progress.last_sent_seq == seq).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn command_line_gets_credit_from_the_issuer_command() {
    let (backend, relay) = Backend::start_relay(1).await;
    let [phone, laptop] = create_pair(&relay).await;
    let issuer = backend.directory.path().display();
    let send = async |command: &str| {
        run_command_with_input("send", &phone, &["--credit-command", command], b"note").await
    };
    let sign = format!("'{EXECUTABLE}' issuer sign --dir '{issuer}' --max-tokens");
    send(&format!("{sign} 0")).await.expect_failure("no_credit");
    send(&format!("head -c 100 | {sign} 1"))
        .await
        .expect_failure("request_bytes=100");
    send(&format!("{sign} 1")).await.expect_success();
    assert_eq!(decode_blobs(&receive_events(&laptop, &[]).await).len(), 3);
}

#[test]
fn issuer_rejects_a_second_creation_and_a_token_below_one_write() {
    let directory = tempfile::tempdir().unwrap();
    let create = |token_bytes| {
        create_issuer(directory.path(), token_bytes).map_err(|error| error.to_string())
    };
    assert!(
        create(ByteSize::kib(64))
            .unwrap_err()
            .contains("token_bytes")
    );
    create(ByteSize::mib(4)).unwrap();
    assert!(
        create(ByteSize::mib(4))
            .unwrap_err()
            .contains("already holds an issuer")
    );
}

#[test]
fn stored_issuer_signs_and_its_stored_token_verifies() {
    let (fixtures, directory) = (Fixtures::new("credits", 1), tempfile::tempdir().unwrap());
    let directory = directory.path();
    create_issuer(directory, ByteSize::mib(4)).unwrap();
    for name in ["issuer.toml", CREDITS_FILE_NAME] {
        let path = directory.join(name);
        std::fs::write(
            &path,
            fixtures.read_file(name, || std::fs::read(&path).unwrap()),
        )
        .unwrap();
    }
    let stored_token = CreditToken(
        fixtures
            .read_file("token.bin", || issue_token(directory).0.into())
            .into(),
    );
    let verifier = TokenVerifier::new(&load_credits(directory).keys[0].public_key.0).unwrap();
    for token in [stored_token, issue_token(directory)] {
        assert!(verifier.verify_token(&token).is_some());
    }
}

/// Returns a client that has started a call of its credit source.
async fn start_credit_call(backend: &Backend, directory: &Path) -> Client {
    backend.allow_tokens(4);
    let opening = backend.open_client_with_latency(directory, Duration::from_secs(2));
    let client = opening.await;
    wait_until(async || backend.remaining_count.load(Ordering::Relaxed) == 0).await;
    client
}

#[tokio::test]
async fn close_keeps_the_tokens_of_an_open_credit_call() {
    let (backend, relay) = Backend::start_relay(1).await;
    let [directory, _] = create_pair(&relay).await;

    start_credit_call(&backend, &directory).await.close().await;

    let client = backend.open_client(&directory).await;
    let receipt = client.send(None, "note").await.unwrap();
    run_with_timeout(client.wait_until_sent(&receipt))
        .await
        .unwrap();
}

#[tokio::test]
async fn wait_until_sent_waits_for_an_open_credit_call_within_its_time_limit() {
    let (backend, relay) = Backend::start_relay(1).await;
    let [directory] = (relay.create_closed_group(["phone"], MEDIUM_RELEASE_AFTER)).await;
    let client = start_credit_call(&backend, &directory).await;
    let receipt = client.send(None, "note").await.unwrap();

    let client = client.with_time_limit(Duration::from_secs(600));
    client.wait_until_sent(&receipt).await.unwrap();

    assert!(!client.watch_progress().borrow().is_fetching_credit);
}
