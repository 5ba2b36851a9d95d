//! Rotates the access token and the relay key in steps, so that old and new overlap.
//!
//! Each step rewrites files, which the operator then deploys. A step that is repeated, after an
//! interruption too, leads to the same files. A step that would lock devices out is refused.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use sorrel_control::OUTDATED_KEY_PROBLEM;
use sorrel_net::AccessToken;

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
    let mut tokens = layout.load_shared_secrets()?.access_tokens;
    let current_token = layout.get_url().access_token.clone();
    let current_digest = current_token.compute_digest();
    // `start` writes the URL last. Without that, the next steps would keep the old token.
    ensure!(
        matches!(step, TokenStep::Start) || tokens.last() == Some(&current_token),
        "the relay URL lacks the new token; repeat `sorrel cluster rotate-token start`"
    );
    match step {
        TokenStep::Start => {
            // A backup that was refreshed from old files has only revoked ones.
            let revoked_digests = &layout.summary.record.revoked_token_digests;
            let is_revoked =
                |token: &AccessToken| revoked_digests.contains(&token.compute_digest());
            if tokens.len() < 2 || tokens.last().is_some_and(is_revoked) {
                tokens.push(AccessToken::generate());
            }
            save_tokens(layout, tokens)?;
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
            layout.record_revoked_tokens(std::slice::from_ref(&current_token))?;
            layout.save_summary()?;
            layout.set_config_key(&layout.list_gateway_ids(), "access_tokens", [current_token])?;
            Ok(format!(
                "the old token is still valid: {RELOAD_GATEWAYS}, then run `sorrel cluster \
                 rotate-token verify`"
            ))
        }
        TokenStep::Verify => {
            let configs = layout.load_gateway_configs()?;
            ensure!(
                (configs.iter()).all(|(_, config)| config.access_tokens == [current_token.clone()]),
                "the old token is still valid; run `sorrel cluster rotate-token finish` first"
            );
            check_gateways(layout, |report| {
                (report.token_digests != std::slice::from_ref(&current_digest))
                    .then(|| format!("still accepts an old token; {RELOAD_GATEWAYS}"))
            })
            .await?;
            layout.revoke_credentials().await?;
            Ok("every gateway accepts only the token of this URL".to_owned())
        }
    }
}

/// Gives the gateways `tokens`, and then the URL the last of them.
pub(super) fn save_tokens(layout: &mut Layout, mut tokens: Vec<AccessToken>) -> Result<()> {
    layout.set_config_key(&layout.list_gateway_ids(), "access_tokens", &tokens)?;
    layout.summary.url.access_token = tokens.pop().context("access_tokens is empty")?;
    layout.save_summary()
}

/// Returns what the operator does next.
pub(super) async fn rotate_key(layout: &Layout, step: KeyStep) -> Result<String> {
    let mut secrets = layout.load_shared_secrets()?;
    let keys = &mut secrets.relay_keys;
    let newest_key = keys.last().context("relay_keys is empty")?.clone();
    let is_exposed = Some(newest_key.key_epoch) <= layout.summary.exposed_key_epoch;
    if is_exposed && keys.len() > 1 && !matches!(step, KeyStep::Start) {
        bail!(
            "key_epoch={} precedes the last root rotation, so it may have leaked; repeat `sorrel \
             cluster rotate-key start`",
            newest_key.key_epoch
        );
    }
    match step {
        KeyStep::Start => {
            if keys.len() > 1 && is_key_outdated(layout, newest_key.key_epoch).await? {
                keys.retain(|key| key.key_epoch == secrets.announced_key_epoch);
            }
            if keys.len() < 2 || is_exposed {
                keys.push(generate_relay_key(get_next_key_epoch(
                    newest_key.key_epoch,
                )?));
            }
            layout.save_relay_keys(keys)?;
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
            secrets.announced_key_epoch = newest_key.key_epoch;
            layout.save_shared_secrets(&secrets)?;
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
            (secrets.relay_keys, secrets.announced_key_epoch) = (vec![newest_key], key_epoch);
            layout.save_shared_secrets(&secrets)?;
            Ok(RESTART_NODES.to_owned())
        }
    }
}

/// Returns whether the running nodes have `key_epoch`, and devices a later one. The directory is then a
/// backup from the middle of an earlier rotation.
async fn is_key_outdated(layout: &Layout, key_epoch: u32) -> Result<bool> {
    let status = layout.build_operator()?.query_status().await;
    let has_key = (status.nodes.iter()).any(|node| node.key_epochs.contains(&key_epoch));
    Ok(has_key && (status.problems.iter()).any(|problem| problem == OUTDATED_KEY_PROBLEM))
}

/// Devices accept only a key with a higher epoch than any that they have seen. A counter would repeat
/// an epoch in a relay that is rebuilt from an old backup, and the time does not.
fn get_next_key_epoch(key_epoch: u32) -> Result<u32> {
    let now_s = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
    let next_epoch = now_s.max(u64::from(key_epoch) + 1);
    u32::try_from(next_epoch)
        .with_context(|| format!("key_epoch={next_epoch} is too large; check the clock"))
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
