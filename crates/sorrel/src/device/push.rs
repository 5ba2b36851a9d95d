//! `set-push`.

use std::time::Duration;

use anyhow::anyhow;
use clap::{ArgGroup, Args};
use sorrel_client::{Client, PushEndpoint, PushState, WebPushKeys};
use sorrel_net::duration::parse_duration;

use super::arguments::DirectoryArguments;
use super::syncing::{is_unreachable, run_until_stall, wait_for_credit_command};

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("endpoint").required(true))]
pub struct SetPushArguments {
    #[command(flatten)]
    device: DirectoryArguments,
    /// A Web Push or UnifiedPush endpoint.
    #[arg(long, value_name = "URL", group = "endpoint")]
    web_push: Option<String>,
    /// The subscription's public key, in base64url.
    #[arg(long, value_name = "KEY", requires_all = ["web_push", "auth"])]
    #[arg(conflicts_with_all = ["apns", "fcm", "remove"])]
    p256dh: Option<String>,
    /// The subscription's authentication secret, in base64url.
    #[arg(
        long,
        value_name = "SECRET",
        requires = "p256dh",
        allow_hyphen_values = true
    )]
    auth: Option<String>,
    /// An APNs device token, in hexadecimal.
    #[arg(long, value_name = "TOKEN", group = "endpoint")]
    apns: Option<String>,
    /// An FCM registration token.
    #[arg(long, value_name = "TOKEN", group = "endpoint")]
    fcm: Option<String>,
    /// Remove the endpoint.
    #[arg(long, group = "endpoint")]
    remove: bool,
    /// How long to wait for the relay and its notifier without any progress.
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_duration)]
    timeout: Duration,
}

pub async fn set_push_endpoint(arguments: SetPushArguments) -> anyhow::Result<()> {
    let keys = arguments.p256dh.zip(arguments.auth);
    let keys = keys.map(|(p256dh, auth)| WebPushKeys { p256dh, auth });
    let endpoint = (arguments
        .web_push
        .map(|url| PushEndpoint::WebPush { url, keys }))
    .or(arguments.apns.map(|token| PushEndpoint::Apns { token }))
    .or(arguments.fcm.map(|token| PushEndpoint::Fcm { token }));
    let command = async |client: &Client| {
        client.set_push_endpoint(endpoint).await?;
        let update = client.wait_until_push_updated();
        let result = run_until_stall(client, arguments.timeout, is_unreachable, update).await;
        result.map_err(|error| match client.watch_progress().borrow().push_state {
            PushState::Pending => anyhow!(
                "the notifier has not confirmed the change: {error}. It stays pending, and is \
                 retried whenever this device is connected"
            ),
            _ => error,
        })?;
        wait_for_credit_command(client, arguments.timeout).await;
        Ok(())
    };
    arguments.device.run_with_client(command).await
}

/// Returns the value of `push` in the output of `status`.
pub fn get_state_name(state: PushState) -> &'static str {
    match state {
        PushState::Unset => "unset",
        PushState::Pending => "pending",
        PushState::Registered => "registered",
        PushState::Rejected(_) => "rejected",
    }
}
