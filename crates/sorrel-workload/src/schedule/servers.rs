//! The actions on relay nodes and gateways. They depend on no population.

use std::time::Duration;

use crate::{EventKind, Workload};

/// A relay node or a set of servers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ServerTarget {
    /// The relay node with this index.
    Node(usize),
    /// Every gateway.
    Gateways,
    /// Every node and gateway whose index modulo [`ZONE_COUNT`](crate::ZONE_COUNT) is this.
    Zone(usize),
}

/// An action on a server process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ServerAction {
    /// SIGKILL.
    Kill,
    /// Starts the killed process, a node on its data directory.
    Restart,
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Empties the data directory of the killed node.
    Erase,
}

/// An action with its time from the start of the first phase, which may lie in the drain.
pub type ServerOrder = (Duration, ServerTarget, ServerAction);

/// Lists the server actions of a validated workload in time order.
pub fn list_server_orders(workload: &Workload) -> Vec<ServerOrder> {
    use ServerAction::{Erase, Kill, Pause, Restart, Resume};
    let mut events: Vec<_> = workload.events.iter().collect();
    events.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
    let mut orders = Vec::new();
    for event in events {
        let select_node = |node| vec![ServerTarget::Node(node)];
        let (targets, steps) = match event.kind {
            EventKind::NodeKill { node } => (select_node(node), vec![(0.0, Kill)]),
            EventKind::NodeRestart { node } => (select_node(node), vec![(0.0, Restart)]),
            EventKind::NodePause { node, duration_s } => {
                (select_node(node), vec![(0.0, Pause), (duration_s, Resume)])
            }
            EventKind::ZonePause { zone, duration_s } => (
                vec![ServerTarget::Zone(zone)],
                vec![(0.0, Pause), (duration_s, Resume)],
            ),
            EventKind::NodeWipe { node } => (
                select_node(node),
                vec![(0.0, Kill), (0.0, Erase), (0.0, Restart)],
            ),
            EventKind::RelayOutage(outage) if !workload.skips_outages => {
                let nodes = (0..workload.relay_nodes).map(ServerTarget::Node);
                let gateways = outage.gateways.then_some(ServerTarget::Gateways);
                let steps = vec![(0.0, Kill), (outage.duration_s, Restart)];
                (nodes.chain(gateways).collect(), steps)
            }
            _ => continue,
        };
        for (delay_s, action) in steps {
            let at = Duration::from_secs_f64(event.at_s + delay_s);
            orders.extend(targets.iter().map(|target| (at, *target, action)));
        }
    }
    orders.sort_by_key(|(at, ..)| *at);
    orders
}
