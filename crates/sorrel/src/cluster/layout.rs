//! The directory that describes a cluster. Each process has a subdirectory with only what it may
//! know, which works on any machine that it is copied to.
//!
//! ```text
//! cluster.toml   the URL and the processes; written last, so it marks a complete cluster
//! operator/      ca.pem, tls.pem, signing-key.toml, root-key.toml unless it is offline, and in a
//!                large cluster founders.toml
//! node-N/        config.toml, credentials/, a hard link to that list, and once it has run here,
//!                data/ and process.log
//! gateway-N/     config.toml, tls.pem, and once it has run here, process.log
//! notifier/      config.toml, tls.pem, secrets.toml, and once it has run here, revocations and process.log
//! ```

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sorrel_control::{Operator, get_position_file};
use sorrel_gateway::GatewayConfig;
use sorrel_net::config::{load_toml, save_toml, write_file_atomically};
use sorrel_net::link::LinkConnector;
use sorrel_net::relay_url::HostPort;
use sorrel_net::{Credentials, RelayUrl};
use sorrel_relay::MemberConfig;
use sorrel_relay::NodeConfig;
use sorrel_wire::frame::NodeId;
use toml_edit::{DocumentMut, Item};

use super::files::ignore_not_found;
use super::files::lock_directory;
use super::summary::{GatewayEntry, Summary};
use super::{Manifest, ProcessId};

pub(super) const SUMMARY_FILE_NAME: &str = "cluster.toml";
pub(super) const TLS_FILE_NAME: &str = "tls.pem";
const DATA_DIRECTORY_NAME: &str = "data";
pub(super) const CREDENTIALS_DIRECTORY_NAME: &str = "credentials";

pub(super) struct Layout {
    directory: PathBuf,
    pub summary: Summary,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Addresses {
    pub listen: SocketAddr,
    pub metrics: SocketAddr,
}

impl Layout {
    /// It is not saved yet.
    pub fn new(directory: &Path, summary: Summary) -> Self {
        let directory = directory.to_owned();
        Self { directory, summary }
    }

    /// Returns the cluster in `directory`, if there is one.
    pub fn open(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(SUMMARY_FILE_NAME);
        if !path.exists() {
            return Ok(None);
        }
        let summary: Summary = load_toml(&path)?;
        ensure!(!summary.nodes.is_empty(), "{path:?} lists no nodes");
        let mut layout = Self::new(directory, summary);
        layout.complete_summary()?;
        Ok(Some(layout))
    }

    pub fn load(directory: &Path) -> Result<Self> {
        Self::open(directory)?.with_context(|| {
            format!("{directory:?} holds no cluster; `sorrel cluster up` or `create` creates one")
        })
    }

    /// Loads the cluster for a command that changes its files, and returns that command's lock.
    pub async fn load_exclusively(directory: &Path) -> Result<(Self, File)> {
        let lock = lock_directory(&Self::load(directory)?.get_operator_directory()).await?;
        let lock = lock.with_context(|| format!("another command is changing {directory:?}"))?;
        Ok((Self::load(directory)?, lock))
    }

    pub fn save_summary(&self) -> Result<()> {
        save_toml(&self.directory.join(SUMMARY_FILE_NAME), &self.summary)?;
        Manifest::update_url(&self.directory, self.get_url())
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_url(&self) -> &RelayUrl {
        &self.summary.url
    }

    pub fn get_node_count(&self) -> usize {
        self.summary.nodes.len()
    }

    pub fn get_gateway_count(&self) -> usize {
        self.summary.gateways.len()
    }

    pub fn list_node_ids(&self) -> Vec<ProcessId> {
        let nodes = self.summary.nodes.iter();
        nodes.map(|node| node.node_id.into()).collect()
    }

    pub fn list_gateway_ids(&self) -> Vec<ProcessId> {
        let gateways = self.summary.gateways.iter();
        gateways.map(GatewayEntry::get_process_id).collect()
    }

    pub fn list_process_ids(&self) -> Vec<ProcessId> {
        let notifier_ids = self
            .summary
            .notifier_address
            .iter()
            .map(|_| ProcessId::Notifier);
        [
            self.list_node_ids(),
            self.list_gateway_ids(),
            notifier_ids.collect(),
        ]
        .concat()
    }

    /// Returns each process with the address that others dial.
    pub fn list_addresses(&self) -> Result<Vec<(ProcessId, HostPort)>> {
        let mut addresses = Vec::new();
        for node in &self.summary.nodes {
            let (id, address) = (ProcessId::from(node.node_id), node.address.parse());
            addresses.push((
                id,
                address.with_context(|| format!("invalid address of {id}"))?,
            ));
        }
        for gateway in &self.summary.gateways {
            addresses.push((gateway.get_process_id(), gateway.address.clone()));
        }
        let notifier_address = self.summary.notifier_address.clone();
        addresses.extend(notifier_address.map(|address| (ProcessId::Notifier, address)));
        Ok(addresses)
    }

    pub fn get_operator_directory(&self) -> PathBuf {
        self.directory.join("operator")
    }

    pub fn get_process_directory(&self, id: ProcessId) -> PathBuf {
        self.directory.join(id.to_string())
    }

    pub fn get_config_file(&self, id: ProcessId) -> PathBuf {
        self.get_process_directory(id).join("config.toml")
    }

    pub fn get_log_file(&self, id: ProcessId) -> PathBuf {
        self.get_process_directory(id).join("process.log")
    }

    pub fn get_default_data_directory(&self, id: ProcessId) -> PathBuf {
        self.get_process_directory(id).join(DATA_DIRECTORY_NAME)
    }

    pub fn get_credentials_directory(&self, id: ProcessId) -> PathBuf {
        self.get_process_directory(id)
            .join(CREDENTIALS_DIRECTORY_NAME)
    }

    /// Returns the data directory in a node's configuration.
    pub fn load_data_directory(&self, id: ProcessId) -> Result<PathBuf> {
        #[derive(Deserialize)]
        struct Config {
            data_directory: PathBuf,
        }
        let config: Config = load_toml(&self.get_config_file(id))?;
        Ok(self.get_process_directory(id).join(config.data_directory))
    }

    /// Deletes the position files that were copied back from the nodes' machines. A node that got its old one
    /// with a later deployment would take it for proof that its disk has lost data.
    pub fn remove_position_files(&self) -> Result<()> {
        for id in self.select_stored(self.list_node_ids()) {
            // Otherwise the node runs from this directory.
            if !self.load_data_directory(id)?.exists() {
                let config: NodeConfig = load_toml(&self.get_config_file(id))?;
                let path = get_position_file(&config);
                if path.is_relative() {
                    ignore_not_found(std::fs::remove_file(
                        self.get_process_directory(id).join(path),
                    ))?;
                }
            }
        }
        Ok(())
    }

    pub fn load_addresses(&self, id: ProcessId) -> Result<Addresses> {
        /// The keys that every configuration has.
        #[derive(Deserialize)]
        struct Config {
            listen_address: SocketAddr,
            metrics_address: SocketAddr,
        }
        let config: Config = load_toml(&self.get_config_file(id))?;
        Ok(Addresses {
            listen: config.listen_address,
            metrics: config.metrics_address,
        })
    }

    /// Returns the first gateway's configuration, from which a new one takes its settings.
    pub fn load_gateway_config(&self) -> Result<GatewayConfig> {
        Ok(load_toml(
            &self.get_config_file(self.list_gateway_ids()[0]),
        )?)
    }

    /// Sets `key` in the configuration of each of `ids`. Other keys and comments stay as written.
    pub fn set_config_key(
        &self,
        ids: &[ProcessId],
        key: &str,
        value: impl Serialize,
    ) -> Result<()> {
        let value = toml::Value::try_from(value).with_context(|| format!("invalid {key}"))?;
        let settings = toml::Table::from_iter([(key.to_owned(), value)]);
        (ids.iter()).try_for_each(|id| self.set_config_keys(*id, &settings))
    }

    /// The same for several keys of one process, in one write.
    pub fn set_config_keys(&self, id: ProcessId, settings: &toml::Table) -> Result<()> {
        let path = self.get_config_file(id);
        let config: toml::Table = load_toml(&path)?;
        let changes = settings
            .iter()
            .filter(|(key, value)| config.get(*key) != Some(value));
        let old_text = std::fs::read_to_string(&path)?;
        let mut text = old_text.clone();
        for (key, value) in changes {
            text = replace_key(&text, key, value)?;
        }
        if text != old_text {
            write_file_atomically(&path, text)?;
        }
        Ok(())
    }

    pub fn load_operator_credentials(&self) -> Result<Credentials> {
        Ok(Credentials::load(
            &self.get_operator_directory().join(TLS_FILE_NAME),
        )?)
    }

    pub fn build_operator(&self) -> Result<Operator> {
        self.build_operator_with(&self.load_operator_credentials()?)
    }

    pub fn build_operator_with(&self, credentials: &Credentials) -> Result<Operator> {
        let connector = LinkConnector::new(credentials)?;
        let mut seeds = self.summary.nodes.clone();
        seeds.extend(self.list_unlisted_members()?);
        Ok(Operator::new(connector, seeds))
    }

    /// Returns the nodes that were added after `cluster.toml` was backed up, and have been copied back.
    fn list_unlisted_members(&self) -> Result<Vec<MemberConfig>> {
        #[derive(Deserialize)]
        struct Config {
            member: MemberConfig,
        }
        let mut members = Vec::new();
        for entry in self.get_directory().read_dir()? {
            let entry = entry?;
            let name = entry.file_name();
            let number = name.to_str().and_then(|name| name.strip_prefix("node-"));
            if let Some(node_id) = number.and_then(|number| number.parse().ok()).map(NodeId)
                && node_id >= self.summary.get_next_node_id()
                && let Ok(Config { member }) = load_toml(&self.get_config_file(node_id.into()))
            {
                members.push(member);
            }
        }
        Ok(members)
    }

    /// Omits a lost node that a restored backup lacks.
    pub fn list_stored_node_ids(&self) -> Result<Vec<ProcessId>> {
        let ids = Vec::from_iter(self.select_stored(self.list_node_ids()));
        ensure!(!ids.is_empty(), "the directory has no node-N");
        Ok(ids)
    }
}

/// Returns the TOML document `text` with its top-level `key` set to `value`.
fn replace_key(text: &str, key: &str, value: &toml::Value) -> Result<String> {
    let entry = toml::Table::from_iter([(key.to_owned(), value.clone())]);
    let entry: DocumentMut = entry.to_string().parse()?;
    let mut document: DocumentMut = text.parse()?;
    let mut item = entry[key].clone();
    if let (Some(old), Some(new)) = (
        document.get(key).and_then(Item::as_value),
        item.as_value_mut(),
    ) {
        *new.decor_mut() = old.decor().clone();
    }
    // Positions in `entry` would interleave the new tables with those of `document`.
    if let Some(table) = item.as_table_mut() {
        table.set_position(None);
    }
    for table in (item.as_array_of_tables_mut().into_iter()).flat_map(|tables| tables.iter_mut()) {
        table.set_position(None);
    }
    // What surrounded the key of a value would end up inside the table header's brackets.
    if !item.is_value()
        && let Some(mut old_key) = document.key_mut(key)
    {
        old_key.fmt();
    }
    document[key] = item;
    Ok(document.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaces_keys_and_keeps_comments() {
        let mut text = "\u{feff}# above\r\ntokens = ['a'] # beside\r\n[[nodes]]\r\nid = 0\r\n\
                        [limits]\r\nsize = '64 MB' # in a table\r\n"
            .to_owned();
        let mut expected = toml::toml! {
            tokens = ["b", "c"]
            added = 1
            nodes = [{ id = 1 }, { id = 2 }, { id = 3 }]
        };
        for (key, value) in &expected {
            text = replace_key(&text, key, value).unwrap();
        }

        expected.insert("limits".into(), toml::toml!(size = "64 MB").into());
        assert_eq!(text.parse::<toml::Table>().unwrap(), expected);
        for comment in ["# above", "# beside", "# in a table"] {
            assert!(text.contains(comment), "{text}");
        }
    }

    #[test]
    fn keeps_the_tables_of_a_replaced_array_together() {
        let text = "# seeds\nnodes = []\n[limits]\nsize = 1\n[timeouts]\nidle = 2\n";
        let nodes = toml::toml!(nodes = [{ id = 1 }, { id = 2 }, { id = 3 }]);

        let text = replace_key(text, "nodes", &nodes["nodes"]).unwrap();

        let headers = Vec::from_iter(text.lines().filter(|line| line.starts_with('[')));
        let expected = [
            "[[nodes]]",
            "[[nodes]]",
            "[[nodes]]",
            "[limits]",
            "[timeouts]",
        ];
        assert_eq!(headers, expected, "{text}");
    }
}
