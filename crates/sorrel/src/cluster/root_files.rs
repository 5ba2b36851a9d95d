//! The stage of a root rotation that a directory is in, and whether the cluster is in a later one.
//!
//! `operator/ca.pem` decides: each step writes it first, and derives the other files from it. A process
//! gets its `tls.pem` only from the directory, so one whose authorities are ahead of `ca.pem` proves that
//! the directory is an outdated backup.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use sorrel_net::config::{load_toml, save_toml, write_file_atomically};
use sorrel_net::link::PeerTrust;
use sorrel_net::{Credentials, TrustAnchor};
use sorrel_notifier::{NotifierSecrets, load_notifier_config};

use super::layout::{CREDENTIALS_DIRECTORY_NAME, Layout, TLS_FILE_NAME};
use super::operator_keys::KeyFile;
use super::{ClusterStatus, ProcessId};

/// The operator's old credentials, with which `verify` looks for processes that still accept them.
/// A rotation is in progress while the file exists.
const PREVIOUS_TLS_FILE_NAME: &str = "previous-tls.pem";

impl Layout {
    pub fn get_previous_tls_file(&self) -> PathBuf {
        self.get_operator_directory().join(PREVIOUS_TLS_FILE_NAME)
    }

    /// Fails if `rotate-root start` has replaced the authority, but not yet the URL.
    pub fn check_root_start_is_complete(&self) -> Result<()> {
        ensure!(
            self.load_authority()?.list_trust_anchors()[0] == self.get_url().trust_anchor,
            "`sorrel cluster rotate-root start` was interrupted in {:?}; repeat it",
            self.get_directory()
        );
        Ok(())
    }

    /// Fails if a running process, or a file that was copied back from one, has keys of a `rotate-root
    /// start` that the directory lacks. Otherwise returns any that has those of a `finish` that it lacks.
    pub fn compare_root_keys(&self, status: &ClusterStatus) -> Result<Option<String>> {
        let own_anchors = format_anchors(&self.load_authority()?.list_trust_anchors());
        let is_overlapping = own_anchors.len() > 1;
        let holders = self.list_anchor_holders(status)?;
        // Its authority succeeds one of the directory's, and is none of them.
        let later_holder = holders.iter().find(|(_, anchors)| {
            matches!(&anchors[..], [new, old] if own_anchors.contains(old) && !own_anchors.contains(new))
        });
        let later_name = later_holder.map(|(name, _)| name.clone());
        if let Some(name) = later_name.or(self.find_later_signing_key()?) {
            anyhow::bail!(
                "{:?} is older than the cluster: {name} has the keys of a later `rotate-root start`, \
                 which `refresh` cannot recover; use a copy from after that command, or deploy the \
                 files of this backup again and repeat it",
                self.get_directory()
            );
        }
        let mut holders = holders.into_iter();
        let holder = holders.find(|(_, anchors)| is_overlapping && *anchors == own_anchors[..1]);
        Ok(holder.map(|(name, _)| name))
    }

    /// Makes `ca.pem` trust only the new authority.
    pub fn remove_old_authority(&self) -> Result<()> {
        self.save_authority(&self.load_authority()?.remove_predecessor())
    }

    /// Gives each `tls.pem` the authorities of `ca.pem`, and the notifier the matching keys. The
    /// gateways get theirs from [`Self::save_shared_secrets`].
    pub fn update_root_files(&self) -> Result<()> {
        let authority = self.load_authority()?;
        let mut signing_file: KeyFile = load_toml(&self.get_signing_key_file())?;
        if !authority.has_predecessor() && signing_file.previous_seed.take().is_some() {
            signing_file.save(&self.get_signing_key_file())?;
        }
        let expected_anchors = authority.list_trust_anchors();
        for path in self.list_tls_files() {
            let credentials = Credentials::load(&path)?;
            let credentials = match credentials.list_trust_anchors() {
                anchors if anchors == expected_anchors => continue,
                anchors if anchors.starts_with(&expected_anchors) => {
                    credentials.remove_predecessor()
                }
                _ => authority.issue_credentials(credentials.get_role())?,
            };
            write_file_atomically(&path, credentials.to_pem())?;
        }
        if self.summary.notifier_address.is_some() && self.get_previous_tls_file().exists() {
            let config = load_notifier_config(&self.get_config_file(ProcessId::Notifier))?;
            // The configured path may exist only on the notifier's machine.
            let own_path = self
                .get_process_directory(ProcessId::Notifier)
                .join("secrets.toml");
            let path = Some(config.secrets_file)
                .filter(|path| path.exists())
                .unwrap_or(own_path);
            let mut secrets: NotifierSecrets = load_toml(&path)?;
            secrets.rotate_keys(&self.load_signer()?);
            save_toml(&path, &secrets)?;
        }
        Ok(())
    }

    /// Returns the name and the trust anchors of each running process and each readable `tls.pem`.
    fn list_anchor_holders(&self, status: &ClusterStatus) -> Result<Vec<(String, Vec<String>)>> {
        let nodes = status.nodes.iter().filter_map(|node| match &node.trust {
            Some(PeerTrust::Anchors(anchors)) => {
                let name = format!("the running node-{}", node.member.node_id.0);
                Some((name, format_anchors(anchors)))
            }
            _ => None,
        });
        let gateways = status.gateways.iter().map(|gateway| {
            let name = format!("the running gateway-{}", gateway.report.gateway_id);
            (name, gateway.report.trust_anchors.clone())
        });
        // A process that was added after the backup is not listed yet.
        let mut paths = Vec::new();
        for entry in self.get_directory().read_dir()? {
            let path = entry?.path();
            paths.extend(
                [path.join(CREDENTIALS_DIRECTORY_NAME), path].map(|path| path.join(TLS_FILE_NAME)),
            );
        }
        let files = paths.into_iter().filter_map(|path| {
            let anchors = Credentials::load(&path).ok()?.list_trust_anchors();
            Some((format!("{path:?}"), format_anchors(&anchors)))
        });
        Ok(nodes.chain(gateways).chain(files).collect())
    }

    /// Returns a gateway's file that the directory's signing key has signed only as the previous one.
    fn find_later_signing_key(&self) -> Result<Option<String>> {
        let url_key = self.get_url().verifying_key;
        let own_keys = [url_key, self.load_signer()?.key.get_verifying_key()];
        let gateway = self
            .load_gateway_configs()?
            .into_iter()
            .find(|(_, config)| {
                (config.verifying_key).is_some_and(|key| {
                    !own_keys.contains(&key) && config.relay_key.verify(&key).is_some()
                }) && config.relay_key.verify(&url_key).is_some()
            });
        Ok(gateway.map(|(id, _)| format!("{id}/config.toml")))
    }

    fn list_tls_files(&self) -> Vec<PathBuf> {
        let directories = (self.select_stored(self.list_process_ids())).map(|id| match id {
            ProcessId::Node(_) => self.get_credentials_directory(id),
            _ => self.get_process_directory(id),
        });
        let directories = directories.chain([self.get_operator_directory()]);
        (directories.map(|directory| directory.join(TLS_FILE_NAME))).collect()
    }
}

/// Returns `anchors` as gateways report them.
pub(super) fn format_anchors(anchors: &[TrustAnchor]) -> Vec<String> {
    anchors.iter().map(ToString::to_string).collect()
}
