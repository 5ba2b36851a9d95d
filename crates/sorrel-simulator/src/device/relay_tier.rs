//! What the devices of a simulation connect to.

use std::time::Duration;

use bytes::Bytes;
use sorrel_wire::MailboxId;
use sorrel_wire::signature::VerifyingKey;

use super::cluster::ClusterRelay;
use super::network::ConnectionId;
use super::relay::{Availability, ModelRelay, RelayAction};

pub(super) enum RelayTier {
    /// It shows every behavior that the wire contract permits, and costs almost nothing.
    Model(Box<ModelRelay>),
    /// Real gateways and nodes.
    Cluster(Box<ClusterRelay>),
}

impl RelayTier {
    /// Panics for a cluster, which a script cannot inspect or change directly.
    #[track_caller]
    pub fn get_model(&self) -> &ModelRelay {
        match self {
            Self::Model(model) => model,
            Self::Cluster(_) => panic!("this call needs the model relay"),
        }
    }

    #[track_caller]
    pub fn get_model_mut(&mut self) -> &mut ModelRelay {
        self.find_model().expect("this call needs the model relay")
    }

    pub fn find_model(&mut self) -> Option<&mut ModelRelay> {
        match self {
            Self::Model(model) => Some(model),
            Self::Cluster(_) => None,
        }
    }

    pub fn find_cluster(&mut self) -> Option<&mut ClusterRelay> {
        match self {
            Self::Model(_) => None,
            Self::Cluster(cluster) => Some(cluster),
        }
    }

    pub fn get_verifying_key(&self) -> VerifyingKey {
        match self {
            Self::Model(model) => model.get_verifying_key(),
            Self::Cluster(cluster) => cluster.get_verifying_key(),
        }
    }

    /// Returns the number of write requests so far, and of the cell IDs in the probes among them.
    pub fn count_requests(&self) -> (u64, u64) {
        match self {
            Self::Model(model) => (model.write_request_count, model.probed_cell_count),
            Self::Cluster(cluster) => (cluster.write_request_count, cluster.probed_cell_count),
        }
    }

    /// Returns the number of marker reads without a seal, which are not among the write requests.
    pub fn count_marker_reads(&self) -> u64 {
        match self {
            Self::Model(model) => model.marker_read_count,
            Self::Cluster(cluster) => cluster.marker_read_count,
        }
    }

    /// Returns whether the relay has accepted the connection.
    pub fn open_connection(&mut self, connection_id: ConnectionId) -> bool {
        match self {
            Self::Model(model) if model.availability == Availability::Down => false,
            Self::Model(model) => {
                model.handle_connected(connection_id);
                true
            }
            Self::Cluster(cluster) => cluster.open_connection(connection_id),
        }
    }

    pub fn close_connection(&mut self, connection_id: ConnectionId) {
        match self {
            Self::Model(model) => model.handle_disconnected(connection_id),
            Self::Cluster(cluster) => cluster.close_connection(connection_id),
        }
    }

    /// Returns whether a request in `message` was answered at once with `Overloaded`.
    pub fn handle_message(
        &mut self,
        now: Duration,
        connection_id: ConnectionId,
        message: Bytes,
        sender_epoch: u64,
    ) -> bool {
        match self {
            Self::Model(model) => model.handle_message(now, connection_id, &message, sender_epoch),
            Self::Cluster(cluster) => {
                cluster.handle_message(now, connection_id, message, sender_epoch);
                false
            }
        }
    }

    pub fn poll_action(&mut self) -> Option<RelayAction> {
        match self {
            Self::Model(model) => model.poll_action(),
            Self::Cluster(cluster) => cluster.poll_action(),
        }
    }

    /// Returns when the connection opened a subscription to `mailbox_id` that has caught up.
    pub fn find_subscription_time(
        &self,
        connection_id: ConnectionId,
        mailbox_id: MailboxId,
    ) -> Option<Duration> {
        match self {
            Self::Model(model) => model.find_subscription_time(connection_id, mailbox_id),
            Self::Cluster(cluster) => cluster.find_subscription_time(connection_id, mailbox_id),
        }
    }
}
