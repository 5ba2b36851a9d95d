//! The control plane: orders the changes of the cluster map, and decides which shards move.
//!
//! 3 or 5 of the nodes form the *control group*, a Raft group whose state machine is the map. They
//! hand committed versions to their own replication core, which gossips them. Nothing on the data
//! path waits for this crate. `docs/control-plane.md` has the rules and their reasons.

mod activity;
mod added_nodes;
mod client;
mod config_check;
mod core_port;
mod directory_record;
mod disk_check;
mod duplicate_check;
mod formation;
mod gateway_loads;
mod health;
mod key_check;
mod member;
mod operator;
pub mod planner;
mod proposal_queue;
mod proposals;
mod protocol;
mod raft;
mod rebalancer;
mod record_fetch;
mod registrations;
mod runtime_file;
mod service;
mod state_owner;
mod status;
mod status_text;
mod tuning;
mod voter_start;
mod voters;
mod waits;

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use std::time::Duration;

use sorrel_net::config::{ConfigError, create_private_directory};
use sorrel_net::link::{Link, LinkConnector};
use sorrel_net::secrets::NodeSecrets;
use sorrel_wire::frame::NodeId;
use tokio::time::{Instant, sleep, timeout};

pub use activity::GATEWAY_REPORT_LIFETIME;
pub use added_nodes::{read_change_time, save_added_nodes};
pub use config_check::check_fixed_settings;
pub use core_port::{CoreHandle, CorePort, CoreRequest, connect_core};
pub use directory_record::{AddressSetting, DirectoryRecord};
pub use duplicate_check::check_address_is_unused;
pub use health::OUTDATED_KEY_PROBLEM;
pub use operator::{Operator, OperatorError};
pub use protocol::{ControlRole, Refusal};
pub use raft::StateFileError;
pub use runtime_file::{RuntimeFile, get_position_file, read_birth_time_ns};
pub use state_owner::check_state_directory;
pub use status::{ClusterStatus, GatewayStatus, MapSpread, MemberStatus};
pub use tuning::Tuning;
pub use waits::Wait;

use self::activity::Activity;
use self::added_nodes::AddedNodes;
use self::client::Client;
use self::directory_record::StoredRecord;
use self::member::{Member, MemberContext};
use self::proposal_queue::ProposalQueue;
use self::raft::{Admission, GroupStore, MemberId};
use self::rebalancer::Hints;
use self::record_fetch::RecordState;
use sorrel_relay::map::GroupId;
use sorrel_relay::{ControlConfig, NodeConfig};

/// The name of the control group's only file in the data directory.
pub const STATE_FILE_NAME: &str = "control.state";

/// How often the tasks look at local state. They use the network only if it shows work.
const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// The same on a node that is not a member, which only has idle links to close.
const IDLE_TICK_INTERVAL: Duration = Duration::from_secs(5);

/// How long a node stays out of a group that was dissolved on it. That covers the invitations in
/// flight. A later one shows that the group has a quorum after all, because its recovery was refused.
const DISSOLUTION_TIMEOUT: Duration = client::COMMIT_TIMEOUT.saturating_mul(2);

/// Why the control plane stopped its node.
#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    /// The state of the control group could not be read or deleted.
    #[error(transparent)]
    StateFile(#[from] StateFileError),

    /// The configuration was edited where the cluster map decides.
    #[error(
        "{name} is {value} in the configuration, but {expected} in the cluster, where it cannot change; \
         restore that value. `sorrel cluster add-node` and `remove` change the nodes"
    )]
    FixedSetting {
        /// The setting.
        name: String,
        /// Its value in the configuration.
        value: String,
        /// Its value in the map.
        expected: String,
    },

    /// The runtime directory or the state directory is unusable.
    #[error(transparent)]
    Directory(std::io::Error),

    /// The state directory is left from another cluster.
    #[error(
        "state_directory={0:?} belongs to another cluster; erase it, or use that cluster's credentials"
    )]
    ForeignState(std::path::PathBuf),

    /// A node with an empty disk cannot read its list of added nodes.
    #[error("{0}; copy this file from another node or from the operator's directory")]
    AddedNodes(#[from] ConfigError),

    /// The node cannot read which certificates are revoked.
    #[error("{0}; copy this file from another node or from the operator's directory")]
    DirectoryRecord(ConfigError),

    /// The node's credentials are from before a rotation of the relay key.
    #[error(
        "this node's newest relay key has key_epoch={key_epoch}, but the cluster has rotated to \
         key_epoch={required_epoch}; copy its credentials/secrets.toml from the current operator \
         directory"
    )]
    MissingKey {
        /// The node's newest key.
        key_epoch: u32,
        /// The key that gateways announce.
        required_epoch: u32,
    },

    /// This machine was replaced, and has returned at another address.
    #[error(
        "another process answers as node_id={} at this node's address={address}; if this machine \
         was replaced, disable its node and erase its directory",
        node_id.0
    )]
    DuplicateNode {
        /// This node.
        node_id: NodeId,
        /// The address at which the others dial it.
        address: String,
    },
}

/// One node's part of the control plane.
pub struct ControlPlane {
    node_id: NodeId,
    config: ControlConfig,
    node_config: NodeConfig,
    added_nodes: Arc<AddedNodes>,
    directory_record: StoredRecord,
    record_state: tokio::sync::watch::Sender<RecordState>,
    key_epochs: Vec<u32>,
    state_file: raft::StateFile,
    runtime_file: Arc<RuntimeFile>,
    /// An operator has stated that the disk was not restored.
    is_disk_trusted: AtomicBool,
    core: CoreHandle,
    client: Arc<Client>,
    member: RwLock<Option<Arc<Member>>>,
    /// Held while `member` is replaced. The value is the last group that was dissolved here, and when.
    admission_lock: tokio::sync::Mutex<Option<(GroupId, Instant)>>,
    /// Held while this node forms a group.
    formation_lock: tokio::sync::Mutex<()>,
    /// Held from the check of a drain until its commit.
    drain_lock: tokio::sync::Mutex<()>,
    /// Exclusive while this node commits that nodes are lost, and shared while it registers any.
    registration_lock: tokio::sync::RwLock<()>,
    hints: Mutex<Hints>,
    proposal_queue: Mutex<ProposalQueue>,
    /// Signals that `member` was set.
    admitted: tokio::sync::Notify,
    /// Signals that a gateway announces a relay key that is later than all of `key_epochs`.
    later_key_announced: tokio::sync::Notify,
    /// Set when a member is discarded after a failed write.
    has_write_failed: AtomicBool,
    activity: Mutex<Activity>,
}

impl ControlPlane {
    /// Loads this node's state in the control group, if it has any.
    pub async fn open(
        config: &NodeConfig,
        secrets: &NodeSecrets,
        connector: LinkConnector,
        core: CoreHandle,
    ) -> Result<Arc<Self>, ControlError> {
        check_fixed_settings(config, &core.get_map())?;
        create_private_directory(config.get_state_directory()).map_err(ControlError::Directory)?;
        state_owner::claim_state_directory(config, secrets);
        let state_file = raft::StateFile::locate(&config.data_directory.join(STATE_FILE_NAME))?;
        let member = GroupStore::open(&state_file)?.map(|store| Arc::new(Member::new(store)));
        let added_nodes = Arc::new(AddedNodes::load(config, &core.get_map())?);
        let connector = connector.exclude_nodes({
            let (added_nodes, core) = (Arc::clone(&added_nodes), core.clone());
            move |node_id| added_nodes.is_excluded(node_id, &core.get_map())
        });
        Ok(Arc::new(Self {
            node_id: config.node_id,
            config: config.control,
            node_config: config.clone(),
            added_nodes,
            directory_record: StoredRecord::load(
                &config.credentials_directory,
                config.get_state_directory(),
            )
            .map_err(ControlError::DirectoryRecord)?,
            record_state: tokio::sync::watch::Sender::new(RecordState::from_map(
                &core.get_map(),
                config.node_id,
            )),
            key_epochs: secrets.relay_keys.iter().map(|key| key.key_epoch).collect(),
            state_file,
            runtime_file: Arc::new(
                RuntimeFile::open(config, secrets, "control").map_err(ControlError::Directory)?,
            ),
            is_disk_trusted: config.disks_are_never_restored.into(),
            core,
            client: Arc::new(Client::new(connector)),
            member: RwLock::new(member),
            admission_lock: Default::default(),
            formation_lock: Default::default(),
            drain_lock: Default::default(),
            registration_lock: Default::default(),
            hints: Default::default(),
            proposal_queue: Default::default(),
            admitted: Default::default(),
            later_key_announced: Default::default(),
            has_write_failed: Default::default(),
            activity: Default::default(),
        }))
    }

    /// Returns `port` with access to this node's list of added nodes.
    pub fn attach_port(&self, mut port: CorePort) -> CorePort {
        port.added_nodes = Some(Arc::clone(&self.added_nodes));
        port
    }

    /// Runs the background tasks. It returns only if the node must stop.
    pub async fn run(self: Arc<Self>) -> ControlError {
        tokio::select! {
            error = self.supervise_member() => error.into(),
            error = self.watch_relay_key() => error,
            error = self.watch_fixed_settings() => error,
            error = self.watch_address() => error,
            never = self.watch_disk() => match never {},
            never = self.follow_directory_record() => match never {},
            never = self.follow_tuning() => match never {},
            never = self.watch_group() => match never {},
            never = self.added_nodes.follow_map(self.core.clone()) => match never {},
            error = self.forward_proposals() => error,
            never = self.send_periodic_requests() => match never {},
            never = self.fetch_queued_proposals() => match never {},
            never = self.manage_voters() => match never {},
            never = self.rebalance_shards() => match never {},
        }
    }

    /// Stops Raft, after which the state file no longer changes. Returns the stamp of a verified state.
    pub async fn stop(&self) -> Option<sorrel_relay::ControlStamp> {
        let member = self.find_member()?;
        member.stop().await;
        member.find_final_stamp()
    }

    /// Returns the connector for all of this node's links. It excludes the removed nodes whose maps could
    /// replace this node's. The caller must also refuse their incoming links.
    pub fn get_connector(&self) -> &LinkConnector {
        self.client.get_connector()
    }

    /// Returns whether an operator has revoked the peer's certificate. The caller must then close `link`.
    pub fn is_link_revoked(&self, link: &Link) -> bool {
        self.directory_record
            .is_revoked(link.get_certificate_digest())
    }

    /// Returns this node's role in the control group.
    pub fn get_role(&self) -> Option<ControlRole> {
        self.find_member().map(|member| member.get_role())
    }

    fn lock_activity(&self) -> MutexGuard<'_, Activity> {
        self.activity.lock().expect("not poisoned")
    }

    fn get_member_context(&self) -> MemberContext<'_> {
        MemberContext {
            client: &self.client,
            core: &self.core,
            runtime_file: &self.runtime_file,
            is_disk_trusted: &self.is_disk_trusted,
        }
    }

    fn find_member(&self) -> Option<Arc<Member>> {
        self.member.read().expect("not poisoned").clone()
    }

    /// Returns the member if it believes that it leads. Only a commit proves that it does.
    fn find_leader(&self) -> Option<Arc<Member>> {
        self.find_member().filter(|member| member.is_leader())
    }

    /// Most nodes are not members, and should not wake up for the tasks of one.
    async fn wait_for_tick(&self) {
        let admitted = self.admitted.notified();
        match self.find_member() {
            Some(_) => sleep(TICK_INTERVAL).await,
            None => drop(timeout(IDLE_TICK_INTERVAL, admitted).await),
        }
    }

    /// Starts a loaded member once it is verified, and discards one that must not go on.
    async fn supervise_member(&self) -> StateFileError {
        loop {
            if let Some(member) = self.find_member()
                && let Err(reason) = member.check_state(&self.get_member_context()).await
            {
                match self.discard_member(member.get_id(), None).await {
                    Ok(true) => tracing::warn!(%reason, "left the control group"),
                    // It failed because another task was replacing it.
                    Ok(false) => {}
                    Err(error) => return error,
                }
            }
            self.client.close_idle_links();
            self.wait_for_tick().await;
        }
    }

    /// Replaces this node's member with an empty one, unless it has a later admission.
    async fn admit_member(&self, admission: Admission) -> Result<Arc<Member>, Refusal> {
        let dissolved_group = self.admission_lock.lock().await;
        if !self.is_writable() {
            return Err(Refusal::NotWritable);
        }
        let previous = self.find_member();
        let is_stale = |member: &Arc<Member>| !admission.is_later_than(&member.get_admission());
        let is_dissolved = dissolved_group.is_some_and(|(group_id, dissolved_at)| {
            group_id == admission.group_id && dissolved_at.elapsed() < DISSOLUTION_TIMEOUT
        });
        if is_dissolved || previous.as_ref().is_some_and(is_stale) {
            return Err(Refusal::WrongMember);
        }
        if let Some(previous) = previous {
            previous.stop().await;
        }
        let member = Arc::new(Member::new(GroupStore::new(&self.state_file, admission)));
        member.start_raft(&self.get_member_context()).await;
        *self.member.write().expect("not poisoned") = Some(Arc::clone(&member));
        self.admitted.notify_waiters();
        Ok(member)
    }

    /// Deletes the member and returns true if it is `member_id`. This is always safe, because member
    /// IDs are never reused: to the group it is a member that is down for good.
    async fn discard_member(
        &self,
        member_id: MemberId,
        group_to_dissolve: Option<GroupId>,
    ) -> Result<bool, StateFileError> {
        let mut dissolved_group = self.admission_lock.lock().await;
        if let Some(group_id) = group_to_dissolve {
            *dissolved_group = Some((group_id, Instant::now()));
        }
        let member = self.find_member();
        if let Some(member) = member.filter(|member| member.get_id() == member_id) {
            member.stop().await;
            if member.get_store().has_write_failed() {
                self.has_write_failed.store(true, Ordering::SeqCst);
            }
            member.get_store().delete_file().await?;
            *self.member.write().expect("not poisoned") = None;
            return Ok(true);
        }
        Ok(false)
    }
}

impl fmt::Debug for ControlPlane {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ControlPlane(node_id={})", self.node_id.0)
    }
}

#[cfg(test)]
mod tests {
    use super::disk_check::tests::open_control_plane;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn rejoins_a_dissolved_group_once_no_earlier_invitation_is_in_flight() {
        let directory = tempfile::tempdir().unwrap();
        let (control, admission) = open_control_plane(directory.path()).await;
        let dissolution = control.discard_member(admission.member_id, Some(admission.group_id));
        dissolution.await.unwrap();
        let refusal = control.admit_member(admission).await.err();
        assert_eq!(refusal, Some(Refusal::WrongMember));

        sleep(DISSOLUTION_TIMEOUT).await;

        assert!(control.admit_member(admission).await.is_ok());
    }
}
