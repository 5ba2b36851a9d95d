//! Replaces the root key, the certificate authority, the signing key and the access token, in steps.
//!
//! Between `start` and `finish`, the old authority vouches for the new one, and both signing keys sign,
//! so processes and devices change over in any order. Each file is valid beside the others at any
//! moment, and a step that is repeated continues where it was interrupted.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use sorrel_net::config::{load_toml, save_toml, write_file_atomically};
use sorrel_net::link::LinkConnector;
use sorrel_net::{Credentials, secrets::Secret};
use sorrel_notifier::{NotifierSecrets, load_notifier_config};
use sorrel_wire::signature::SigningKey;

use super::ProcessId;
use super::endpoint::format_address;
use super::files::ignore_not_found;
use super::gateways::check_gateways;
use super::layout::{Layout, TLS_FILE_NAME};
use super::operator_keys::KeyFile;
use super::rotation::{TokenStep, rotate_token};
use crate::output::print_note;

/// The operator's old credentials, with which `verify` looks for processes that still accept them.
/// A rotation is in progress while the file exists.
const PREVIOUS_TLS_FILE_NAME: &str = "previous-tls.pem";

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

/// Returns what the operator does next.
pub(super) async fn rotate_root(
    layout: &mut Layout,
    step: RootStep,
    root_key_file: &Path,
) -> Result<String> {
    let previous_file = layout.get_operator_directory().join(PREVIOUS_TLS_FILE_NAME);
    let previous = (previous_file.exists()).then(|| Credentials::load(&previous_file));
    let trust_anchor = layout.get_url().trust_anchor;
    // `start` writes the URL last.
    let previous = (previous.transpose()?).filter(|old| old.get_trust_anchor() != trust_anchor);
    let is_overlapping = layout.load_authority()?.has_predecessor();
    match (step, previous) {
        (RootStep::Start, None) => {
            let root_seed = load_root_seed(layout, root_key_file)?;
            if !previous_file.exists() {
                let credentials = layout.load_operator_credentials()?;
                write_file_atomically(&previous_file, credentials.to_pem())?;
            }
            add_new_keys(layout, root_seed, root_key_file).await?;
        }
        (RootStep::Start, Some(_)) => ensure!(
            is_overlapping,
            "the last rotation is not verified; run `sorrel cluster rotate-root verify`"
        ),
        (RootStep::Finish, Some(_)) => {
            check_new_keys_are_loaded(layout).await?;
            rotate_token(layout, TokenStep::Finish).await?;
            remove_old_keys(layout)?;
            return Ok(format!(
                "the old keys are still valid: {DEPLOY_FILES}, then run `sorrel cluster \
                 rotate-root verify`"
            ));
        }
        (RootStep::Verify, previous) if !is_overlapping => {
            if let Some(previous) = previous {
                check_old_keys_are_refused(layout, &previous).await?;
                rotate_token(layout, TokenStep::Verify).await?;
                ignore_not_found(std::fs::remove_file(previous_file))?;
            }
            return Ok(
                "no process accepts the keys of an earlier URL; if the directory has \
                       leaked, run `sorrel cluster rotate-key` next"
                    .to_owned(),
            );
        }
        (RootStep::Verify, Some(_)) => {
            bail!("the old keys are still valid; run `sorrel cluster rotate-root finish` first")
        }
        (_, None) => bail!("no rotation has started; run `sorrel cluster rotate-root start`"),
    }
    Ok(format!(
        "back up the directory and {root_key_file:?}, {DEPLOY_FILES}, give devices the new URL, then \
         run `sorrel cluster rotate-root finish`"
    ))
}

/// Returns the seed of the URL's root key.
fn load_root_seed(layout: &Layout, root_key_file: &Path) -> Result<Secret> {
    let url = layout.get_url();
    let path = match url.get_root_key() == url.verifying_key {
        true => {
            // `root_key_file` will be replaced, and could be another relay's.
            ensure!(
                !root_key_file.exists() || find_root_seed(layout, root_key_file).is_ok(),
                "{root_key_file:?} exists, but this relay has no root key yet; name a new file"
            );
            layout.get_signing_key_file()
        }
        false => root_key_file.to_owned(),
    };
    ensure!(
        path.exists(),
        "{path:?} does not exist; pass the offline root-key.toml as --root-key"
    );
    find_root_seed(layout, &path)
}

fn find_root_seed(layout: &Layout, path: &Path) -> Result<Secret> {
    let file: KeyFile = load_toml(path)?;
    let root_key = layout.get_url().get_root_key();
    let mut seeds = file.previous_seed.into_iter().chain([file.seed]);
    (seeds.find(|seed| SigningKey::from_seed(&seed.0).get_verifying_key() == root_key))
        .with_context(|| format!("{path:?} does not hold the root key of this relay's URL"))
}

async fn add_new_keys(layout: &mut Layout, root_seed: Secret, root_key_file: &Path) -> Result<()> {
    let secrets = layout.load_shared_secrets()?;
    let previous_root_key = SigningKey::from_seed(&root_seed.0);
    let root_file = KeyFile::generate(Some(root_seed));
    root_file.save(root_key_file)?;

    let mut authority = layout.load_authority()?;
    if !authority.has_predecessor() {
        authority = authority.generate_successor()?;
        layout.save_authority(&authority)?;
    }
    let mut signing_file: KeyFile = load_toml(&layout.get_signing_key_file())?;
    if signing_file.previous_seed.is_none() {
        signing_file = KeyFile::generate(Some(signing_file.seed));
        signing_file.save(&layout.get_signing_key_file())?;
    }
    for path in list_tls_files(layout) {
        let role = Credentials::load(&path)?.get_role();
        write_file_atomically(&path, authority.issue_credentials(role)?.to_pem())?;
    }
    sign_notifier_key(layout)?;

    let trust_anchor = layout.load_operator_credentials()?.get_trust_anchor();
    let url = &mut layout.summary.url;
    url.trust_anchor = trust_anchor;
    url.verifying_key = signing_file.derive_key().get_verifying_key();
    url.sign_keys(Some(&previous_root_key), &root_file.derive_key());
    layout.save_shared_secrets(&secrets)?;
    rotate_token(layout, TokenStep::Start).await.map(drop)
}

fn remove_old_keys(layout: &Layout) -> Result<()> {
    let mut signing_file: KeyFile = load_toml(&layout.get_signing_key_file())?;
    signing_file.previous_seed = None;
    signing_file.save(&layout.get_signing_key_file())?;
    layout.save_shared_secrets(&layout.load_shared_secrets()?)?;
    sign_notifier_key(layout)?;
    for path in list_tls_files(layout) {
        let credentials = Credentials::load(&path)?.remove_predecessor();
        write_file_atomically(&path, credentials.to_pem())?;
    }
    layout.save_authority(&layout.load_authority()?.remove_predecessor())
}

fn sign_notifier_key(layout: &Layout) -> Result<()> {
    if layout.summary.notifier_address.is_some() {
        let config = load_notifier_config(&layout.get_config_file(ProcessId::Notifier))?;
        let mut secrets: NotifierSecrets = load_toml(&config.secrets_file)?;
        secrets.sign_key(&layout.load_signer()?);
        save_toml(&config.secrets_file, &secrets)?;
    }
    Ok(())
}

fn list_tls_files(layout: &Layout) -> Vec<PathBuf> {
    let directories = (layout.select_stored(layout.list_process_ids())).map(|id| match id {
        ProcessId::Node(_) => layout.get_credentials_directory(id),
        _ => layout.get_process_directory(id),
    });
    let directories = directories.chain([layout.get_operator_directory()]);
    (directories.map(|directory| directory.join(TLS_FILE_NAME))).collect()
}

/// A process with only the old certificate could reach none that has only the new one.
async fn check_new_keys_are_loaded(layout: &Layout) -> Result<()> {
    let trust_anchor = layout.get_url().trust_anchor.to_string();
    check_gateways(layout, |report| {
        (!report.trust_anchors.contains(&trust_anchor))
            .then(|| format!("has not loaded its new certificate; {DEPLOY_FILES}"))
    })
    .await?;
    let credentials = layout.load_operator_credentials()?;
    let running_ids = list_accepting_processes(layout, &credentials).await?;
    let updated_ids = list_accepting_processes(layout, &credentials.remove_predecessor()).await?;
    for id in list_linked_processes(layout).filter(|id| !updated_ids.contains(id)) {
        ensure!(
            !running_ids.contains(&id),
            "{id} has not loaded its new certificate; {DEPLOY_FILES}"
        );
        print_note(format_args!(
            "warning: {id} is unreachable; it will not work without its new tls.pem"
        ));
    }
    Ok(())
}

/// A process that is down fails the check, because it may start with an old file.
async fn check_old_keys_are_refused(layout: &Layout, previous: &Credentials) -> Result<()> {
    let trust_anchor = layout.get_url().trust_anchor.to_string();
    check_gateways(layout, |report| {
        (report.trust_anchors != [trust_anchor.as_str()])
            .then(|| format!("still trusts the old authority; {DEPLOY_FILES}"))
    })
    .await?;
    if let Some(id) = list_accepting_processes(layout, previous).await?.first() {
        bail!("{id} still trusts the old authority; {DEPLOY_FILES}");
    }
    let credentials = layout.load_operator_credentials()?;
    let running_ids = list_accepting_processes(layout, &credentials).await?;
    match list_linked_processes(layout).find(|id| !running_ids.contains(id)) {
        Some(id) => bail!("{id} does not answer; start it with its new tls.pem, or remove it"),
        None => Ok(()),
    }
}

/// Returns the nodes and the notifier.
fn list_linked_processes(layout: &Layout) -> impl Iterator<Item = ProcessId> {
    (layout.list_process_ids().into_iter()).filter(|id| !matches!(id, ProcessId::Gateway(_)))
}

/// Returns the nodes and the notifier that complete a handshake with `credentials`.
async fn list_accepting_processes(
    layout: &Layout,
    credentials: &Credentials,
) -> Result<Vec<ProcessId>> {
    let status = layout
        .build_operator_with(credentials)?
        .query_status()
        .await;
    let nodes = status.nodes.iter().filter(|node| node.status.is_some());
    let mut ids = Vec::from_iter(nodes.map(|node| ProcessId::from(node.member.node_id)));
    if let Some(address) = &layout.summary.notifier_address {
        let connector = LinkConnector::new(credentials)?;
        let link = connector.connect_notifier(format_address(address)).await;
        ids.extend(link.ok().map(|_| ProcessId::Notifier));
    }
    Ok(ids)
}
