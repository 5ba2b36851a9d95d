//! `cluster.json`: what other programs need to use a local cluster and to restart its processes.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use sorrel_net::RelayUrl;
use sorrel_net::config::write_file_atomically;
use sorrel_net::relay_url::HostPort;

use crate::json::{add_version, load_versioned};

const FILE_NAME: &str = "cluster.json";
const VERSION: u32 = 1;

/// The contents of `cluster.json`. Paths are absolute.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// The value for `--relay`.
    pub url: RelayUrl,
    /// The same with the gateways' listeners for browsers, if they have any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub web_url: Option<RelayUrl>,
    /// The relay nodes, in ID order.
    pub nodes: Vec<ProcessEntry>,
    /// The gateways.
    pub gateways: Vec<ProcessEntry>,
    /// The notifier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notifier: Option<ProcessEntry>,
}

/// One process.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ProcessEntry {
    /// Of the last start.
    pub pid: u32,
    /// A node's store. It holds no configuration or credentials.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    /// The process appends to it.
    pub log_file: PathBuf,
    /// Prometheus metrics.
    pub metrics_url: String,
    /// Starts the process again.
    pub command: Vec<String>,
}

impl Manifest {
    /// Reads the manifest of the cluster in `directory`.
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        load_versioned(&path, VERSION).with_context(|| format!("cannot read {path:?}"))
    }

    pub(super) fn save(&self, directory: &Path) -> Result<()> {
        let text = serde_json::to_string_pretty(&add_version(self, VERSION))? + "\n";
        Ok(write_file_atomically(&directory.join(FILE_NAME), text)?)
    }

    /// Replaces the URL if `directory` has a manifest.
    pub(super) fn update_url(directory: &Path, url: &RelayUrl) -> Result<()> {
        if !directory.join(FILE_NAME).exists() {
            return Ok(());
        }
        let mut manifest = Self::load(directory)?;
        manifest.url = url.clone();
        manifest.web_url = (manifest.web_url).and_then(|old| replace_gateways(url, old.gateways));
        manifest.save(directory)
    }

    pub(super) fn remove(directory: &Path) -> Result<()> {
        let path = directory.join(FILE_NAME);
        super::files::ignore_not_found(std::fs::remove_file(&path))
            .with_context(|| format!("cannot delete {path:?}"))
    }
}

/// Returns `url` with the addresses `gateways`, unless there are none.
pub(super) fn replace_gateways(url: &RelayUrl, gateways: Vec<HostPort>) -> Option<RelayUrl> {
    let mut url = url.clone();
    url.gateways = gateways;
    (!url.gateways.is_empty()).then_some(url)
}
