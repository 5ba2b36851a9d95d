//! Faults of several steps, after which a restarted node must not vote too early.

use std::time::Duration;

use rand::seq::SliceRandom;
use sorrel_wire::frame::NodeId;

use super::{Cluster, SECOND, Schedule};

impl Schedule {
    /// Stops a minority before or after the snapshot. At the rollback it returns, and others stop.
    pub(super) fn start_hidden_rollback(&mut self, node_id: NodeId, should_erase_witness: bool) {
        let [lagging, current] = self.select_minorities(node_id);
        lagging.iter().for_each(|id| self.cluster.kill_node(*id));
        let restart = move |schedule: &mut Self| {
            let cluster = &mut schedule.cluster;
            if !cluster.hosts.contains_key(&node_id) {
                return;
            }
            cluster.cut_power(node_id);
            let snapshot = cluster.take_snapshot(node_id);
            cluster.start_node(node_id);
            schedule.schedule_step(SECOND / 100..10 * SECOND, move |schedule| {
                let cluster = &mut schedule.cluster;
                if cluster.has_loss_budget(node_id) {
                    cluster.roll_back_disk(node_id, &snapshot);
                }
                (lagging.iter().chain([&node_id])).for_each(|id| cluster.start_node(*id));
                (current.iter()).for_each(|id| schedule.interrupt_node(*id, Cluster::kill_node));
                if let Some(&witness_id) = current.first()
                    && should_erase_witness
                    && schedule.cluster.has_loss_budget(witness_id)
                {
                    schedule.cluster.wipe_disk(witness_id);
                    schedule.cluster.start_node(witness_id);
                }
            });
        };
        self.schedule_step(SECOND / 100..SECOND, restart);
    }

    /// Briefly keeps writes from a minority. The node then restarts with damage, and others stop.
    pub(super) fn start_log_tail_damage(&mut self, node_id: NodeId) {
        let [lagging, current] = self.select_minorities(node_id);
        lagging.iter().for_each(|id| self.cluster.isolate_node(*id));
        self.schedule_step(SECOND / 20..SECOND, move |schedule| {
            (current.iter()).for_each(|id| schedule.interrupt_node(*id, Cluster::cut_power));
            let cluster = &mut schedule.cluster;
            if cluster.has_loss_budget(node_id) {
                cluster.damage_log_tail(node_id);
            }
            cluster.heal_network();
            cluster.start_node(node_id);
        });
    }

    pub(super) fn start_sequential_shutdown(&mut self, late_id: NodeId) {
        let mut node_ids: Vec<_> = self.cluster.hosts.keys().copied().collect();
        node_ids.shuffle(&mut self.cluster.world.rng);
        let interval = (self.cluster.world).draw_duration(Duration::from_millis(100)..5 * SECOND);
        self.shut_down_next(node_ids, late_id, interval);
    }

    fn shut_down_next(&mut self, mut node_ids: Vec<NodeId>, late_id: NodeId, interval: Duration) {
        if let Some(node_id) = node_ids.pop() {
            self.cluster.shut_down_node(node_id);
            let step =
                move |schedule: &mut Self| schedule.shut_down_next(node_ids, late_id, interval);
            return self.schedule_step(interval / 2..interval, step);
        }
        node_ids.extend(self.cluster.hosts.keys().filter(|id| **id != late_id));
        node_ids.iter().for_each(|id| self.cluster.start_node(*id));
        self.schedule_end(move |cluster| cluster.start_node(late_id));
    }

    /// Returns two disjoint sets of nodes other than `excluded_id`, each a minority of a shard.
    fn select_minorities(&mut self, excluded_id: NodeId) -> [Vec<NodeId>; 2] {
        let cluster = &mut self.cluster;
        let node_ids = cluster.hosts.keys().copied();
        let mut others: Vec<_> = node_ids.filter(|id| *id != excluded_id).collect();
        others.shuffle(&mut cluster.world.rng);
        let mut minorities = others.chunks(cluster.world.options.replica_count / 2);
        [(); 2].map(|()| minorities.next().unwrap_or_default().to_vec())
    }
}
