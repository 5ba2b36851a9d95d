//! The checks that look at the disks: durability of answers, loss, and convergence.

use std::time::Duration;

use rand::RngExt;
use sorrel_store::{EntryState, Record, Store, StoreError, TieredStore};
use sorrel_wire::frame::NodeId;
use sorrel_wire::{Cell, MailboxId};

use super::clients::ReadMode;
use super::cluster::Cluster;
use super::damage::is_readable;
use super::oracle::{CellIndex, DurabilityClaim, MailboxIndex, Oracle};
use super::violation::Violation;

/// Reading every replica is slow, so it is repeated at this interval.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);

impl Cluster {
    /// Checks, after the faults and the traffic have stopped, that the cluster becomes healthy, that
    /// its replicas become equal and hold every owed cell and slot value, and [`Self::verify_delivery`].
    pub fn verify_recovery(&mut self) -> Result<(), Violation> {
        self.wait_until_healthy()?;
        self.wait_until_converged()?;
        self.check_owed_cells()?;
        for mailbox in self.clients.mailboxes.clone() {
            if self.oracle.mailboxes[mailbox.0].slot_answer.is_some() {
                // The oracle checks the answer.
                self.read_slot(self.list_replicas(mailbox)[0], mailbox)?
                    .ok();
            }
        }
        self.verify_delivery()
    }

    /// Acks everything. Checks that each mailbox delivers its owed cells, and that the nodes then
    /// drop every cell and every tombstone.
    pub fn verify_delivery(&mut self) -> Result<(), Violation> {
        let mut tags = Vec::new();
        for mailbox in self.clients.mailboxes.clone() {
            let node_id = self.list_replicas(mailbox)[0];
            self.drain_mailbox(node_id, mailbox)?;
            // A write that was in flight, or a lost ack, may still produce a cell.
            tags.push((
                self.open_subscription(node_id, mailbox, ReadMode::Consume),
                mailbox,
            ));
        }
        self.wait_until("all cells and tombstones are gone", |cluster| {
            for (tag, mailbox) in &mut tags {
                if !cluster.get_subscription(*tag).is_open {
                    let node_id = cluster.list_replicas(*mailbox)[0];
                    *tag = cluster.open_subscription(node_id, *mailbox, ReadMode::Consume);
                }
            }
            cluster.get_map().list_nodes().all(|(node_id, _)| {
                let usage = (cluster.find_node(node_id)).map(|node| node.get_store().get_usage());
                usage.is_some_and(|usage| usage.cell_count + usage.tombstone_count == 0)
            })
        })
    }

    /// Waits until the replicas of every mailbox and slot hold the same intact cells and record, and
    /// other members none.
    pub fn wait_until_converged(&mut self) -> Result<(), Violation> {
        let mut next_comparison_at = self.get_now();
        let mut result = Ok(false);
        self.wait_until("the replicas are equal", |cluster| {
            if cluster.get_now() >= next_comparison_at {
                next_comparison_at += COMPARISON_INTERVAL;
                result = cluster.compare_replicas();
            }
            result != Ok(false)
        })?;
        result.map(drop)
    }

    /// Checks that some running node can read each owed cell.
    pub fn check_owed_cells(&mut self) -> Result<(), Violation> {
        let oracle = &self.oracle;
        let mut missing_cells: Vec<_> = oracle.list_owed_cells().collect();
        for process in self
            .hosts
            .values_mut()
            .filter_map(|host| host.process.as_mut())
        {
            let store = process.node.get_store_mut();
            missing_cells.retain(|index| !is_readable(oracle, store, *index));
        }
        (missing_cells.first()).map_or(Ok(()), |index| Err(Violation::LostCell(*index)))
    }

    /// Sets the share of confirmations and probes that are checked against copies of the disks,
    /// which is slow. It is 1 at the start, and [`Self::start_traffic`] lowers it.
    pub fn set_audit_probability(&mut self, probability: f64) {
        self.audit_probability = probability;
    }

    /// Returns the replicas of the shard that holds `mailbox`.
    pub fn list_replicas(&self, mailbox: MailboxIndex) -> Vec<NodeId> {
        self.list_shard_replicas(&self.oracle.mailboxes[mailbox.0].stored_id)
    }

    fn list_shard_replicas(&self, mailbox_id: &MailboxId) -> Vec<NodeId> {
        let map = self.get_map();
        (map.get_shard(map.get_layout().get_shard(mailbox_id))
            .replicas)
            .clone()
    }

    /// Checks that a power loss on all nodes at this moment would leave what `claims` name on a
    /// majority. A lost disk may have been part of that majority, so it counts as a copy.
    pub(super) fn audit_claims(&mut self, mut claims: Vec<DurabilityClaim>) {
        let (oracle, world) = (&self.oracle, &mut self.world);
        claims.retain(|claim| !matches!(claim, DurabilityClaim::Confirmed(index) | DurabilityClaim::Probed(index) if oracle.cells[index.0].is_removal_requested()));
        let mut copy_counts =
            Vec::from_iter(claims.iter().map(|claim| (claim, self.destroyed_count)));
        if copy_counts.is_empty() || !world.rng.random_bool(self.audit_probability) {
            return;
        }
        world.statistics.audited_answers += 1;
        let quorum_size = world.options.replica_count / 2 + 1;
        for host in self.hosts.values() {
            let store = (!host.is_damaged()).then(|| host.open_durable_store(world));
            let mut store = match store.transpose() {
                Ok(store) => store,
                Err(error) => {
                    let (node_id, error) = (host.node_id, error.to_string());
                    return world.report_violation(Violation::UnexpectedStop { node_id, error });
                }
            };
            copy_counts.retain_mut(|(claim, copy_count)| {
                let has_copy = (store.as_mut()).is_none_or(|store| is_stored(oracle, store, claim));
                *copy_count += usize::from(has_copy);
                *copy_count < quorum_size
            });
            if copy_counts.is_empty() {
                return;
            }
        }
        world.report_violation(match *copy_counts[0].0 {
            DurabilityClaim::Confirmed(index) => Violation::PrematureConfirmation(index),
            DurabilityClaim::Probed(index) => Violation::FalselyStored(index),
            DurabilityClaim::Seal(mailbox) | DurabilityClaim::Slot(mailbox, _) => {
                Violation::PrematureRecord(mailbox)
            }
        });
    }

    fn compare_replicas(&mut self) -> Result<bool, Violation> {
        for mailbox in (0..self.oracle.mailboxes.len()).map(MailboxIndex) {
            let record = &self.oracle.mailboxes[mailbox.0];
            for id in [record.stored_id, record.stored_slot_id] {
                if !self.compare_copies(mailbox, &id)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn compare_copies(&mut self, mailbox: MailboxIndex, id: &MailboxId) -> Result<bool, Violation> {
        let members: Vec<_> = self.get_map().list_nodes().map(|(id, _)| id).collect();
        let replicas = self.list_shard_replicas(id);
        let mut replica_copy = None;
        for node_id in &members {
            let Some((cells, record)) = self.read_copy(*node_id, id) else {
                return Ok(false);
            };
            let cells = cells
                .iter()
                .map(|cell| self.oracle.verify_cell(mailbox, cell));
            let copy = (cells.collect::<Result<Vec<_>, _>>()?, record);
            let is_expected = match replicas.contains(node_id) {
                true => *replica_copy.get_or_insert_with(|| copy.clone()) == copy,
                false => copy == (Vec::new(), None),
            };
            if !is_expected {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns `None` if the node is stopped, or has damage that its scrub has yet to find.
    fn read_copy(
        &mut self,
        node_id: NodeId,
        id: &MailboxId,
    ) -> Option<(Vec<Cell>, Option<Record>)> {
        let process = self.hosts.get_mut(&node_id)?.process.as_mut()?;
        let store = process.node.get_store_mut();
        let cell_ids = store.list_cell_ids(id, None, usize::MAX).ok()?;
        let page = store.read_cells(id, &cell_ids).ok()?;
        let record = store.get_record(id).ok()?;
        (page.corrupt_cell_ids.is_empty()).then_some((page.cells, record))
    }
}

fn is_stored(oracle: &Oracle, store: &mut TieredStore, claim: &DurabilityClaim) -> bool {
    match claim {
        DurabilityClaim::Confirmed(index) | DurabilityClaim::Probed(index) => {
            is_live(oracle, store, *index)
        }
        DurabilityClaim::Seal(mailbox) => {
            matches!(
                store.is_sealed(&oracle.mailboxes[mailbox.0].stored_id),
                Ok(true)
            )
        }
        DurabilityClaim::Slot(mailbox, value) => {
            let record = store.get_record(&oracle.mailboxes[mailbox.0].stored_slot_id);
            // An acceptor's encoding ends with its value.
            matches!(record, Ok(Some(record)) if record.value.ends_with(value.as_ref()))
        }
    }
}

fn is_live(oracle: &Oracle, store: &mut TieredStore, index: CellIndex) -> bool {
    let cell = &oracle.cells[index.0];
    let state: Result<_, StoreError> =
        store.get_state(&oracle.mailboxes[cell.mailbox.0].stored_id, &cell.id);
    matches!(state, Ok(EntryState::Live))
}
