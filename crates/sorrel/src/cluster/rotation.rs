//! Rotates the access token and the relay key in steps, so that old and new overlap.
//!
//! Each step rewrites files, which the operator then deploys. A step that is repeated, after an
//! interruption too, leads to the same files. A step that would lock devices out is refused.

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use sorrel_gateway::GatewayConfig;
use sorrel_net::AccessToken;
use sorrel_net::secrets::{NodeCredentials, RelayKeySeed};

use super::gateways::check_gateways;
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
    /// Make gateways accept only the new token, once the running ones have it
    Finish,
    /// Succeed only if no gateway accepts an old token
    Verify,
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
    let current_token = layout.get_url().access_token.clone();
    let current_digest = current_token.compute_digest();
    match step {
        TokenStep::Start => {
            if tokens.len() < 2 {
                tokens.push(AccessToken::generate());
            }
            layout.set_config_key(&layout.list_gateway_ids(), "access_tokens", &tokens)?;
            layout.summary.url.access_token = tokens.pop().context("access_tokens is empty")?;
            layout.save_summary()?;
            Ok(format!(
                "{RELOAD_GATEWAYS}, give devices the new URL, then run `sorrel cluster \
                 rotate-token finish`"
            ))
        }
        TokenStep::Finish => {
            // A gateway that has not accepted the new token yet would lock everyone out at once.
            check_gateways(layout, |report| {
                (!report.token_digests.contains(&current_digest))
                    .then(|| format!("does not accept the new token; {RELOAD_GATEWAYS}"))
            })
            .await?;
            let revoked_digests = &mut layout.summary.revoked_token_digests;
            for digest in tokens.iter().map(AccessToken::compute_digest) {
                if digest != current_digest && !revoked_digests.contains(&digest) {
                    revoked_digests.push(digest);
                }
            }
            layout.save_summary()?;
            layout.set_config_key(&layout.list_gateway_ids(), "access_tokens", [current_token])?;
            Ok(format!(
                "the old token is still valid: {RELOAD_GATEWAYS}, then run `sorrel cluster \
                 rotate-token verify`"
            ))
        }
        TokenStep::Verify => {
            ensure!(
                tokens.len() == 1,
                "the old token is still valid; run `sorrel cluster rotate-token finish` first"
            );
            check_gateways(layout, |report| {
                (report.token_digests != std::slice::from_ref(&current_digest))
                    .then(|| format!("still accepts an old token; {RELOAD_GATEWAYS}"))
            })
            .await?;
            Ok("every gateway accepts only the token of this URL".to_owned())
        }
    }
}

/// Returns what the operator does next.
pub(super) async fn rotate_key(layout: &Layout, step: KeyStep) -> Result<String> {
    let mut keys = layout.load_node_secrets()?.relay_keys;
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
            check_gateways(layout, |report| {
                (report.key_epoch != key_epoch).then(|| {
                    format!(
                        "does not announce key_epoch={key_epoch}; run `sorrel cluster rotate-key \
                         activate`, then {RELOAD_GATEWAYS}"
                    )
                })
            })
            .await?;
            write_relay_keys(layout, &[newest_key])?;
            Ok(RESTART_NODES.to_owned())
        }
    }
}

/// Gives every process the keys and tokens that the first of its kind has.
pub(super) fn copy_credentials(layout: &Layout) -> Result<()> {
    write_relay_keys(layout, &layout.load_node_secrets()?.relay_keys)?;
    let mut settings = toml::Table::try_from(layout.load_gateway_config()?)?;
    settings.retain(|key, _| ["access_tokens", "relay_key"].contains(&key));
    let mut ids = layout.list_gateway_ids().into_iter();
    ids.try_for_each(|id| layout.set_config_keys(id, &settings))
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
                "warning: node-{node_id} is unreachable; it will not run without its new secrets.toml"
            )),
        }
    }
    Ok(())
}
