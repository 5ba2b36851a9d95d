//! Replaces the root key, the certificate authority, the signing key and the access token, in steps.
//!
//! Between `start` and `finish`, the old authority vouches for the new one, and both signing keys sign,
//! so processes and devices change over in any order. Each file is valid beside the others at any
//! moment, and a step that is repeated continues where it was interrupted.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use sorrel_net::config::{load_toml, write_file_atomically};
use sorrel_net::link::{LinkConnector, PeerTrust};
use sorrel_net::{AccessToken, Credentials, Role};

use super::endpoint::format_address;
use super::files::ignore_not_found;
use super::gateways::check_gateways;
use super::layout::Layout;
use super::operator_keys::KeyFile;
use super::root_files::format_anchors;
use super::rotation::{TokenStep, rotate_token, save_tokens};
use super::{ClusterStatus, ProcessId};
use crate::output::print_note;

const DEPLOY_FILES: &str = "copy each node-N/credentials/tls.pem, gateway-N and notifier to its \
                            machine, and restart the processes one at a time";

/// A step of `sorrel cluster rotate-root`.
#[derive(Debug, Clone, Copy, ValueEnum)]
pub(super) enum RootStep {
    /// Give every process new keys besides the old ones, and print the new relay URL
    Start,
    /// Remove the old keys, once the running processes have the new ones
    Finish,
    /// Succeed only if no process accepts an old key
    Verify,
}

/// Returns what the operator does next. `status` has shown no later keys than the directory's.
pub(super) async fn rotate_root(
    layout: &mut Layout,
    status: &ClusterStatus,
    step: RootStep,
    root_key_file: &Path,
) -> Result<String> {
    let previous_file = layout.get_previous_tls_file();
    let previous = (previous_file.exists()).then(|| Credentials::load(&previous_file));
    let trust_anchor = layout.get_url().trust_anchor;
    // `start` writes the URL last.
    let previous = (previous.transpose()?).filter(|old| old.get_trust_anchor() != trust_anchor);
    let is_overlapping = layout.load_authority()?.has_predecessor();
    match (step, previous) {
        (RootStep::Start, None) => {
            let root_file = load_root_file(layout, status, root_key_file)?;
            // The few that answer may have missed the same rotation as the directory.
            ensure!(
                status.map.is_none() || status.has_majority_of_answers() || previous_file.exists(),
                "only {} of node_count={} answer, which does not show that {:?} is current; start \
                 the others, or run `sorrel cluster recover` if they are gone for good",
                status.count_answers(),
                status.nodes.len(),
                layout.get_directory()
            );
            (add_new_keys(layout, root_file, root_key_file)).context(
                "the rotation may have started, and the old keys still work; repeat the command",
            )?;
            if layout.summary.notifier_address.is_some() {
                print_note(
                    "the notifier has new keys too; apps with Web Push must subscribe again before \
                     `finish`, with the vapid_public_key of `sorrel notifier --check`",
                );
            }
        }
        (RootStep::Start, Some(_)) => {
            ensure!(
                is_overlapping,
                "the last rotation is not verified; run `sorrel cluster rotate-root verify`"
            );
            update_files(layout)?;
            print_note(
                "this continues the rotation that has started earlier; if the directory has leaked \
                 since, complete it and start another",
            );
        }
        (RootStep::Finish, Some(_)) => {
            check_new_keys_are_loaded(layout).await?;
            rotate_token(layout, TokenStep::Finish).await?;
            layout.remove_old_authority()?;
            update_files(layout)?;
            return Ok(format!(
                "the old keys are still valid: back up the directory, {DEPLOY_FILES}, then run `sorrel \
                 cluster rotate-root verify`"
            ));
        }
        (RootStep::Verify, previous) if !is_overlapping => {
            ensure!(
                !layout
                    .summary
                    .is_token_exposed(&layout.get_url().access_token),
                "the URL has a token from before the rotation; run all steps of `sorrel cluster \
                 rotate-token`"
            );
            // After an interrupted `finish`, the files of a later deployment would have the old keys.
            update_files(layout)?;
            check_old_keys_are_refused(layout, previous.as_ref()).await?;
            if previous.is_some() {
                rotate_token(layout, TokenStep::Verify).await?;
                ignore_not_found(std::fs::remove_file(previous_file))?;
            }
            return Ok(
                "no process accepts the keys of an earlier URL; if the directory has \
                       leaked, run `sorrel cluster rotate-key start` next"
                    .to_owned(),
            );
        }
        (RootStep::Verify, Some(_)) => {
            bail!("the old keys are still valid; run `sorrel cluster rotate-root finish` first")
        }
        (_, _) => bail!("no rotation has started; run `sorrel cluster rotate-root start`"),
    }
    Ok(format!(
        "back up the directory and {root_key_file:?}, {DEPLOY_FILES}, give devices the new URL, then \
         run `sorrel cluster rotate-root finish`"
    ))
}

/// Returns the contents for `path`, which include the URL's root key and every key that `path` has.
fn load_root_file(layout: &Layout, status: &ClusterStatus, path: &Path) -> Result<KeyFile> {
    let (url, signing_path) = (layout.get_url(), layout.get_signing_key_file());
    ensure!(
        path.canonicalize().ok() != Some(signing_path.canonicalize()?),
        "{path:?} is the signing key; pass another file as --root-key"
    );
    let has_root_key = url.get_root_key() != url.verifying_key;
    let file = match path.exists() {
        true => load_toml(path)?,
        false if has_root_key || path.is_symlink() => {
            bail!("{path:?} does not exist; pass the offline root-key.toml as --root-key")
        }
        false => load_toml::<KeyFile>(&signing_path)?,
    };
    let later_count = (file.list_keys().iter().rev())
        .position(|key| key.get_verifying_key() == url.get_root_key())
        .with_context(|| match has_root_key {
            true => format!("{path:?} does not hold the root key of this relay's URL"),
            false => {
                format!("{path:?} exists, but this relay has no root key yet; name a new file")
            }
        })?;
    // Only the running cluster shows that the rotation which wrote the later key was abandoned.
    let is_confirmed =
        2 * status.count_answers() > status.nodes.len() && status.list_untrusted_ids().is_empty();
    ensure!(
        later_count == 0
            || is_confirmed
            || (layout.get_previous_tls_file().exists() && status.list_untrusted_ids().is_empty()),
        "{path:?} has a later root key than {:?}; use the current copy of the directory, or run \
         most nodes with the files of this one, and none with others",
        layout.get_directory()
    );
    Ok(file)
}

fn add_new_keys(layout: &mut Layout, mut root_file: KeyFile, root_key_file: &Path) -> Result<()> {
    let secrets = layout.load_shared_secrets()?;
    let previous_file = layout.get_previous_tls_file();
    if !previous_file.exists() {
        write_file_atomically(&previous_file, layout.load_operator_credentials()?.to_pem())?;
    }
    root_file.append_key();
    root_file.save(root_key_file)?;

    let mut authority = layout.load_authority()?;
    if !authority.has_predecessor() {
        authority = authority.generate_successor()?;
        layout.save_authority(&authority)?;
    }
    let mut signing_file: KeyFile = load_toml(&layout.get_signing_key_file())?;
    if signing_file.derive_key().get_verifying_key() == layout.get_url().verifying_key {
        signing_file = KeyFile::generate(Some(signing_file.seed));
        signing_file.save(&layout.get_signing_key_file())?;
    }
    layout.update_root_files()?;

    let url = &mut layout.summary.url;
    let mut root_keys = root_file.list_keys();
    let index = (root_keys.iter()).position(|key| key.get_verifying_key() == url.get_root_key());
    root_keys.drain(..index.expect("load_root_file has found it"));
    url.trust_anchor = authority.list_trust_anchors()[0];
    url.verifying_key = signing_file.derive_key().get_verifying_key();
    // A device may have the URL of an abandoned rotation, so the chain includes its root key.
    for keys in root_keys.windows(2) {
        url.sign_keys(Some(&keys[0]), &keys[1]);
    }
    layout.save_shared_secrets(&secrets)?;
    // The new token or relay key of an open rotation has leaked with the others.
    layout.summary.exposed_key_epoch = secrets.relay_keys.last().map(|key| key.key_epoch);
    let mut tokens = secrets.access_tokens;
    layout.summary.exposed_token_digests = tokens.iter().map(AccessToken::compute_digest).collect();
    tokens.push(AccessToken::generate());
    save_tokens(layout, tokens)
}

fn update_files(layout: &Layout) -> Result<()> {
    layout.update_root_files()?;
    layout.save_shared_secrets(&layout.load_shared_secrets()?)
}

/// A process with only the old certificate could reach none that has only the new one.
async fn check_new_keys_are_loaded(layout: &Layout) -> Result<()> {
    let trust_anchor = layout.get_url().trust_anchor.to_string();
    let problem = format!("has not loaded its new certificate; {DEPLOY_FILES}");
    check_gateways(layout, |report| {
        (!report.trust_anchors.contains(&trust_anchor)).then(|| problem.clone())
    })
    .await?;
    let process_anchors = query_anchors(layout, &layout.load_operator_credentials()?).await?;
    for id in list_linked_processes(layout) {
        match process_anchors.get(&id) {
            Some(anchors) => ensure!(anchors.contains(&trust_anchor), "{id} {problem}"),
            None => print_note(format_args!(
                "warning: {id} is unreachable; it will not work without its new tls.pem"
            )),
        }
    }
    Ok(())
}

/// A process that is down fails the check, because it may start with an old file.
async fn check_old_keys_are_refused(layout: &Layout, previous: Option<&Credentials>) -> Result<()> {
    let expected_anchors = [layout.get_url().trust_anchor.to_string()];
    let problem = format!("still trusts the old authority; {DEPLOY_FILES}");
    check_gateways(layout, |report| {
        (report.trust_anchors != expected_anchors).then(|| problem.clone())
    })
    .await?;
    let mut process_anchors = query_anchors(layout, &layout.load_operator_credentials()?).await?;
    if let Some(previous) = previous {
        process_anchors.extend(query_anchors(layout, previous).await?);
    }
    if let Some((id, _)) =
        (process_anchors.iter()).find(|(_, anchors)| **anchors != expected_anchors)
    {
        bail!("{id} {problem}");
    }
    match list_linked_processes(layout).find(|id| !process_anchors.contains_key(id)) {
        Some(ProcessId::Notifier) => {
            bail!(
                "notifier answers neither this machine nor a gateway; start it with its new tls.pem"
            )
        }
        Some(id) => bail!("{id} does not answer; start it with its new tls.pem, or remove it"),
        None => Ok(()),
    }
}

/// Returns the nodes and the notifier.
fn list_linked_processes(layout: &Layout) -> impl Iterator<Item = ProcessId> {
    (layout.list_process_ids().into_iter()).filter(|id| !matches!(id, ProcessId::Gateway(_)))
}

/// Returns the trust anchors of the nodes and the notifier that share one with `credentials`.
async fn query_anchors(
    layout: &Layout,
    credentials: &Credentials,
) -> Result<BTreeMap<ProcessId, Vec<String>>> {
    let status = layout
        .build_operator_with(credentials)?
        .query_status()
        .await;
    let nodes = (status.nodes.iter()).map(|node| (node.member.node_id.into(), node.trust.clone()));
    let mut trusts = Vec::from_iter(nodes);
    if let Some(address) = &layout.summary.notifier_address {
        let connector = LinkConnector::new(credentials)?;
        let _ = connector.connect_notifier(format_address(address)).await;
        trusts.push((
            ProcessId::Notifier,
            connector.find_peer_trust(Role::Notifier),
        ));
    }
    let entries = trusts.into_iter().filter_map(|(id, trust)| match trust? {
        PeerTrust::Anchors(anchors) => Some((id, format_anchors(&anchors))),
        PeerTrust::UnknownAuthority | PeerTrust::OtherVersion => None,
    });
    let mut process_anchors = BTreeMap::from_iter(entries);
    // A firewall may admit only the gateways. If they disagree, the earliest stage counts.
    let reports = status.gateways.iter().map(|gateway| &gateway.report);
    let reported = reports.map(|report| &report.notifier_trust_anchors);
    let trust_anchor = layout.get_url().trust_anchor.to_string();
    let oldest = (reported.filter(|anchors| !anchors.is_empty()))
        .max_by_key(|anchors| (anchors[0] != trust_anchor, anchors.len()));
    if let Some(anchors) = oldest.filter(|_| layout.summary.notifier_address.is_some()) {
        (process_anchors.entry(ProcessId::Notifier)).or_insert_with(|| anchors.clone());
    }
    Ok(process_anchors)
}
