//! Connects the gateways to the clients, to the node list and to the checks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IteratorRandom;
use sorrel_wire::frame::NodeId;
use sorrel_wire::signature::VerifyingKey;

use super::cluster::Cluster;
use super::gateway::{
    ClientEvent, ClientId, Gateway, GatewayInput, GatewayOutput, GatewayProcess, Route,
};
use super::network::Address;
use super::world::World;

/// The chance that a gateway asks for the node list in one tick of the cluster.
const QUERY_PROBABILITY: f64 = 0.25;

/// A node counts as stalled while its inputs wait longer for its CPU.
const MAX_CPU_BACKLOG: Duration = Duration::from_secs(1);

impl Cluster {
    /// Returns the key that devices pin.
    pub(crate) fn get_verifying_key(&self) -> VerifyingKey {
        self.world.keys.verifying_key
    }

    /// Connects a device to any gateway that accepts it. `connection_id` is never reused.
    pub(crate) fn connect_device(&mut self, connection_id: u64) -> Option<Route> {
        let routes = self.list_shared_routes();
        let routes = routes.filter(|route| self.gateways[route].is_accepting());
        let route = routes.choose(&mut self.world.rng)?;
        self.send_to_gateway(
            route,
            GatewayInput::Connect(ClientId::Device(connection_id)),
        );
        Some(route)
    }

    pub(crate) fn send_device_message(&mut self, route: Route, connection_id: u64, message: Bytes) {
        let client_id = ClientId::Device(connection_id);
        self.send_to_gateway(route, GatewayInput::Message(client_id, message));
    }

    pub(crate) fn disconnect_device(&mut self, route: Route, connection_id: u64) {
        let client_id = ClientId::Device(connection_id);
        self.send_to_gateway(route, GatewayInput::Disconnect(client_id));
    }

    /// Returns what has happened on the devices' connections since the last call.
    pub(crate) fn take_device_events(&mut self) -> VecDeque<(u64, ClientEvent)> {
        std::mem::take(&mut self.device_events)
    }

    /// Returns the gateways that follow the node list.
    pub(super) fn list_shared_routes(&self) -> impl Iterator<Item = Route> + use<> {
        (0..self.world.options.gateway_count).map(Route::Gateway)
    }

    pub(super) fn create_gateway(&mut self, route: Route) {
        self.gateways.insert(route, Gateway::new(route));
        self.run_on_gateway(route, Gateway::start_process);
    }

    pub(super) fn send_to_gateway(&mut self, route: Route, input: GatewayInput) {
        self.run_on_gateway(route, |gateway, world| gateway.handle_input(world, input));
    }

    /// Runs `step`, and passes its outputs to the oracle and the clients.
    pub(super) fn run_on_gateway(
        &mut self,
        route: Route,
        step: impl FnOnce(&mut Gateway, &mut World),
    ) {
        let gateway = self.gateways.get_mut(&route).expect("the gateway exists");
        step(gateway, &mut self.world);
        for output in std::mem::take(&mut gateway.outputs) {
            match output {
                GatewayOutput::Link(node_id, tag, observation) => {
                    let world = &mut self.world;
                    let result = self.oracle.check_frame(world, node_id, tag, observation);
                    let claims = world.unwrap_or_report(result);
                    self.audit_claims(claims);
                }
                GatewayOutput::Client(ClientId::Synthetic(tag), event) => {
                    self.handle_client_event(tag, event);
                }
                GatewayOutput::Client(ClientId::Device(connection_id), event) => {
                    self.device_events.push_back((connection_id, event));
                }
            }
        }
    }

    /// Returns whether each gateway has a link to the running process of every member that it lists.
    pub(super) fn has_gateway_links(&self) -> bool {
        let members: Vec<NodeId> = self.get_map().list_nodes().map(|(id, _)| id).collect();
        self.gateways.iter().all(|(route, gateway)| {
            gateway.process.as_ref().is_some_and(|process| {
                let is_pinned = matches!(route, Route::Node(_));
                (process.node_ids.iter()).all(|id| match members.contains(id) {
                    true => self.is_linked(process, *id),
                    false => is_pinned,
                })
            })
        })
    }

    /// Returns whether both ends have the link. One end keeps it for a while after a power loss.
    fn is_linked(&self, gateway: &GatewayProcess, node_id: NodeId) -> bool {
        let node = self
            .hosts
            .get(&node_id)
            .and_then(|host| host.process.as_ref());
        node.is_some_and(|node| node.links.is_linked_to(&gateway.links))
    }

    /// Lets the gateways dial and discover nodes, and checks their deadlines.
    pub(super) fn tick_gateways(&mut self) {
        for route in self.gateways.keys().copied().collect::<Vec<_>>() {
            let address = Address::Gateway(route);
            let reachable_ids: Vec<NodeId> = (self.gateways[&route].process.iter())
                .flat_map(|process| {
                    (process.node_ids.iter().copied()).filter(|id| self.is_linked(process, *id))
                })
                .filter(|id| self.find_node(*id).is_some())
                .filter(|id| self.world.network.is_connected(address, Address::Node(*id)))
                .collect();
            let now = self.world.get_now();
            let has_cpu_backlog = |id| self.hosts[&id].measure_cpu_backlog(now) > MAX_CPU_BACKLOG;
            let rng = &mut self.world.rng;
            let is_query_due =
                matches!(route, Route::Gateway(_)) && rng.random_bool(QUERY_PROBABILITY);
            let queried_id = reachable_ids.iter().filter(|_| is_query_due).choose(rng);
            let map = queried_id.and_then(|id| Some(Arc::clone(self.find_node(*id)?.get_map())));

            let world = &mut self.world;
            let gateway = self.gateways.get_mut(&route).expect("the gateway exists");
            let Some(process) = &mut gateway.process else {
                continue;
            };
            if gateway.is_paused {
                process.restart_deadlines(now);
                continue;
            }
            let is_reachable = |id| reachable_ids.contains(&id) && !has_cpu_backlog(id);
            let result = process.check_nodes(now, &mut self.oracle, is_reachable);
            world.unwrap_or_report(result.and(process.check_router(now)));
            // An operator reloads a gateway whose nodes have all left the cluster.
            let mut members = world.committed_map.list_nodes();
            let is_stranded = !members.any(|(id, _)| process.node_ids.contains(&id));
            drop(members);
            if let Some(map) = is_stranded
                .then(|| Arc::clone(&world.committed_map))
                .or(map)
            {
                process.follow_map(world, &map, &mut gateway.outputs);
            }
            process.dial_nodes(world);
            self.run_on_gateway(route, |_, _| {});
        }
    }
}
