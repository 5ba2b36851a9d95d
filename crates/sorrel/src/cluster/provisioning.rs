//! Generates the credentials and configuration files of a cluster, and of processes added to it.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use serde::Deserialize;
use sorrel_gateway::{Aperture, GatewayConfig, NodeAddress};
use sorrel_net::config::{create_private_directory, load_toml, save_toml, write_file_atomically};
use sorrel_net::relay_url::HostPort;
use sorrel_net::secrets::{NodeCredentials, NodeSecrets, RelayKeySeed, Secret};
use sorrel_net::{AccessToken, CertificateAuthority, RelayUrl, Role};
use sorrel_relay::map::{ClusterMap, Topology};
use sorrel_relay::{ClusterConfig, FounderList, MemberConfig, NodeConfig};
use sorrel_wire::CELL_BYTES;
use sorrel_wire::frame::NodeId;
use sorrel_wire::relay_key::SignedRelayKey;

use super::ProcessId;
use super::endpoint::{Endpoint, check_ports};
use super::layout::{Addresses, Layout, SUMMARY_FILE_NAME, TLS_FILE_NAME};
use super::operator_keys::KeyFile;
use super::summary::{Summary, build_gateway_entries};

const FOUNDERS_FILE_NAME: &str = "founders.toml";

/// Exists while a cluster is being created, so its other files may be replaced.
const INCOMPLETE_FILE_NAME: &str = "incomplete";

/// With more founders than this, the nodes' directories share one list through hard links. A copy in
/// each would make the cluster's directory grow with the square of its size.
const MAX_INLINE_FOUNDER_COUNT: usize = 48;

/// Each process takes several fsyncs, so writing this many shows a progress bar.
const MIN_PROGRESS_COUNT: usize = 50;

/// Concurrent fsyncs share a commit of the file system's journal.
const WRITER_THREAD_COUNT: usize = 32;

/// What cannot be derived from the addresses.
#[derive(Default)]
pub(super) struct Shape {
    pub replica_count: Option<usize>,
    pub shard_count: Option<u32>,
    pub pod_size: Option<usize>,
    /// What devices dial. If it is empty, they dial the gateways.
    pub public_addresses: Vec<HostPort>,
    pub has_proxy_protocol: bool,
}

impl Layout {
    /// Writes a new cluster. `settings` are further keys of every node's configuration.
    pub fn create(
        directory: &Path,
        nodes: &[Endpoint],
        gateways: &[Endpoint],
        shape: &Shape,
        settings: toml::Table,
    ) -> Result<Self> {
        check_ports(&[], nodes.iter().chain(gateways))?;
        let mut cluster = build_cluster_config(nodes, shape)?;
        let authority = CertificateAuthority::generate()?;
        let operator_credentials = authority.issue_credentials(Role::Operator)?;
        let (signing_file, root_file) = (KeyFile::generate(None), KeyFile::generate(None));
        let mut url = RelayUrl {
            gateways: shape.public_addresses.clone(),
            trust_anchor: operator_credentials.get_trust_anchor(),
            verifying_key: signing_file.derive_key().get_verifying_key(),
            access_token: AccessToken::generate(),
            root_chain: Default::default(),
        };
        // A device whose URL lacks the chain takes the verifying key for the root.
        url.sign_keys(Some(&signing_file.derive_key()), &root_file.derive_key());
        let mut layout = Self::new(directory, Summary::new(url, cluster.replication_factor));
        // New credentials would make existing data unreadable.
        for member in &cluster.nodes {
            let data_directory = layout.get_default_data_directory(member.node_id.into());
            ensure!(
                !data_directory.exists(),
                "{data_directory:?} exists, but {SUMMARY_FILE_NAME} is missing from {directory:?}"
            );
        }
        let founders = (cluster.nodes.len() > MAX_INLINE_FOUNDER_COUNT).then(|| {
            cluster.nodes_file = Some(FOUNDERS_FILE_NAME.into());
            let nodes = std::mem::take(&mut cluster.nodes);
            FounderList { nodes }
        });
        let Addresses { listen, metrics } = nodes[0].bind;
        let node_config = NodeConfig::new(NodeId(0), listen, metrics, Path::new(""), cluster);
        let mut node_config = toml::Table::try_from(node_config)?;
        node_config.extend(settings);

        let operator_directory = layout.get_operator_directory();
        let incomplete_file = directory.join(INCOMPLETE_FILE_NAME);
        if !incomplete_file.exists() {
            ensure!(
                !operator_directory.exists(),
                "{operator_directory:?} exists, but {SUMMARY_FILE_NAME} is missing; restore it from a backup"
            );
            layout.check_new_directories(nodes.len(), gateways.len())?;
        }
        create_private_directory(directory)?;
        write_file_atomically(&incomplete_file, "")?;
        create_private_directory(&operator_directory)?;
        layout.save_authority(&authority)?;
        write_file_atomically(
            &operator_directory.join(TLS_FILE_NAME),
            operator_credentials.to_pem(),
        )?;
        signing_file.save(&layout.get_signing_key_file())?;
        root_file.save(&layout.get_root_key_file())?;
        if let Some(founders) = founders {
            save_toml(&operator_directory.join(FOUNDERS_FILE_NAME), &founders)?;
        }
        let secrets = NodeSecrets {
            cluster_secret: Secret::generate(),
            storage_key: Secret::generate(),
            relay_keys: vec![generate_relay_key(1)],
        };
        layout.write_nodes(nodes, node_config, &secrets, false)?;
        let gateway_config = GatewayConfig {
            gateway_id: None,
            listen_address: listen,
            metrics_address: metrics,
            credentials_file: TLS_FILE_NAME.into(),
            access_tokens: vec![layout.get_url().access_token.clone()],
            relay_key: layout.sign_relay_key(&secrets.relay_keys[0])?,
            verifying_key: Some(layout.get_url().verifying_key),
            notifier_address: None,
            worker_threads: None,
            proxy_protocol: shape.has_proxy_protocol,
            aperture: Default::default(),
            credits_file: None,
            credit_policy: None,
            fallback_nodes: Vec::new(),
            revoked_token_digests: Default::default(),
            web: None,
            web_acceptor: Default::default(),
            exempt_networks: sorrel_gateway::list_loopback_networks(),
            limits: Default::default(),
            timeouts: Default::default(),
            nodes: Vec::new(),
        };
        layout.write_gateways(gateways, toml::Table::try_from(gateway_config)?)?;
        layout.mark_as_new()?;
        layout.save_summary()?;
        std::fs::remove_file(incomplete_file)?;
        Ok(layout)
    }

    /// Writes nodes with the settings of the first node and the latest relay keys, and returns them.
    pub fn create_nodes(&mut self, endpoints: &[Endpoint]) -> Result<Vec<MemberConfig>> {
        self.check_new_ports(endpoints)?;
        self.check_new_directories(endpoints.len(), 0)?;
        let config = load_toml(&self.get_config_file(self.list_stored_node_ids()?[0]))?;
        let secrets = self.load_node_secrets()?;
        let members = self.write_nodes(endpoints, config, &secrets, true)?;
        self.save_nodes()?;
        Ok(members)
    }

    /// Writes gateways with the settings of the first gateway, and returns them.
    pub fn create_gateways(&mut self, endpoints: &[Endpoint]) -> Result<Vec<ProcessId>> {
        self.check_new_ports(endpoints)?;
        self.check_new_directories(0, endpoints.len())?;
        let previous_count = self.get_gateway_count();
        let mut config: toml::Table = load_toml(&self.get_config_file(self.list_gateway_ids()[0]))?;
        config.extend(self.build_gateway_secrets(&self.load_shared_secrets()?)?);
        self.write_gateways(endpoints, config)?;
        self.save_summary()?;
        Ok(self.list_gateway_ids().split_off(previous_count))
    }

    /// Saves the node list, also as the one that gateways and nodes with empty disks start from.
    pub fn save_nodes(&self) -> Result<()> {
        self.save_summary()?;
        self.save_added_nodes()?;
        self.save_record()?;
        self.update_gateway_configs()
    }

    fn save_added_nodes(&self) -> Result<()> {
        #[derive(Deserialize)]
        struct Config {
            cluster: ClusterConfig,
        }
        let ids = self.list_stored_node_ids()?;
        let config_file = self.get_config_file(ids[0]);
        let Config { mut cluster } = load_toml(&config_file)?;
        cluster.load_founders(&config_file)?;
        let mut nodes = self.summary.nodes.clone();
        nodes.retain(|node| (cluster.nodes.iter()).all(|founder| founder.node_id != node.node_id));
        write_in_parallel(&ids, |id| {
            let directory = self.get_credentials_directory(*id);
            let removed_ids = &self.summary.removed_node_ids;
            match sorrel_control::save_added_nodes(&directory, &nodes, removed_ids) {
                // Like a node on another machine, it updates its list from the map when it can write.
                Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {
                    crate::output::print_note(format_args!(
                        "warning: {error}; run `sorrel cluster refresh` once {id} has stopped or its disk works"
                    ));
                    Ok(())
                }
                result => Ok(result?),
            }
        })
    }

    pub fn sign_relay_key(&self, key: &RelayKeySeed) -> Result<SignedRelayKey> {
        let public_key = key.derive_private_key().get_public_key();
        Ok(self.load_signer()?.sign_relay_key(public_key))
    }

    fn write_nodes(
        &mut self,
        endpoints: &[Endpoint],
        config: toml::Table,
        secrets: &NodeSecrets,
        is_added: bool,
    ) -> Result<Vec<MemberConfig>> {
        let authority = self.load_authority()?;
        let members = build_members(self.summary.get_next_node_id().0, endpoints);
        let founders_file = self.get_operator_directory().join(FOUNDERS_FILE_NAME);
        let nodes: Vec<_> = members.iter().zip(endpoints).collect();
        write_in_parallel(&nodes, |(member, endpoint)| {
            let id = member.node_id.into();
            let credentials = NodeCredentials {
                tls: authority.issue_credentials(Role::Node(member.node_id))?,
                secrets: NodeSecrets {
                    storage_key: Secret::generate(),
                    ..secrets.clone()
                },
            };
            credentials.save(&self.get_credentials_directory(id))?;
            if founders_file.exists() {
                link_file(
                    &founders_file,
                    &self.get_process_directory(id).join(FOUNDERS_FILE_NAME),
                )?;
            }
            let mut config = config.clone();
            config.insert("node_id".to_owned(), member.node_id.0.into());
            if is_added {
                config.insert("member".to_owned(), toml::Value::try_from(member)?);
            }
            self.write_config(id, config, endpoint.bind)
        })?;
        self.summary.nodes.extend(members.iter().cloned());
        Ok(members)
    }

    /// Also updates the existing gateways, whose apertures count the new ones.
    fn write_gateways(&mut self, endpoints: &[Endpoint], config: toml::Table) -> Result<()> {
        let authority = self.load_authority()?;
        let addresses = endpoints.iter().map(|endpoint| endpoint.address.clone());
        let entries = build_gateway_entries(self.summary.get_next_gateway_id(), addresses);
        let gateways = Vec::from_iter(entries.iter().zip(endpoints));
        write_in_parallel(&gateways, |(entry, endpoint)| {
            let id = entry.get_process_id();
            let directory = self.get_process_directory(id);
            create_private_directory(&directory)?;
            let credentials = authority.issue_credentials(Role::Gateway)?;
            write_file_atomically(&directory.join(TLS_FILE_NAME), credentials.to_pem())?;
            let mut config = config.clone();
            // Gateways on one machine cannot share that port.
            if endpoint.bind.listen.ip().is_loopback() {
                config.remove("web");
            }
            self.write_config(id, config, endpoint.bind)
        })?;
        (self.summary).set_gateways([&self.summary.gateways[..], &entries].concat());
        self.update_gateway_configs()
    }

    /// Sets the keys that depend on the lists of nodes and gateways.
    pub fn update_gateway_configs(&self) -> Result<()> {
        let gateway_count = self.get_gateway_count();
        let seed_lists = self.list_seed_lists(gateway_count)?;
        let gateways = Vec::from_iter(self.summary.gateways.iter().enumerate());
        write_in_parallel(&gateways, |&(index, gateway)| {
            let config: GatewayConfig = load_toml(&self.get_config_file(gateway.get_process_id()))?;
            let aperture = Aperture {
                gateway_index: index.try_into()?,
                gateway_count: u32::try_from(gateway_count)?.try_into()?,
                ..config.aperture
            };
            let settings = toml::Table::from_iter([
                ("gateway_id".to_owned(), gateway.gateway_id.into()),
                ("aperture".to_owned(), toml::Value::try_from(aperture)?),
                (
                    "nodes".to_owned(),
                    toml::Value::try_from(&seed_lists[index])?,
                ),
            ]);
            self.set_config_keys(gateway.get_process_id(), &settings)
        })
    }

    /// An existing directory may be the only copy of a running process's keys.
    fn check_new_directories(&self, node_count: usize, gateway_count: usize) -> Result<()> {
        let node_ids = (self.summary.get_next_node_id().0 as usize..).map(ProcessId::Node);
        let gateway_ids = (self.summary.get_next_gateway_id() as usize..).map(ProcessId::Gateway);
        for id in node_ids
            .take(node_count)
            .chain(gateway_ids.take(gateway_count))
        {
            let directory = self.get_process_directory(id);
            ensure!(
                directory.symlink_metadata().is_err(),
                "{directory:?} exists, but {SUMMARY_FILE_NAME} does not list it; delete it if an \
                 interrupted command left it, and otherwise restore {SUMMARY_FILE_NAME} and run \
                 `sorrel cluster refresh`"
            );
        }
        Ok(())
    }

    fn write_config(&self, id: ProcessId, mut config: toml::Table, bind: Addresses) -> Result<()> {
        for (key, address) in [
            ("listen_address", bind.listen),
            ("metrics_address", bind.metrics),
        ] {
            config.insert(key.to_owned(), address.to_string().into());
        }
        Ok(save_toml(&self.get_config_file(id), &config)?)
    }

    /// Returns the nodes that each gateway starts from: its pod, if the current nodes had founded
    /// the cluster. Where the map has other pods, the gateway learns its own from any of these.
    fn list_seed_lists(&self, gateway_count: usize) -> Result<Vec<Vec<NodeAddress>>> {
        /// The part of a node's configuration that an operator has no reason to edit.
        #[derive(Deserialize)]
        struct Config {
            cluster: ClusterConfig,
        }
        let Config { mut cluster } =
            load_toml(&self.get_config_file(self.list_stored_node_ids()?[0]))?;
        cluster.nodes.clone_from(&self.summary.nodes);
        // Fewer nodes than replicas have no map.
        let map = ClusterMap::from_config(&cluster).ok();
        let topology =
            (map.as_ref().map(Topology::new)).filter(|topology| topology.get_pod_count() > 1);
        let list_seeds = |gateway_index: usize| {
            let pod = (topology.as_ref())
                .map(|topology| topology.list_gateway_nodes(gateway_index as u32));
            let nodes = cluster.nodes.iter();
            let nodes =
                nodes.filter(|node| pod.is_none_or(|pod| pod.binary_search(&node.node_id).is_ok()));
            let addresses = nodes.map(|node| NodeAddress {
                id: node.node_id,
                address: node.address.clone(),
            });
            addresses.collect()
        };
        Ok((0..gateway_count).map(list_seeds).collect())
    }

    pub fn check_new_ports(&self, endpoints: &[Endpoint]) -> Result<()> {
        let mut existing = Vec::new();
        for (id, address) in self.list_addresses()? {
            // A restored backup may lack a lost node.
            if matches!(id, ProcessId::Node(_)) && !self.get_process_directory(id).exists() {
                continue;
            }
            existing.push(Endpoint {
                address,
                zone: String::new(),
                bind: self.load_addresses(id)?,
            });
        }
        check_ports(&existing, endpoints.iter())
    }
}

/// Returns the keys of a node's configuration for the sizes that are given.
pub(super) fn build_size_settings(
    mailbox_quota: Option<ByteSize>,
    capacity: Option<ByteSize>,
) -> Result<toml::Table> {
    let mut settings = toml::Table::new();
    for (key, size) in [("mailbox_quota", mailbox_quota), ("capacity", capacity)] {
        // Sizes are written as integers, because their text form is rounded.
        if let Some(ByteSize(size)) = size {
            ensure!(
                size >= CELL_BYTES as u64,
                "{key}={size} is below cell_bytes={CELL_BYTES}; a number without a unit counts bytes"
            );
            let value = toml::Value::try_from(size).with_context(|| format!("invalid {key}"))?;
            settings.insert(key.to_owned(), value);
        }
    }
    Ok(settings)
}

pub(super) fn generate_relay_key(key_epoch: u32) -> RelayKeySeed {
    let seed = Secret::generate();
    RelayKeySeed { key_epoch, seed }
}

fn write_in_parallel<T: Sync>(items: &[T], write: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    let bar = match items.len() {
        MIN_PROGRESS_COUNT.. => ProgressBar::new(items.len() as u64),
        _ => ProgressBar::hidden(),
    };
    let write_chunk = |chunk: &[T]| {
        chunk
            .iter()
            .try_for_each(|item| write(item).map(|()| bar.inc(1)))
    };
    std::thread::scope(|scope| {
        let chunks = items.chunks(items.len().div_ceil(WRITER_THREAD_COUNT).max(1));
        let threads: Vec<_> = (chunks.map(|chunk| scope.spawn(|| write_chunk(chunk)))).collect();
        (threads.into_iter()).try_for_each(|thread| thread.join().expect("write does not panic"))
    })
}

/// Replaces `target`, which an interrupted command may have left. A file system without hard links
/// gets a copy.
fn link_file(source: &Path, target: &Path) -> Result<()> {
    if std::fs::hard_link(source, target).is_err() {
        write_file_atomically(target, std::fs::read(source)?)?;
    }
    Ok(())
}

fn build_members(first_id: u32, endpoints: &[Endpoint]) -> Vec<MemberConfig> {
    let members = (first_id..)
        .zip(endpoints)
        .map(|(id, endpoint)| MemberConfig {
            node_id: NodeId(id),
            address: endpoint.format_address(),
            zone: endpoint.zone.clone(),
        });
    members.collect()
}

fn build_cluster_config(nodes: &[Endpoint], shape: &Shape) -> Result<ClusterConfig> {
    let mut cluster = ClusterConfig::new(build_members(0, nodes));
    let replica_count = shape.replica_count.unwrap_or(cluster.replication_factor);
    let node_count = nodes.len();
    ensure!(
        [1, 3, 5].contains(&replica_count) && replica_count <= node_count,
        "replicas={replica_count} must be 1, 3 or 5, and at most nodes={node_count}"
    );
    cluster.replication_factor = replica_count;
    if let Some(shard_count) = shape.shard_count {
        cluster.shard_count = shard_count.try_into()?;
    }
    cluster.pod_size = shape.pod_size.unwrap_or(cluster.pod_size);
    ClusterMap::from_config(&cluster)?;
    Ok(cluster)
}
