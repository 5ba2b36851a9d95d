//! The relay's replication on real stores, in the deterministic simulator.

mod checks;
mod cold_reads;
mod damage;
mod durability;
mod full_disks;
mod gateways;
mod imports;
mod moves;
mod record_checks;
mod repair;
mod restarts;
mod schedules;
mod slow_nodes;
mod stamps;
mod start_rule;

use sorrel_simulator::relay::{Cluster, ClusterOptions, MailboxIndex, Violation};
use sorrel_wire::frame::NodeId;

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);
const MAILBOX: MailboxIndex = MailboxIndex(0);

type TestResult = Result<(), Violation>;

/// Starts nodes `A`, `B` and `C` with one shard.
fn start_cluster() -> Result<Cluster, Violation> {
    Cluster::start(ClusterOptions::default())
}
