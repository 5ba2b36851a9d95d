//! The keyed hash that decides in which shard a mailbox is stored.

use sorrel_wire::MailboxId;
use sorrel_wire::keys::derive_bytes;

use crate::stamp_key::StampKey;

/// Maps the ID that a device derives to the ID under which the nodes store that mailbox or slot.
///
/// The leading bits of the stored ID select the shard. A client that could compute it could create
/// all its mailboxes in one shard, and fill three nodes instead of the whole relay.
#[derive(Clone)]
pub struct ShardKey([u8; 32]);

impl ShardKey {
    /// Derives the key from the secret that all nodes of a cluster share.
    pub fn from_cluster_secret(cluster_secret: &[u8; 32]) -> Self {
        Self(derive_bytes("shard key", &[cluster_secret]))
    }

    pub(crate) fn derive_stamp_key(&self) -> StampKey {
        StampKey::new(&derive_bytes("stamp key", &[&self.0]))
    }

    /// Derives the ID under which the nodes store `mailbox_id`.
    pub fn derive_stored_id(&self, mailbox_id: &MailboxId) -> MailboxId {
        MailboxId(derive_bytes("stored id", &[&self.0, &mailbox_id.0]))
    }
}
