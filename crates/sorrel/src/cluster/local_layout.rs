//! Creates or reopens the files of a cluster whose processes all run on this machine.

use std::path::Path;

use anyhow::{Result, ensure};
use serde::Deserialize;
use sorrel_gateway::{CreditPolicy, WebConfig};
use sorrel_net::config::load_toml;
use sorrel_net::relay_url::HostPort;

use super::ClusterOptions;
use super::endpoint::Endpoint;
use super::layout::{Addresses, Layout};
use super::ports::PortReservations;
use super::provisioning::{Shape, build_size_settings};

const MAX_PROCESS_COUNT: usize = 2_000;

pub(super) fn create_or_reopen(
    directory: &Path,
    options: &ClusterOptions,
    ports: &mut PortReservations,
) -> Result<Layout> {
    // Before any file is written, so that a rejected value does not prevent the next start.
    let size_settings = build_size_settings(options.mailbox_quota, options.node_capacity)?;
    let credits_file = options.credits_file.as_deref();
    credits_file.map(CreditPolicy::load).transpose()?;
    let mut layout = match Layout::open(directory)? {
        Some(layout) => layout,
        None => {
            let nodes = reserve_endpoints("nodes", options.node_count, ports)?;
            let gateways = reserve_endpoints("gateways", options.gateway_count, ports)?;
            let shape = Shape {
                replica_count: options.replica_count,
                pod_size: options.pod_size,
                ..Shape::default()
            };
            Layout::create(directory, &nodes, &gateways, &shape, toml::Table::new())?
        }
    };
    check_layout(&layout, options)?;
    match (&options.push_origins[..], &layout.summary.notifier_address) {
        ([], _) => {}
        (origins, Some(_)) => layout.set_push_origins(origins)?,
        (origins, None) => {
            // A reopened cluster's ports are not in use yet, so the new ones could be the same.
            for id in layout.list_process_ids() {
                let addresses = layout.load_addresses(id)?;
                ports.reserve_again(addresses.listen);
                ports.reserve_again(addresses.metrics);
            }
            layout.create_notifier(&reserve_endpoints("notifiers", 1, ports)?[0], origins)?;
        }
    }
    let (node_ids, gateway_ids) = (layout.list_node_ids(), layout.list_gateway_ids());
    for (key, size) in size_settings {
        layout.set_config_key(&node_ids, &key, size)?;
    }
    if let Some(path) = credits_file {
        layout.set_config_key(&gateway_ids, "credits_file", std::path::absolute(path)?)?;
    }
    for (ids, thread_count) in [
        (node_ids, options.node_threads),
        (gateway_ids, options.gateway_threads),
    ] {
        if let Some(thread_count) = thread_count {
            layout.set_config_key(&ids, "worker_threads", thread_count)?;
        }
    }
    Ok(layout)
}

/// Returns the gateways' addresses for browsers. With `should_add`, each that has none gets one. The
/// cluster's other ports are reserved.
pub(super) fn prepare_web_listeners(
    layout: &Layout,
    should_add: bool,
    ports: &mut PortReservations,
) -> Result<Vec<HostPort>> {
    #[derive(Deserialize)]
    struct Config {
        web: Option<WebConfig>,
    }
    let (mut addresses, mut lacking_ids) = (Vec::new(), Vec::new());
    for id in layout.list_gateway_ids() {
        match load_toml::<Config>(&layout.get_config_file(id))?.web {
            Some(web) => {
                ports.reserve_again(web.listen);
                addresses.push(web.listen.into());
            }
            None => lacking_ids.extend(should_add.then_some(id)),
        }
    }
    for id in lacking_ids {
        let web = WebConfig {
            listen: ports.reserve_new()?,
            certificate_file: None,
            private_key_file: None,
        };
        addresses.push(web.listen.into());
        layout.set_config_key(&[id], "web", web)?;
    }
    Ok(addresses)
}

pub(super) fn reserve_endpoints(
    name: &str,
    process_count: usize,
    ports: &mut PortReservations,
) -> Result<Vec<Endpoint>> {
    ensure!(
        (1..=MAX_PROCESS_COUNT).contains(&process_count),
        "{name}={process_count} is outside 1..={MAX_PROCESS_COUNT}"
    );
    let reserve = |_| {
        let (listen, metrics) = (ports.reserve_new()?, ports.reserve_new()?);
        Ok(Endpoint {
            address: listen.into(),
            zone: String::new(),
            bind: Addresses { listen, metrics },
        })
    };
    (0..process_count).map(reserve).collect()
}

fn check_layout(layout: &Layout, options: &ClusterOptions) -> Result<()> {
    let directory = layout.get_directory();
    let replica_count = layout.summary.replica_count;
    for (name, existing, requested) in [
        ("nodes", layout.get_node_count(), options.node_count),
        (
            "gateways",
            layout.get_gateway_count(),
            options.gateway_count,
        ),
        (
            "replicas",
            replica_count,
            options.replica_count.unwrap_or(replica_count),
        ),
    ] {
        ensure!(
            existing == requested,
            "the cluster in {directory:?} has {name}={existing}, not {name}={requested}"
        );
    }
    for id in layout.list_process_ids() {
        ensure!(
            layout.load_addresses(id)?.listen.ip().is_loopback(),
            "{id} of the cluster in {directory:?} is not on a loopback address; start each process on its own machine"
        );
    }
    Ok(())
}
