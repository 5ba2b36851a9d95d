//! The files of a local cluster. Each process has a directory with only what it may know.
//!
//! ```text
//! cluster.toml   the URL and the process counts; written last, so it marks a complete cluster
//! operator/      ca.pem, tls.pem, signing-key.toml
//! node-N/        config.toml, credentials/, data/, process.log
//! gateway-N/     config.toml, tls.pem, process.log
//! ```

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sorrel_gateway::{GatewayConfig, NodeAddress};
use sorrel_net::config::{create_private_directory, load_toml, save_toml, write_file_atomically};
use sorrel_net::link::LinkConnector;
use sorrel_net::secrets::{NodeCredentials, NodeSecrets, RelayKeySeed, Secret};
use sorrel_net::{AccessToken, CertificateAuthority, Credentials, RelayUrl, Role};
use sorrel_relay::{ClusterConfig, ClusterStatus, MemberConfig, NodeConfig};
use sorrel_wire::frame::NodeId;
use sorrel_wire::relay_key::SignedRelayKey;
use sorrel_wire::signature::SigningKey;

use super::ports::PortReservations;
use super::{ClusterOptions, ProcessId};

const SUMMARY_FILE_NAME: &str = "cluster.toml";
const OPERATOR_DIRECTORY_NAME: &str = "operator";
const TLS_FILE_NAME: &str = "tls.pem";
const FORMAT_VERSION: u32 = 1;
const MAX_PROCESS_COUNT: usize = 2_000;

pub(super) struct Layout {
    directory: PathBuf,
    summary: Summary,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Addresses {
    pub listen: SocketAddr,
    pub metrics: SocketAddr,
}

#[derive(Serialize, Deserialize)]
struct Summary {
    format_version: u32,
    url: RelayUrl,
    node_count: usize,
    replica_count: usize,
}

/// Signs the relay key after a rotation. No server process has it.
#[derive(Serialize)]
struct SigningKeyFile {
    seed: Secret,
}

impl Layout {
    /// Returns the cluster in `directory`, if there is one.
    pub fn open(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(SUMMARY_FILE_NAME);
        if !path.exists() {
            return Ok(None);
        }
        let summary: Summary = load_toml(&path)?;
        let version = summary.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "{path:?} has format_version={version}, expected {FORMAT_VERSION}"
        );
        let directory = directory.to_owned();
        Ok(Some(Self { directory, summary }))
    }

    pub fn create_or_reopen(
        directory: &Path,
        options: &ClusterOptions,
        ports: &mut PortReservations,
    ) -> Result<Self> {
        let layout = match Self::open(directory)? {
            Some(layout) => layout,
            None => Self::create(directory, options, ports)?,
        };
        let replica_count = layout.summary.replica_count;
        for (name, existing, requested) in [
            ("nodes", layout.get_node_count(), options.node_count),
            (
                "gateways",
                layout.get_gateway_count(),
                options.gateway_count,
            ),
            (
                "replicas",
                replica_count,
                options.replica_count.unwrap_or(replica_count),
            ),
        ] {
            ensure!(
                existing == requested,
                "the cluster in {directory:?} has {name}={existing}, not {name}={requested}"
            );
        }
        for id in layout.list_process_ids() {
            layout.update_config(id, options)?;
        }
        Ok(layout)
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_url(&self) -> &RelayUrl {
        &self.summary.url
    }

    pub fn get_node_count(&self) -> usize {
        self.summary.node_count
    }

    pub fn get_gateway_count(&self) -> usize {
        self.summary.url.gateways.len()
    }

    pub fn list_process_ids(&self) -> impl Iterator<Item = ProcessId> + use<> {
        let node_ids = (0..self.get_node_count()).map(ProcessId::Node);
        node_ids.chain((0..self.get_gateway_count()).map(ProcessId::Gateway))
    }

    pub fn get_config_file(&self, id: ProcessId) -> PathBuf {
        self.get_process_directory(id).join("config.toml")
    }

    pub fn get_log_file(&self, id: ProcessId) -> PathBuf {
        self.get_process_directory(id).join("process.log")
    }

    pub fn get_data_directory(&self, id: ProcessId) -> PathBuf {
        self.get_process_directory(id).join("data")
    }

    pub fn load_addresses(&self, id: ProcessId) -> Result<Addresses> {
        /// The keys that both kinds of configuration have.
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

    pub async fn query_status(&self) -> Result<ClusterStatus> {
        let operator_directory = self.directory.join(OPERATOR_DIRECTORY_NAME);
        let credentials = Credentials::load(&operator_directory.join(TLS_FILE_NAME))?;
        let config: NodeConfig = load_toml(&self.get_config_file(ProcessId::Node(0)))?;
        let connector = LinkConnector::new(&credentials)?;
        Ok(sorrel_relay::query_cluster_status(&connector, &config.cluster.nodes).await)
    }

    fn create(
        directory: &Path,
        options: &ClusterOptions,
        ports: &mut PortReservations,
    ) -> Result<Self> {
        let node_addresses = reserve_addresses("nodes", options.node_count, ports)?;
        let gateway_addresses = reserve_addresses("gateways", options.gateway_count, ports)?;
        let cluster = build_cluster_config(&node_addresses, options.replica_count)?;
        let authority = CertificateAuthority::generate()?;
        let operator_credentials = authority.issue_credentials(Role::Operator)?;
        let signing_seed = Secret::generate();
        let signing_key = SigningKey::from_seed(&signing_seed.0);
        let gateways = gateway_addresses
            .iter()
            .map(|addresses| addresses.listen.into());
        let layout = Self {
            directory: directory.to_owned(),
            summary: Summary {
                format_version: FORMAT_VERSION,
                url: RelayUrl {
                    gateways: gateways.collect(),
                    trust_anchor: operator_credentials.get_trust_anchor(),
                    verifying_key: signing_key.get_verifying_key(),
                    access_token: AccessToken::generate(),
                },
                node_count: options.node_count,
                replica_count: cluster.replication_factor,
            },
        };
        // New credentials would make existing data unreadable.
        for data_directory in layout
            .list_process_ids()
            .map(|id| layout.get_data_directory(id))
        {
            ensure!(
                !data_directory.exists(),
                "{data_directory:?} exists, but {SUMMARY_FILE_NAME} is missing from {directory:?}"
            );
        }
        layout.write_operator_files(&authority, &operator_credentials, signing_seed)?;
        let relay_key = RelayKeySeed {
            key_epoch: 1,
            seed: Secret::generate(),
        };
        let signed_key = relay_key
            .derive_private_key()
            .get_public_key()
            .sign(&signing_key);
        layout.write_node_files(&authority, &node_addresses, &cluster, relay_key)?;
        layout.write_gateway_files(&authority, &gateway_addresses, &cluster, signed_key)?;
        save_toml(&directory.join(SUMMARY_FILE_NAME), &layout.summary)?;
        Ok(layout)
    }

    fn write_operator_files(
        &self,
        authority: &CertificateAuthority,
        credentials: &Credentials,
        seed: Secret,
    ) -> Result<()> {
        let directory = self.directory.join(OPERATOR_DIRECTORY_NAME);
        create_private_directory(&directory)?;
        write_file_atomically(&directory.join("ca.pem"), authority.to_pem())?;
        write_file_atomically(&directory.join(TLS_FILE_NAME), credentials.to_pem())?;
        Ok(save_toml(
            &directory.join("signing-key.toml"),
            &SigningKeyFile { seed },
        )?)
    }

    fn write_node_files(
        &self,
        authority: &CertificateAuthority,
        node_addresses: &[Addresses],
        cluster: &ClusterConfig,
        relay_key: RelayKeySeed,
    ) -> Result<()> {
        let cluster_secret = Secret::generate();
        for (index, addresses) in node_addresses.iter().enumerate() {
            let (id, node_id) = (ProcessId::Node(index), cluster.nodes[index].node_id);
            let Addresses { listen, metrics } = *addresses;
            let directory = self.get_process_directory(id);
            let config = NodeConfig::new(node_id, listen, metrics, &directory, cluster.clone());
            let credentials = NodeCredentials {
                tls: authority.issue_credentials(Role::Node(node_id))?,
                secrets: NodeSecrets {
                    cluster_secret: cluster_secret.clone(),
                    storage_key: Secret::generate(),
                    relay_keys: vec![relay_key.clone()],
                },
            };
            credentials.save(&config.credentials_directory)?;
            save_toml(&self.get_config_file(id), &config)?;
        }
        Ok(())
    }

    fn write_gateway_files(
        &self,
        authority: &CertificateAuthority,
        gateway_addresses: &[Addresses],
        cluster: &ClusterConfig,
        relay_key: SignedRelayKey,
    ) -> Result<()> {
        for (index, addresses) in gateway_addresses.iter().enumerate() {
            let id = ProcessId::Gateway(index);
            let directory = self.get_process_directory(id);
            create_private_directory(&directory)?;
            let credentials = authority.issue_credentials(Role::Gateway)?;
            write_file_atomically(&directory.join(TLS_FILE_NAME), credentials.to_pem())?;
            let nodes = cluster.nodes.iter().map(|node| NodeAddress {
                id: node.node_id,
                address: node.address.clone(),
            });
            let config = GatewayConfig {
                listen_address: addresses.listen,
                metrics_address: addresses.metrics,
                credentials_file: TLS_FILE_NAME.into(),
                access_tokens: vec![self.get_url().access_token.clone()],
                relay_key,
                worker_threads: None,
                proxy_protocol: false,
                limits: Default::default(),
                timeouts: Default::default(),
                nodes: nodes.collect(),
            };
            save_toml(&self.get_config_file(id), &config)?;
        }
        Ok(())
    }

    /// Applies `options`, and the directory's current path, so that a copied cluster never writes
    /// to the original.
    fn update_config(&self, id: ProcessId, options: &ClusterOptions) -> Result<()> {
        let path = self.get_config_file(id);
        let saved_config: toml::Table = load_toml(&path)?;
        let mut config = saved_config.clone();
        let thread_count = match id {
            ProcessId::Node(_) => {
                let credentials_directory = self.get_process_directory(id).join("credentials");
                set_key(
                    &mut config,
                    "credentials_directory",
                    Some(credentials_directory),
                )?;
                set_key(
                    &mut config,
                    "data_directory",
                    Some(self.get_data_directory(id)),
                )?;
                // As integers, because the text form of a size is rounded.
                set_key(
                    &mut config,
                    "mailbox_quota",
                    options.mailbox_quota.map(|size| size.0),
                )?;
                set_key(
                    &mut config,
                    "capacity",
                    options.node_capacity.map(|size| size.0),
                )?;
                options.node_threads
            }
            ProcessId::Gateway(_) => options.gateway_threads,
        };
        set_key(&mut config, "worker_threads", thread_count)?;
        if config != saved_config {
            save_toml(&path, &config)?;
        }
        Ok(())
    }

    fn get_process_directory(&self, id: ProcessId) -> PathBuf {
        self.directory.join(id.to_string())
    }
}

/// `None` keeps the key as it is.
fn set_key(config: &mut toml::Table, key: &str, value: Option<impl Serialize>) -> Result<()> {
    if let Some(value) = value {
        let value = toml::Value::try_from(value).with_context(|| format!("invalid {key}"))?;
        config.insert(key.to_owned(), value);
    }
    Ok(())
}

fn reserve_addresses(
    name: &str,
    process_count: usize,
    ports: &mut PortReservations,
) -> Result<Vec<Addresses>> {
    ensure!(
        (1..=MAX_PROCESS_COUNT).contains(&process_count),
        "{name}={process_count} is outside 1..={MAX_PROCESS_COUNT}"
    );
    let reserve = |_| {
        Ok(Addresses {
            listen: ports.reserve_new()?,
            metrics: ports.reserve_new()?,
        })
    };
    (0..process_count).map(reserve).collect()
}

fn build_cluster_config(
    node_addresses: &[Addresses],
    replica_count: Option<usize>,
) -> Result<ClusterConfig> {
    let members = (0..)
        .zip(node_addresses)
        .map(|(index, addresses)| MemberConfig {
            node_id: NodeId(index),
            address: addresses.listen.to_string(),
            zone: String::new(),
        });
    let mut cluster = ClusterConfig::new(members.collect());
    let replica_count = replica_count.unwrap_or(cluster.replication_factor);
    let node_count = node_addresses.len();
    ensure!(
        [1, 3, 5].contains(&replica_count) && replica_count <= node_count,
        "replicas={replica_count} must be 1, 3 or 5, and at most nodes={node_count}"
    );
    cluster.replication_factor = replica_count;
    Ok(cluster)
}
