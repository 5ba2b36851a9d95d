//! Faults and operator actions. A fault on a machine that was destroyed does nothing.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use sorrel_relay::map::{Incarnation, MapChange, NodeState};
use sorrel_store_fakes::SimulatedFileSystem;
use sorrel_wire::frame::NodeId;

use super::cluster::Cluster;
use super::gateway::{Gateway, Route};
use super::host::{Damage, DiskSnapshot, Host, IoFault, MemorySnapshot};
use super::network::Address;
use super::options::{FrameFilter, MessageFilter, build_member};
use super::process::Arrival;

impl Cluster {
    /// Starts a stopped node, or resumes a paused one.
    pub fn start_node(&mut self, node_id: NodeId) {
        self.run_on_host(node_id, |host, world| {
            host.is_paused = false;
            host.start_process(world);
            host.request_wake(world);
        });
    }

    /// Kills the process. Its unsynced writes survive until the next power loss.
    pub fn kill_node(&mut self, node_id: NodeId) {
        self.run_on_host(node_id, Host::kill_process);
    }

    /// Stops the process cleanly, as `SIGTERM` does.
    pub fn shut_down_node(&mut self, node_id: NodeId) {
        self.run_on_host(node_id, |host, world| {
            match host
                .process
                .as_mut()
                .map(|process| process.finish_stop(world))
            {
                Some(Err(error)) => host.handle_error(world, &error),
                _ => host.kill_process(world),
            }
        });
    }

    /// Stops the process cleanly, and then the machine.
    pub fn shut_down_machine(&mut self, node_id: NodeId) {
        self.shut_down_node(node_id);
        self.cut_power(node_id);
    }

    /// Freezes the process and its disk work.
    pub fn pause_node(&mut self, node_id: NodeId) {
        self.run_on_host(node_id, |host, _| host.is_paused = host.process.is_some());
    }

    /// Loses, tears and reorders unsynced writes, and closes no connection.
    pub fn cut_power(&mut self, node_id: NodeId) {
        self.run_on_host(node_id, Host::cut_power);
    }

    /// Cuts the power after `operation_count` more disk operations, so in the middle of a commit, a
    /// checkpoint or a recovery. The node restarts a second later.
    pub fn cut_power_during_write(&mut self, node_id: NodeId, operation_count: u64) {
        self.inject_io_fault(node_id, IoFault::PowerLoss, |disk| {
            disk.fail_after_operations(Some(operation_count));
        });
    }

    /// Fails the node's next fsync. It must stop, and restarts a second later.
    pub fn fail_next_sync(&mut self, node_id: NodeId) {
        self.inject_io_fault(
            node_id,
            IoFault::SyncError,
            SimulatedFileSystem::fail_next_sync,
        );
    }

    /// Shrinks the disk to its current use plus `free_bytes`.
    pub fn fill_disk(&mut self, node_id: NodeId, free_bytes: u64) {
        self.inject_io_fault(node_id, IoFault::FullDisk, |disk| {
            disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
        });
    }

    /// Delays every commit, checkpoint, merge and cold read.
    pub fn slow_down_disk(&mut self, node_id: NodeId, extra_latency: Duration) {
        self.run_on_host(node_id, |host, _| host.extra_disk_latency = extra_latency);
    }

    /// Makes the node's work take `factor` times as long as on a real CPU. With 0 it takes no time.
    pub fn slow_down_cpu(&mut self, node_id: NodeId, factor: u32) {
        self.run_on_host(node_id, |host, _| host.cpu.slowdown = factor);
    }

    /// Empties the page cache, and delays every cold read.
    pub fn slow_down_reads(&mut self, node_id: NodeId, extra_latency: Duration) {
        self.run_on_host(node_id, |host, _| {
            host.disk.evict_page_cache();
            host.extra_read_latency = extra_latency;
        });
    }

    /// Ends a full, slow or unreadable disk, and cancels a pending power loss.
    pub fn restore_disk(&mut self, node_id: NodeId) {
        self.run_on_host(node_id, |host, _| {
            host.extra_disk_latency = Duration::ZERO;
            host.extra_read_latency = Duration::ZERO;
            host.disk.set_capacity(None);
            host.disk.set_reads_failing(false);
            host.disk.fail_after_operations(None);
        });
    }

    /// Cuts the power and empties the disk.
    pub fn wipe_disk(&mut self, node_id: NodeId) {
        self.roll_back_disk(node_id, &DiskSnapshot(SimulatedFileSystem::default()));
    }

    /// Copies the disk of a node.
    ///
    /// # Panics
    /// If the machine was destroyed.
    pub fn take_snapshot(&mut self, node_id: NodeId) -> DiskSnapshot {
        self.hosts[&node_id].take_snapshot(&mut self.world)
    }

    /// Cuts the power and replaces the disk with a copy of `snapshot`.
    pub fn roll_back_disk(&mut self, node_id: NodeId, snapshot: &DiskSnapshot) {
        self.cut_power(node_id);
        self.roll_back_directory(node_id, snapshot);
    }

    /// Kills the process and replaces only its data directory, so the runtime file stays.
    pub fn roll_back_directory(&mut self, node_id: NodeId, snapshot: &DiskSnapshot) {
        self.run_on_host(node_id, |host, world| {
            host.kill_process(world);
            host.replace_disk(snapshot.0.recover_after_power_loss(0));
            host.record_rollback(world);
        });
    }

    /// Copies a running machine with its memory. Its process then restarts.
    pub fn take_memory_snapshot(&mut self, node_id: NodeId) -> Option<MemorySnapshot> {
        (self.hosts.get_mut(&node_id)?).take_memory_snapshot(&mut self.world)
    }

    /// Returns the machine to `snapshot`, from which its process and its monotonic clock continue.
    pub fn restore_memory_snapshot(&mut self, node_id: NodeId, snapshot: MemorySnapshot) {
        self.run_on_host(node_id, |host, world| {
            world.print_line(format_args!(
                "{node_id:?} returns to a snapshot with memory"
            ));
            host.restore_memory_snapshot(world, snapshot);
            host.record_rollback(world);
        });
    }

    /// Resumes a node that has been paused for `duration`, during which its clock has stood still.
    pub fn resume_suspended_node(&mut self, node_id: NodeId, duration: Duration) {
        self.run_on_host(node_id, |host, _| host.stop_clock(duration));
        self.start_node(node_id);
    }

    /// Flips a bit before the zero padding of a random file whose name ends with `suffix`.
    pub fn flip_bit(&mut self, node_id: NodeId, suffix: &str) {
        self.run_on_host(node_id, |host, world| {
            let files = host.disk.read_files().into_iter();
            let files = files.filter(|(name, _)| name.ends_with(suffix));
            let Some((name, bytes)) = files.choose(&mut world.rng) else {
                return;
            };
            if let Some(last_offset) = bytes.iter().rposition(|byte| *byte != 0) {
                let offset = world.rng.random_range(0..=last_offset);
                world.print_line(format_args!("flip {name} at {offset} of {last_offset}"));
                host.disk.flip_bit(&name, offset);
                host.damage = Damage::Latent;
            }
        });
    }

    /// Destroys the machine and its disk. The map still lists it.
    pub fn destroy_node(&mut self, node_id: NodeId) {
        self.cut_power(node_id);
        self.destroyed_count += usize::from(self.hosts.remove(&node_id).is_some());
    }

    /// Starts a stopped gateway, or resumes a paused one.
    pub fn start_gateway(&mut self, route: Route) {
        self.run_on_gateway(route, Gateway::start_process);
    }

    /// Kills the process of a gateway, which closes its connections and links.
    pub fn kill_gateway(&mut self, route: Route) {
        self.run_on_gateway(route, Gateway::kill_process);
    }

    /// Stops a gateway once it has answered its open writes, as `SIGTERM` does.
    pub fn shut_down_gateway(&mut self, route: Route) {
        self.run_on_gateway(route, Gateway::start_draining);
    }

    /// Freezes the process of a gateway.
    pub fn pause_gateway(&mut self, route: Route) {
        self.run_on_gateway(route, |gateway, _| gateway.is_paused = true);
    }

    /// Stops a gateway, and closes no connection or link.
    pub fn cut_gateway_power(&mut self, route: Route) {
        self.run_on_gateway(route, Gateway::cut_power);
    }

    /// Stalls the packets from `from` to `to`.
    pub fn block_direction(&mut self, from: Address, to: Address) {
        self.world.network.block_pipe(from, to);
    }

    /// Stalls the packets between two nodes.
    pub fn block_link(&mut self, left: NodeId, right: NodeId) {
        self.block_direction(Address::Node(left), Address::Node(right));
        self.block_direction(Address::Node(right), Address::Node(left));
    }

    /// Cuts a node off from the other nodes and the map service, but not from the gateways.
    pub fn isolate_node(&mut self, node_id: NodeId) {
        for other in (0..self.next_node_id.0).map(NodeId) {
            self.block_link(node_id, other);
        }
        self.block_direction(Address::Node(node_id), Address::MapService);
        self.block_direction(Address::MapService, Address::Node(node_id));
    }

    /// Ends all partitions, delays and message loss. Stalled packets arrive.
    pub fn heal_network(&mut self) {
        self.world.heal_network();
    }

    /// Replaces the filter of messages between nodes.
    pub fn set_message_filter(&mut self, filter: Option<MessageFilter>) {
        self.world.message_filter = filter;
    }

    /// Replaces the filter of frames from gateways to clients.
    pub fn set_frame_filter(&mut self, filter: Option<FrameFilter>) {
        self.world.frame_filter = filter;
    }

    /// While the map service is unavailable, it drops proposals and publishes nothing.
    pub fn set_map_service_available(&mut self, is_available: bool) {
        self.map_service.is_available = is_available;
    }

    /// Heals the network, restores the disks, the CPUs and the map service, and starts every process.
    pub fn stop_faults(&mut self) {
        self.heal_network();
        self.set_map_service_available(true);
        for node_id in self.hosts.keys().copied().collect::<Vec<_>>() {
            self.restore_disk(node_id);
            self.slow_down_cpu(node_id, 0);
            self.start_node(node_id);
        }
        for route in self.list_shared_routes() {
            self.start_gateway(route);
        }
    }

    /// Submits an operator's change, which commits once the map service is available.
    pub fn submit_change(&mut self, change: MapChange) {
        self.map_service.operator_changes.push_back(change);
    }

    /// Starts a new machine and adds it to the map.
    pub fn add_node(&mut self) -> NodeId {
        let node_id = self.create_host();
        self.submit_change(MapChange::AddNode(build_member(node_id)));
        node_id
    }

    /// Moves all shards off a node and then removes it from the map. Its process keeps running.
    pub fn drain_node(&mut self, node_id: NodeId) {
        let state = NodeState::Draining;
        self.submit_change(MapChange::SetNodeState { node_id, state });
    }

    /// Declares that a node's data is gone for good, and drains it.
    pub fn declare_node_lost(&mut self, node_id: NodeId) {
        self.submit_change(MapChange::SetIncarnation {
            node_id,
            incarnation: Incarnation::LOST,
        });
        self.drain_node(node_id);
    }

    /// Tells a running node that its disk was not restored.
    pub fn declare_not_restored(&mut self, node_id: NodeId) {
        self.run_on_host(node_id, |host, world| {
            host.handle_arrival(world, Arrival::NotRestored)
        });
    }

    fn inject_io_fault(
        &mut self,
        node_id: NodeId,
        fault: IoFault,
        inject: impl FnOnce(&SimulatedFileSystem),
    ) {
        self.run_on_host(node_id, |host, _| {
            inject(&host.disk);
            host.io_fault = host.io_fault.max(Some(fault));
        });
    }
}
