//! Runs the subcommands of `sorrel cluster`. Results go to standard output, and what to do next to
//! standard error.

use std::collections::BTreeSet;
use std::fs::File;
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sorrel_control::OperatorError;
use sorrel_net::process::{listen_for_shutdown, raise_open_file_limit, run_main_future};
use sorrel_relay::ControlConfig;
use sorrel_relay::map::NodeState;

use super::arguments::*;
use super::diagnosis::{
    check_directory, check_other_changes, compare_directory, list_warnings, query_own_cluster,
    warn_of_placement,
};
use super::endpoint::{self, Endpoint, Location};
use super::layout::{CREDENTIALS_DIRECTORY_NAME, Layout};
use super::progress::wait_for_status;
use super::provisioning::{Shape, build_size_settings};
use super::record::build_next_setting;
use super::root_rotation::RootStep;
use super::{
    ClusterOptions, ClusterStatus, LocalCluster, ProcessId, gateways, membership, root_rotation,
    rotation,
};
use crate::output::{print_line, print_note};

const REAP_INTERVAL: Duration = Duration::from_millis(50);

const DEFAULT_METRICS_IP: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

const START_NODES: &str =
    "copy each node-N to its machine and run `sorrel node --config node-N/config.toml` there";
const START_GATEWAYS: &str = "copy each gateway-N to its machine and run `sorrel gateway --config \
                              gateway-N/config.toml` there";

impl ClusterCommand {
    /// Runs the command to completion.
    pub fn run(self) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        raise_open_file_limit()?;
        run_main_future(runtime, async {
            match self {
                Self::Up(arguments) => run_cluster(arguments).await,
                Self::Create(arguments) => create_cluster(arguments),
                Self::Form(arguments) => form_cluster(arguments).await,
                Self::Status(arguments) => print_status(arguments).await,
                Self::AddNode(arguments) => add_nodes(arguments).await,
                Self::AddGateway(arguments) => add_gateways(arguments).await,
                Self::AddNotifier(arguments) => add_notifier(arguments).await,
                Self::RemoveGateway(arguments) => remove_gateways(arguments).await,
                Self::SetPublicAddress(arguments) => set_public_addresses(arguments).await,
                Self::Refresh(directory) => refresh_directory(directory).await,
                Self::Drain(arguments) => drain_nodes(arguments).await,
                Self::Remove(arguments) => remove_nodes(arguments).await,
                Self::Tune(arguments) => super::tuning::tune_cluster(arguments).await,
                Self::Recover(arguments) => recover_cluster(arguments).await,
                Self::RotateToken(arguments) => rotate_token(arguments).await,
                Self::RotateKey(arguments) => rotate_key(arguments).await,
                Self::RotateRoot(arguments) => rotate_root(arguments).await,
            }
        })
    }
}

async fn run_cluster(arguments: UpArguments) -> Result<()> {
    let mut shutdown = pin!(listen_for_shutdown()?);
    let mut options = ClusterOptions::new(std::env::current_exe()?);
    if let Some(layout) = Layout::open(&arguments.directory)? {
        options.node_count = layout.get_node_count();
        options.gateway_count = layout.get_gateway_count();
    }
    options.node_count = arguments.nodes.unwrap_or(options.node_count);
    options.gateway_count = arguments.gateways.unwrap_or(options.gateway_count);
    options.replica_count = arguments.replicas;
    options.mailbox_quota = arguments.mailbox_quota;
    options.node_capacity = arguments.node_capacity;
    options.push_origins = arguments.push_origins;
    options.credits_file = arguments.credits_file;
    options.removes_runtime_files = false;
    options.has_web_listeners = true;
    print_note(format_args!(
        "starting nodes={} gateways={}",
        options.node_count, options.gateway_count
    ));
    let mut cluster = tokio::select! {
        result = LocalCluster::start(&arguments.directory, options) => result?,
        () = &mut shutdown => return Ok(()),
    };
    print_line(cluster.get_url())?;
    print_note(
        "ready: pass that URL as --relay, or web_url of cluster.json to a browser, and press Ctrl-C to stop",
    );
    while tokio::time::timeout(REAP_INTERVAL, &mut shutdown)
        .await
        .is_err()
    {
        for (id, status) in cluster.reap_exited()? {
            print_note(format_args!(
                "{id} ended ({status}); its command in cluster.json starts it again"
            ));
        }
    }
    cluster.stop().await
}

fn create_cluster(arguments: CreateArguments) -> Result<()> {
    let directory = &arguments.directory;
    ensure!(
        Layout::open(directory)?.is_none(),
        "{directory:?} already holds a cluster"
    );
    endpoint::check_new_zones(&[], &arguments.nodes)?;
    let metrics_ip = arguments.metrics.ip.unwrap_or(DEFAULT_METRICS_IP);
    let nodes = build_endpoints(&arguments.nodes, metrics_ip);
    let gateways = build_endpoints(&arguments.gateways, metrics_ip);
    let shape = Shape {
        replica_count: arguments.replicas,
        shard_count: arguments.shards,
        pod_size: arguments.pod_size,
        public_addresses: arguments.public_addresses.clone(),
        has_proxy_protocol: arguments.proxy_protocol,
    };
    let settings = build_node_settings(&arguments)?;
    let layout = Layout::create(directory, &nodes, &gateways, &shape, settings)?;
    let zones = BTreeSet::from_iter(nodes.iter().map(|node| &node.zone));
    print_note(format_args!(
        "created nodes={} zones={} replicas={} gateways={}",
        nodes.len(),
        zones.len(),
        layout.summary.replica_count,
        gateways.len()
    ));
    warn_of_placement(&layout);
    print_note(format_args!(
        "{START_NODES}\n{START_GATEWAYS}\nthen run `sorrel cluster form`"
    ));
    print_line(layout.get_url())
}

fn build_node_settings(arguments: &CreateArguments) -> Result<toml::Table> {
    let mut settings = build_size_settings(arguments.mailbox_quota, arguments.node_capacity)?;
    if let Some(path) = &arguments.data_directory {
        // A node refuses to start with its credentials inside it, and an operator may wipe it.
        ensure!(
            path.file_name()
                .is_some_and(|name| name != CREDENTIALS_DIRECTORY_NAME),
            "data_directory={path:?} must name a directory that holds nothing else"
        );
        settings.insert("data_directory".to_owned(), toml::Value::try_from(path)?);
    }
    if let Some(path) = &arguments.state_directory {
        settings.insert("state_directory".to_owned(), toml::Value::try_from(path)?);
    }
    if let Some(timeout) = arguments.replace_after {
        let seconds = u32::try_from(timeout.as_secs())
            .ok()
            .and_then(NonZeroU32::new);
        let control = ControlConfig {
            replace_after_s: seconds.context("--replace-after must be between 1s and 100 years")?,
            ..ControlConfig::default()
        };
        settings.insert("control".to_owned(), toml::Value::try_from(control)?);
    }
    Ok(settings)
}

async fn form_cluster(arguments: FormArguments) -> Result<()> {
    let layout = Layout::load(&arguments.directory.path)?;
    let absent_ids = layout
        .form_cluster(arguments.grace, arguments.statement.has_no_other_nodes)
        .await?;
    let operator = layout.build_operator()?;
    if !absent_ids.is_empty() {
        let absent_ids: Vec<_> = absent_ids.iter().map(|node_id| node_id.0).collect();
        print_note(format_args!(
            "formed without node_ids={absent_ids:?}; start them later, or `remove` them"
        ));
    }
    print_line(wait_for_status(&operator, arguments.timeout, ClusterStatus::is_settled).await?)
}

async fn print_status(arguments: StatusArguments) -> Result<()> {
    let layout = Layout::load(&arguments.directory.path)?;
    let operator = layout.build_operator()?;
    let is_done = |status: &ClusterStatus| status.is_settled() && status.healthy;
    let status = match arguments.wait {
        true => {
            let form = async {
                if layout.is_new() {
                    layout.form_cluster(Duration::MAX, false).await?;
                }
                std::future::pending().await
            };
            let status = tokio::select! {
                result = form => return result,
                result = wait_for_status(&operator, arguments.timeout, is_done) => result?,
            };
            layout.mark_as_formed();
            status
        }
        false => operator.query_status().await,
    };
    match arguments.json {
        true => print_line(serde_json::to_string(&status)?)?,
        false => print_line(&status)?,
    }
    for warning in list_warnings(&layout, &status).await {
        print_note(format_args!("warning: {warning}"));
    }
    ensure!(
        status.healthy,
        "the cluster is unhealthy: {}",
        status.problems.join("; ")
    );
    Ok(())
}

async fn add_nodes(arguments: AddNodeArguments) -> Result<()> {
    let (mut layout, _lock) = Layout::load_exclusively(&arguments.directory.path).await?;
    endpoint::check_new_zones(&layout.summary.nodes, &arguments.nodes)?;
    let metrics_ip = select_metrics_ip(&arguments.metrics, &layout, layout.list_node_ids());
    let endpoints = build_endpoints(&arguments.nodes, metrics_ip);
    for member in membership::add_nodes(&mut layout, &endpoints).await? {
        print_line(
            layout
                .get_process_directory(member.node_id.into())
                .display(),
        )?;
    }
    warn_of_placement(&layout);
    print_note(format_args!(
        "{START_NODES}; `sorrel cluster status --wait` follows the shard moves"
    ));
    Ok(())
}

async fn add_gateways(arguments: AddGatewayArguments) -> Result<()> {
    let (mut layout, _lock) = load_current_layout(&arguments.directory).await?;
    let metrics_ip = select_metrics_ip(&arguments.metrics, &layout, layout.list_gateway_ids());
    let endpoints = build_endpoints(&arguments.gateways, metrics_ip);
    for id in layout.create_gateways(&endpoints)? {
        print_note(format_args!("wrote {:?}", layout.get_process_directory(id)));
    }
    let next_step = match layout.summary.has_public_address {
        true => "then add it to the load balancer or the public name",
        false => "devices use a gateway once their URL lists it",
    };
    print_note(format_args!("{START_GATEWAYS}; {next_step}"));
    print_line(layout.get_url())
}

async fn add_notifier(arguments: AddNotifierArguments) -> Result<()> {
    let (mut layout, _lock) = load_current_layout(&arguments.directory).await?;
    let metrics_ip = select_metrics_ip(&arguments.metrics, &layout, layout.list_gateway_ids());
    let endpoint = arguments.notifier.to_endpoint(metrics_ip);
    layout.create_notifier(&endpoint, &arguments.push_origins)?;
    let setting = &mut layout.summary.record.notifier_address;
    *setting = build_next_setting(setting, &[endpoint.address])?;
    layout.publish_change().await?;
    print_note(
        "add the keys of APNs and FCM to notifier/config.toml, copy the directory to its machine, and \
         run `sorrel notifier --config notifier/config.toml` there. Then copy each \
         gateway-N/config.toml out, and send the gateways SIGHUP",
    );
    print_line(layout.get_process_directory(ProcessId::Notifier).display())
}

async fn remove_gateways(arguments: RemoveGatewayArguments) -> Result<()> {
    let (mut layout, _lock) = load_current_layout(&arguments.directory).await?;
    gateways::remove_gateways(&mut layout, &arguments.gateway_ids.into_iter().collect())?;
    layout.publish_change().await?;
    print_note(
        "removed: stop the gateways, and delete their directories here and on their machines. Copy \
         the other gateway-N/config.toml out before their next restart",
    );
    print_line(layout.get_url())
}

/// It writes no process's settings, so it also works on a directory that `refresh` has yet to update.
async fn set_public_addresses(arguments: PublicAddressArguments) -> Result<()> {
    let (mut layout, _lock) = Layout::load_exclusively(&arguments.directory.path).await?;
    layout.check_root_start_is_complete()?;
    let status = query_own_cluster(&layout).await?;
    let (record, _) = layout.exchange_record(&status).await?;
    layout.summary.record.public_address =
        build_next_setting(&record.public_address, &arguments.addresses)?;
    layout.summary.url.gateways = arguments.addresses;
    layout.summary.has_public_address = true;
    layout.publish_change().await?;
    // Its URL may have a revoked token.
    if let Err(error) = check_other_changes(&layout, &status).await {
        print_note(format_args!(
            "the addresses are set, and `refresh` prints the URL, because {error:#}"
        ));
        return Ok(());
    }
    print_note("devices keep dialing the previous addresses until they get this URL");
    print_line(layout.get_url())
}

async fn refresh_directory(directory: DirectoryArgument) -> Result<()> {
    let (mut layout, _lock) = Layout::load_exclusively(&directory.path).await?;
    layout.check_root_start_is_complete()?;
    let status = query_own_cluster(&layout).await?;
    let map = status.map.as_ref().ok_or(OperatorError::NoAnswer);
    let is_root_finished = layout.compare_root_keys(&status)?.is_some();
    layout.refresh_summary(map.map_err(membership::explain_error)?)?;
    layout.refresh_record().await?;
    check_other_changes(&layout, &status).await?;
    let secrets = layout.load_shared_secrets()?;
    // Without a running gateway, nothing would show that all their files are outdated.
    gateways::confirm_tokens(&layout, &secrets.access_tokens).await?;
    if is_root_finished {
        layout.remove_old_authority()?;
    }
    layout.update_root_files()?;
    layout.save_shared_secrets(&secrets)?;
    if let Some(address) = &layout.summary.notifier_address {
        let address = endpoint::format_address(address);
        layout.set_config_key(&layout.list_gateway_ids(), "notifier_address", address)?;
    }
    layout.remove_position_files()?;
    layout.save_nodes()?;
    print_line(layout.get_url())
}

async fn drain_nodes(DrainArguments { nodes, cancel }: DrainArguments) -> Result<()> {
    let operator = Layout::load(&nodes.directory.path)?.build_operator()?;
    let node_ids = nodes.get_node_ids();
    if cancel {
        let result = operator.set_node_states(&node_ids, NodeState::Active).await;
        return result.map_err(membership::explain_error);
    }
    membership::drain_nodes(&operator, &node_ids, nodes.timeout).await?;
    print_note("drained: the nodes hold no shard");
    Ok(())
}

async fn remove_nodes(arguments: RemoveArguments) -> Result<()> {
    let layout = Layout::load(&arguments.directory.path)?;
    membership::remove_nodes(&layout, &arguments.get_node_ids(), arguments.timeout).await?;
    print_note("removed: stop the nodes, and delete their directories here and on their machines");
    Ok(())
}

async fn recover_cluster(arguments: RecoverArguments) -> Result<()> {
    let layout = Layout::load(&arguments.directory.path)?;
    if !arguments.not_restored_ids.is_empty() {
        let node_ids = arguments.not_restored_ids.into_iter().collect();
        membership::end_waits(&layout.build_operator()?, &node_ids).await?;
        print_note("recovered: the nodes no longer wait");
        return Ok(());
    }
    let lost_ids = arguments.lost_ids.into_iter().collect();
    membership::recover_cluster(&layout, lost_ids, arguments.statement.has_no_other_nodes).await?;
    print_note(
        "recovered: the lost nodes' shards move to other nodes. If too few remain, run \
         `sorrel cluster add-node`. Then run `sorrel cluster remove` for the lost nodes",
    );
    Ok(())
}

async fn rotate_token(arguments: RotateTokenArguments) -> Result<()> {
    let (mut layout, _lock) = load_current_layout(&arguments.directory).await?;
    print_note(rotation::rotate_token(&mut layout, arguments.step).await?);
    print_line(layout.get_url())
}

async fn rotate_key(arguments: RotateKeyArguments) -> Result<()> {
    let (layout, _lock) = load_current_layout(&arguments.directory).await?;
    print_note(rotation::rotate_key(&layout, arguments.step).await?);
    Ok(())
}

async fn rotate_root(arguments: RotateRootArguments) -> Result<()> {
    let (mut layout, _lock) = Layout::load_exclusively(&arguments.directory.path).await?;
    if !matches!(arguments.step, RootStep::Start) {
        layout.check_root_start_is_complete()?;
    }
    let status = compare_directory(&layout).await?;
    let path = (arguments.root_key_file).unwrap_or_else(|| layout.get_root_key_file());
    print_note(root_rotation::rotate_root(&mut layout, &status, arguments.step, &path).await?);
    print_line(layout.get_url())
}

/// Returns the directory with its lock, unless the cluster shows that it is out of date.
async fn load_current_layout(directory: &DirectoryArgument) -> Result<(Layout, File)> {
    let (layout, lock) = Layout::load_exclusively(&directory.path).await?;
    check_directory(&layout).await?;
    Ok((layout, lock))
}

/// Inherits only a wildcard from the first of `ids`, since any other address belongs to its machine.
fn select_metrics_ip(argument: &MetricsArgument, layout: &Layout, ids: Vec<ProcessId>) -> IpAddr {
    let addresses = ids
        .into_iter()
        .find_map(|id| layout.load_addresses(id).ok());
    let existing_ip = addresses.map(|addresses| addresses.metrics.ip());
    (argument.ip.or(existing_ip.filter(IpAddr::is_unspecified))).unwrap_or(DEFAULT_METRICS_IP)
}

fn build_endpoints(locations: &[Location], metrics_ip: IpAddr) -> Vec<Endpoint> {
    let locations = locations.iter();
    (locations.map(|location| location.to_endpoint(metrics_ip))).collect()
}
