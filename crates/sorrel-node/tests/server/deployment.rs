//! Credentials and configurations of a loopback cluster. The benchmark uses it too.

use std::net::TcpListener;
use std::time::Duration;

use sorrel_control::{ClusterStatus, Operator};
use sorrel_net::link::{LinkConnector, LinkReader, LinkSender};
use sorrel_net::secrets::{NodeCredentials, NodeSecrets, RelayKeySeed, Secret};
use sorrel_net::{CertificateAuthority, Role};
use sorrel_relay::{ClusterConfig, MemberConfig, NodeConfig};
use sorrel_wire::channel::Channel;
use sorrel_wire::frame::NodeId;
use sorrel_wire::relay_key::RelayPublicKey;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Deployment {
    pub configs: Vec<NodeConfig>,
    authority: CertificateAuthority,
    public_key: RelayPublicKey,
    _directory: TempDir,
}

impl Deployment {
    pub fn create(node_count: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let authority = CertificateAuthority::generate().unwrap();
        let cluster_secret = Secret::generate();
        let relay_key = RelayKeySeed {
            key_epoch: 1,
            seed: Secret::generate(),
        };
        let listeners = (0..2 * node_count).map(|_| TcpListener::bind("127.0.0.1:0").unwrap());
        let listeners: Vec<_> = listeners.collect();
        let get_address = |index: usize| listeners[index].local_addr().unwrap();
        let members = (0..node_count).map(|index| MemberConfig {
            node_id: NodeId(index as u32),
            address: get_address(index).to_string(),
            zone: String::new(),
        });
        let cluster_config = ClusterConfig::new(members.collect());
        let configs = (0..node_count).map(|index| {
            let mut config = NodeConfig::new(
                NodeId(index as u32),
                get_address(index),
                get_address(node_count + index),
                &directory.path().join(index.to_string()),
                cluster_config.clone(),
            );
            config.runtime_directory = Some(directory.path().join("runtime"));
            let credentials = NodeCredentials {
                tls: authority
                    .issue_credentials(Role::Node(config.node_id))
                    .unwrap(),
                secrets: NodeSecrets {
                    cluster_secret: cluster_secret.clone(),
                    storage_key: Secret::generate(),
                    relay_keys: vec![relay_key.clone()],
                },
            };
            credentials.save(&config.credentials_directory).unwrap();
            config
        });
        Self {
            configs: configs.collect(),
            authority,
            public_key: relay_key.derive_private_key().get_public_key(),
            _directory: directory,
        }
    }

    pub async fn form_cluster(&self) {
        let seeds = self.configs[0].cluster.nodes.clone();
        let operator = Operator::new(self.build_connector(Role::Operator), seeds);
        operator.form_cluster(TIMEOUT).await.unwrap();
        self.wait_until_healthy(0).await;
    }

    pub async fn query_status(&self) -> ClusterStatus {
        let connector = self.build_connector(Role::Operator);
        let seeds = self.configs[0].cluster.nodes[..1].to_vec();
        Operator::new(connector, seeds).query_status().await
    }

    pub async fn wait_until_healthy(&self, expected_cells: u64) {
        let mut status = self.query_status().await;
        let wait = async {
            while !(status.healthy && status.stored_cells == expected_cells) {
                sleep(Duration::from_millis(50)).await;
                status = self.query_status().await;
            }
        };
        let result = timeout(TIMEOUT, wait).await;
        assert!(result.is_ok(), "expected_cells={expected_cells}: {status}");
    }

    pub async fn connect_gateway(&self, index: usize) -> (LinkReader, LinkSender) {
        let config = &self.configs[index];
        let connector = self.build_connector(Role::Gateway);
        let link = connector.connect(config.listen_address, config.node_id);
        link.await.unwrap().split(16 << 20)
    }

    pub fn create_channel(&self) -> Channel {
        Channel::initiate(&self.public_key, &mut rand::rng()).unwrap()
    }

    fn build_connector(&self, role: Role) -> LinkConnector {
        LinkConnector::new(&self.authority.issue_credentials(role).unwrap()).unwrap()
    }
}
