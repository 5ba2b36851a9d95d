//! Revocation, and who may send requests.

use sorrel_net::Role;
use sorrel_net::config::{load_toml, save_toml};
use sorrel_notifier::{NotifierSecrets, check_notifier_config};
use sorrel_wire::frame::NodeId;
use sorrel_wire::notifier::{
    NotifierChannel, NotifierOperation, NotifierRequest, NotifierResponse, TicketId,
};
use sorrel_wire::relay_key::{RelayPrivateKey, RelaySigner};
use sorrel_wire::signature::SigningKey;

use crate::harness::*;
use crate::push_server::PushServer;

#[tokio::test]
async fn revocation_covers_renewed_tickets_and_outlasts_a_restart() {
    let server = PushServer::start().await;
    let deployment = Deployment::create(&server);
    let mut harness = deployment.start().await;
    let mut tickets = Vec::new();
    for byte in [1, 1, 2] {
        let endpoint = build_web_endpoint(&server.origin, "a");
        tickets.push(
            harness
                .try_register(endpoint, TicketId([byte; 16]))
                .await
                .unwrap(),
        );
    }
    let revocation = NotifierOperation::Revoke(TicketId([1; 16]));
    assert_eq!(harness.try_call(revocation).await, Some(ACCEPTED));
    for _ in 0..2 {
        for (ticket, expected) in tickets
            .iter()
            .zip([INVALID_TICKET, INVALID_TICKET, ACCEPTED])
        {
            assert_eq!(harness.wake(ticket).await, expected);
        }
        drop(harness);
        harness = deployment.start().await;
    }
}

#[tokio::test]
async fn answers_bad_requests_and_serves_only_gateways() {
    let server = PushServer::start().await;
    let deployment = Deployment::create(&server);
    let mut harness = deployment.start().await;
    let other_key = RelayPrivateKey::from_seed(1, &[0; 32]).get_public_key();
    let operation = NotifierOperation::Wake(vec![0; 500].into());
    let (_, request) =
        NotifierChannel::seal_request(&other_key, &operation, &mut rand::rng()).unwrap();
    assert_eq!(
        harness.send_request(request).await,
        Some(NotifierResponse::Malformed)
    );
    assert_eq!(harness.try_call(operation).await, Some(INVALID_TICKET));

    for role in [Role::Node(NodeId(0)), Role::Operator] {
        let mut harness = deployment.start_with_peer(role).await;
        assert_eq!(harness.send_request(NotifierRequest::GetKey).await, None);
    }
}

#[tokio::test]
async fn accepts_the_previous_keys_only_during_a_root_rotation() {
    let mut server = PushServer::start().await;
    let mut deployment = Deployment::create(&server);
    let mut harness = deployment.start().await;
    let ticket = harness
        .register(build_web_endpoint(&server.origin, "a"))
        .await;
    let previous_vapid_key = check_notifier_config(&deployment.config).unwrap();
    drop(harness);

    let path = deployment.config.secrets_file.clone();
    let mut secrets: NotifierSecrets = load_toml(&path).unwrap();
    secrets.rotate_keys(&RelaySigner {
        key: SigningKey::from_seed(&[2; 32]),
        previous_key: Some(create_signing_key()),
    });
    save_toml(&path, &secrets).unwrap();
    let save_credentials = |deployment: &Deployment| {
        let credentials = deployment
            .authority
            .issue_credentials(Role::Notifier)
            .unwrap();
        std::fs::write(&deployment.config.credentials_file, credentials.to_pem()).unwrap();
    };
    deployment.authority = deployment.authority.generate_successor().unwrap();
    save_credentials(&deployment);
    let mut harness = deployment.start().await;
    assert_eq!(harness.wake(&ticket).await, ACCEPTED);
    for (status, is_previous) in [(403, false), (201, true)] {
        let request = server.receive_request().await;
        let authorization = request.get_header("authorization");
        assert_eq!(authorization.ends_with(&previous_vapid_key), is_previous);
        request.answer(status, serde_json::Value::Null);
    }
    drop(harness);

    deployment.authority = deployment.authority.remove_predecessor();
    save_credentials(&deployment);
    assert_eq!(deployment.start().await.wake(&ticket).await, INVALID_TICKET);
}
