//! Rotates the access token and the relay key in steps, so that old and new overlap.
//!
//! Each step rewrites files, which the operator then deploys. A step that is repeated, after an
//! interruption too, leads to the same files. A step that would lock devices out is refused.

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use sorrel_gateway::GatewayConfig;
use sorrel_net::device::{ConnectOptions, GatewayConnector};
use sorrel_net::secrets::{NodeCredentials, RelayKeySeed};
use sorrel_net::{AccessToken, RelayUrl};
use sorrel_wire::frame::{GatewayFrame, decode_frames};

use super::layout::Layout;
use super::provisioning::generate_relay_key;
use crate::output::print_note;

const RELOAD_GATEWAYS: &str =
    "copy each gateway-N/config.toml to its machine and send the gateway SIGHUP";
const RESTART_NODES: &str = "copy each node-N/credentials/secrets.toml to its machine and restart \
                             the nodes one at a time";

/// A step of `sorrel cluster rotate-token`.
#[derive(Debug, Clone, Copy, ValueEnum)]
pub(super) enum TokenStep {
    /// Make gateways accept a new token too, and print the new relay URL
    Start,
    /// Make gateways accept only the new token
    Finish,
}

/// A step of `sorrel cluster rotate-key`.
#[derive(Debug, Clone, Copy, ValueEnum)]
pub(super) enum KeyStep {
    /// Give the nodes a new key besides the old one
    Start,
    /// Make gateways announce the new key, once the running nodes have it
    Activate,
    /// Delete the old key, once the running gateways announce the new one
    Finish,
}

/// Returns what the operator does next.
pub(super) async fn rotate_token(layout: &mut Layout, step: TokenStep) -> Result<String> {
    let mut tokens = layout.load_gateway_config()?.access_tokens;
    let next_step = match step {
        TokenStep::Start => {
            if tokens.len() < 2 {
                tokens.push(AccessToken::generate());
            }
            ", give devices the new URL, then run `sorrel cluster rotate-token finish`"
        }
        TokenStep::Finish => {
            // A gateway that has not accepted the new token yet would lock everyone out at once.
            fetch_key_epochs(layout.get_url()).await?;
            tokens = vec![layout.get_url().access_token.clone()];
            "; devices with the old URL are then refused"
        }
    };
    layout.set_config_key(&layout.list_gateway_ids(), "access_tokens", &tokens)?;
    layout.summary.url.access_token = tokens.pop().context("access_tokens is empty")?;
    layout.save_summary()?;
    Ok(format!("{RELOAD_GATEWAYS}{next_step}"))
}

/// Returns what the operator does next.
pub(super) async fn rotate_key(layout: &Layout, step: KeyStep) -> Result<String> {
    let directory = layout.get_credentials_directory(layout.list_node_ids()[0]);
    let mut keys = NodeCredentials::load(&directory)?.secrets.relay_keys;
    let newest_key = keys.last().context("relay_keys is empty")?.clone();
    match step {
        KeyStep::Start => {
            if keys.len() < 2 {
                keys.push(generate_relay_key(newest_key.key_epoch + 1));
            }
            write_relay_keys(layout, &keys)?;
            Ok(format!(
                "{RESTART_NODES}, then run `sorrel cluster rotate-key activate`"
            ))
        }
        KeyStep::Activate => {
            ensure!(
                keys.len() > 1,
                "no rotation is in progress; run `sorrel cluster rotate-key start`"
            );
            check_nodes_have_key(layout, newest_key.key_epoch).await?;
            write_signed_key(layout, &newest_key)?;
            Ok(format!(
                "{RELOAD_GATEWAYS}, then run `sorrel cluster rotate-key finish`"
            ))
        }
        KeyStep::Finish => {
            let key_epoch = newest_key.key_epoch;
            let announced_epochs = fetch_key_epochs(layout.get_url()).await?;
            if let Some(index) = announced_epochs
                .iter()
                .position(|epoch| *epoch != key_epoch)
            {
                bail!(
                    "gateway-{index} does not announce key_epoch={key_epoch}; run \
                     `sorrel cluster rotate-key activate`, then {RELOAD_GATEWAYS}"
                );
            }
            write_relay_keys(layout, &[newest_key])?;
            Ok(RESTART_NODES.to_owned())
        }
    }
}

fn write_relay_keys(layout: &Layout, keys: &[RelayKeySeed]) -> Result<()> {
    for id in layout.list_node_ids() {
        let directory = layout.get_credentials_directory(id);
        let mut credentials = NodeCredentials::load(&directory)?;
        credentials.secrets.relay_keys = keys.to_vec();
        credentials.save(&directory)?;
    }
    Ok(())
}

fn write_signed_key(layout: &Layout, key: &RelayKeySeed) -> Result<()> {
    let config = GatewayConfig {
        relay_key: layout.sign_relay_key(key)?,
        ..layout.load_gateway_config()?
    };
    let text = &toml::Table::try_from(config)?["relay_key"];
    layout.set_config_key(&layout.list_gateway_ids(), "relay_key", text)
}

/// A node that is down does not hold up the rotation. It needs the new file before it starts.
async fn check_nodes_have_key(layout: &Layout, key_epoch: u32) -> Result<()> {
    let status = layout.build_operator()?.query_status().await;
    ensure!(status.map.is_some(), "no node answers");
    for node in &status.nodes {
        let node_id = node.member.node_id.0;
        match node.status {
            Some(_) => ensure!(
                node.key_epochs.contains(&key_epoch),
                "node-{node_id} has not loaded key_epoch={key_epoch}; {RESTART_NODES}"
            ),
            None => print_note(format_args!(
                "warning: node-{node_id} is unreachable; update it before it starts"
            )),
        }
    }
    Ok(())
}

/// Connects to each gateway as a device does, and returns the key epochs that they announce.
async fn fetch_key_epochs(url: &RelayUrl) -> Result<Vec<u32>> {
    let mut key_epochs = Vec::new();
    for (index, gateway) in url.gateways.iter().enumerate() {
        let url = RelayUrl {
            gateways: vec![gateway.clone()],
            ..url.clone()
        };
        let key_epoch = fetch_key_epoch(url).await;
        key_epochs.push(key_epoch.with_context(|| {
            format!("cannot connect to gateway-{index} with the current relay URL")
        })?);
    }
    Ok(key_epochs)
}

async fn fetch_key_epoch(url: RelayUrl) -> Result<u32> {
    let (verifying_key, options) = (url.verifying_key, ConnectOptions::default());
    let mut socket = GatewayConnector::new(url).connect(options).await?;
    let message = tokio::time::timeout(options.timeout, socket.receive_message()).await??;
    let Some(Ok(GatewayFrame::RelayKey(key))) = decode_frames(&message).next() else {
        bail!("the first frame is not the relay key");
    };
    let key = key.verify(&verifying_key);
    Ok(key
        .context("the relay key has an invalid signature")?
        .key_epoch)
}
