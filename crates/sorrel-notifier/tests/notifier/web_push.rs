//! Web Push, and the allow list.

use std::time::Duration;

use aws_lc_rs::signature::ECDSA_P256_SHA256_FIXED;
use data_encoding::{BASE64, BASE64URL_NOPAD};
use serde_json::Value;
use sorrel_notifier::check_notifier_config;
use sorrel_wire::notifier::{
    NotifierOperation, NotifierOutcome, PushEndpoint, PushRejection, WebPushKeys,
};
use web_push_native::p256::SecretKey;

use crate::harness::*;
use crate::push_server::PushServer;

#[tokio::test]
async fn posts_an_encrypted_constant_with_a_vapid_token() {
    let mut server = PushServer::start().await;
    let mut deployment = Deployment::create(&server);
    deployment.config.web_push.contact = Some("mailto:operator@sorrel.example".into());
    let mut harness = deployment.start().await;
    let (private_key, secret) = (SecretKey::from_slice(&[7; 32]).unwrap(), [0xfb; 16]);
    let keys = Some(WebPushKeys {
        p256dh: BASE64URL_NOPAD.encode(&private_key.public_key().to_sec1_bytes()),
        auth: BASE64.encode(&secret),
    });
    let url = format!("{}/subscription?up=1", server.origin);
    let ticket = harness.register(PushEndpoint::WebPush { url, keys }).await;
    assert_eq!(harness.wake(&ticket).await, ACCEPTED);

    let request = server.receive_request().await;
    assert_eq!(request.head.method, "POST");
    assert_eq!(
        request.head.uri.path_and_query().unwrap(),
        "/subscription?up=1"
    );
    let headers =
        ["ttl", "urgency", "topic", "content-encoding"].map(|name| request.get_header(name));
    assert_eq!(headers, ["2419200", "high", "wake", "aes128gcm"]);
    assert_eq!(request.body[16..21], [0, 0, 16, 0, 65]);
    let message = web_push_native::decrypt(request.body.to_vec(), &private_key, &secret);
    assert_eq!(message.unwrap(), b"wake");

    let authorization = request.get_header("authorization").strip_prefix("vapid t=");
    let (token, public_key) = authorization.unwrap().split_once(", k=").unwrap();
    assert_eq!(
        public_key,
        check_notifier_config(&deployment.config).unwrap()
    );
    let public_key = BASE64URL_NOPAD.decode(public_key.as_bytes()).unwrap();
    let [header, claims] = verify_token(token, &ECDSA_P256_SHA256_FIXED, &public_key);
    assert_eq!(header["alg"], "ES256");
    assert_eq!(claims["aud"], server.origin);
    assert_eq!(claims["sub"], "mailto:operator@sorrel.example");
    assert!((3600..24 * 3600).contains(&measure_offset_s(&claims["exp"])));
}

#[tokio::test]
async fn posts_only_to_allowed_origins_and_follows_no_redirect() {
    let (mut allowed, mut other) = (PushServer::start().await, PushServer::start().await);
    let mut deployment = Deployment::create(&allowed);
    let certificates = allowed.certificate_pem.clone() + &other.certificate_pem;
    std::fs::write(deployment.config.ca_file.as_ref().unwrap(), certificates).unwrap();
    let mut harness = deployment.start().await;
    let other_endpoint = build_web_endpoint(&other.origin, "a");
    harness
        .assert_rejects(other_endpoint.clone(), PushRejection::NotAllowed)
        .await;
    let ticket = harness
        .register(build_web_endpoint(&allowed.origin, "a"))
        .await;
    harness.wake(&ticket).await;
    allowed.receive_request().await.redirect(&other.origin);
    harness.wait_for_pushes("web_push", "failed", 1).await;
    assert!(!other.has_request());

    // A ticket does not outlive its origin's entry in the list.
    deployment.config.web_push.allowed_origins = vec![other.origin.parse().unwrap()];
    let mut harness = deployment.start().await;
    assert_eq!(
        harness.wake(&ticket).await,
        NotifierOutcome::Rejected(PushRejection::NotAllowed)
    );
    let ticket = harness.register(other_endpoint).await;
    harness.wake(&ticket).await;
    assert!(other.receive_request().await.body.is_empty());
    assert!(!allowed.has_request());
}

#[tokio::test]
async fn does_not_post_to_a_server_with_an_untrusted_certificate() {
    let (trusted, untrusted) = (PushServer::start().await, PushServer::start().await);
    let mut deployment = Deployment::create(&trusted);
    deployment.config.web_push.allowed_origins = vec![untrusted.origin.parse().unwrap()];
    let mut harness = deployment.start().await;
    let ticket = harness
        .register(build_web_endpoint(&untrusted.origin, "a"))
        .await;
    harness.wake(&ticket).await;
    harness.wait_for_pushes("web_push", "retried", 2).await;
    assert!(!untrusted.has_request());
}

#[tokio::test]
async fn rejects_malformed_endpoints_and_services_that_are_off() {
    let server = PushServer::start().await;
    let deployment = Deployment::create(&server);
    let mut harness = deployment.start().await;
    let keys = Some(WebPushKeys {
        p256dh: BASE64URL_NOPAD.encode(&[4; 65]),
        auth: BASE64URL_NOPAD.encode(&[0; 16]),
    });
    let url = server.origin.clone();
    for endpoint in [
        PushEndpoint::WebPush { url, keys },
        build_web_endpoint("", ""),
        build_web_endpoint(&server.origin.replace("//", "//user@"), "a"),
        build_web_endpoint(&server.origin, &"a".repeat(1100)),
    ] {
        harness
            .assert_rejects(endpoint, PushRejection::InvalidEndpoint)
            .await;
    }
    let token = || "00".to_owned();
    for endpoint in [
        PushEndpoint::Apns { token: token() },
        PushEndpoint::Fcm { token: token() },
    ] {
        harness
            .assert_rejects(endpoint, PushRejection::NotAllowed)
            .await;
    }
}

#[tokio::test]
async fn repeats_a_failed_push_and_stops_at_a_gone_endpoint_until_it_registers() {
    let mut server = PushServer::start().await;
    let deployment = Deployment::create(&server);
    let mut harness = deployment.start().await;
    let endpoint = build_web_endpoint(&server.origin, "a");
    let ticket = harness.register(endpoint.clone()).await;
    harness.wake(&ticket).await;
    drop(server.receive_request().await);
    server.receive_request().await.answer(410, Value::Null);
    harness.wait_for_pushes("web_push", "gone", 1).await;
    assert_eq!(harness.wake(&ticket).await, GONE_ENDPOINT);

    harness.register(endpoint).await;
    assert_eq!(harness.wake(&ticket).await, ACCEPTED);
    server.receive_request().await.answer(503, Value::Null);
    harness.wait_for_pushes("web_push", "retried", 2).await;
}

#[tokio::test]
async fn repeats_a_push_whose_request_timed_out() {
    let mut server = PushServer::start().await;
    let deployment = Deployment::create(&server);
    let mut harness = deployment.start().await;
    let ticket = harness
        .register(build_web_endpoint(&server.origin, "a"))
        .await;
    harness.wake(&ticket).await;

    for status_code in [408, 201] {
        server
            .receive_request()
            .await
            .answer(status_code, Value::Null);
    }

    harness.wait_for_pushes("web_push", "accepted", 1).await;
}

#[tokio::test]
async fn coalesces_all_tickets_of_an_endpoint_and_sends_the_last_push_at_shutdown() {
    let mut server = PushServer::start().await;
    let mut deployment = Deployment::create(&server);
    let limits = &mut deployment.config.limits;
    (limits.quiet_period, limits.max_delay) =
        (Duration::from_secs(3600), Duration::from_secs(3600));
    limits.endpoints = 1.try_into().unwrap();
    let mut harness = deployment.start().await;
    let mut tickets = Vec::new();
    for path in ["a", "a#fragment", "b"] {
        tickets.push(
            harness
                .register(build_web_endpoint(&server.origin, path))
                .await,
        );
    }
    harness.wake(&tickets[0]).await;
    server.receive_request().await.answer(201, Value::Null);
    for ticket in tickets[..2].iter().cycle().take(1000) {
        assert_eq!(harness.wake(ticket).await, ACCEPTED);
    }
    assert_eq!(
        harness
            .try_call(NotifierOperation::Wake(tickets[2].clone()))
            .await,
        None
    );
    assert!(!server.has_request());

    let answer = async { server.receive_request().await.answer(201, Value::Null) };
    tokio::join!(harness.notifier.shut_down(), answer);
    assert!(!server.has_request());
}
