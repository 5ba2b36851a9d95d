//! `sorrel node`, `sorrel gateway` and `sorrel notifier`.

use std::io;
use std::path::{Path, PathBuf, absolute};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Subcommand};
use sorrel_gateway::{check_gateway_config, load_gateway_config};
use sorrel_net::RELEASE_VERSION;
use sorrel_net::config::{load_toml, resolve_config_paths};
use sorrel_net::process::{build_thread_pool, listen_for_shutdown, run_main_future, spawn_thread};
use sorrel_node::{NodeError, check_node_config};
use sorrel_notifier::{Notifier, check_notifier_config, load_notifier_config};
use sorrel_relay::NodeConfig;

use crate::logging::{flush_log, install_logger, reopen_log_file};
use crate::output::print_line;
use crate::signals::start_signal_thread;

/// From SIGINT or SIGTERM to the exit, whatever hangs. It is below systemd's default of 90 s.
const STOP_TIMEOUT: Duration = Duration::from_secs(60);

/// The commands that run a server process.
#[derive(Debug, Subcommand)]
pub enum ServerCommand {
    /// Run a relay node until SIGINT or SIGTERM
    Node(ServerArguments),

    /// Run a gateway until SIGINT or SIGTERM; SIGHUP reloads its tokens, credits file, relay key,
    /// notifier address and nodes
    Gateway(ServerArguments),

    /// Run the notifier, which wakes devices through push services, until SIGINT or SIGTERM
    Notifier(ServerArguments),
}

/// The arguments of a [`ServerCommand`].
#[derive(Debug, Args)]
pub struct ServerArguments {
    /// The TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,

    /// Check the file and the credentials, print the settings with their defaults, and exit
    #[arg(long)]
    check: bool,

    /// Append the log to this file instead of standard error; SIGHUP reopens it
    #[arg(long, value_name = "FILE")]
    log_file: Option<PathBuf>,

    /// Run only on these CPUs, separated by commas (Linux)
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    cpus: Vec<usize>,

    /// Write no core dump, even where the system pipes them to a program; only root can then trace
    /// the process (Linux)
    #[arg(long)]
    no_core_dump: bool,

    /// Exit when standard input closes, so that the process never outlives its parent
    #[arg(long)]
    exit_on_stdin_close: bool,
}

impl ServerCommand {
    /// Runs the server to completion. Call it before the process starts any thread.
    pub fn run(self) -> Result<()> {
        let (Self::Node(arguments) | Self::Gateway(arguments) | Self::Notifier(arguments)) = &self;
        let settings = match &self {
            Self::Node(_) => check_node(&arguments.config)?,
            Self::Gateway(_) => check_gateway(&arguments.config)?,
            Self::Notifier(_) => check_notifier(&arguments.config)?,
        };
        if arguments.check {
            return print_line(settings.to_string().trim_end());
        }
        if !arguments.cpus.is_empty() {
            set_affinity(&arguments.cpus)
                .with_context(|| format!("cannot run on cpus={:?}", arguments.cpus))?;
        }
        if arguments.no_core_dump {
            disable_core_dumps().context("cannot disable core dumps")?;
        }
        start_signal_thread(STOP_TIMEOUT, reopen_log_file)?;
        install_logger(arguments.log_file.as_deref())?;
        tracing::info!(version = RELEASE_VERSION, "starting");
        if arguments.exit_on_stdin_close {
            spawn_thread("stdin-watch", || {
                // An error means the same as the end of the input. Servers tolerate a sudden exit.
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                flush_log();
                std::process::exit(1);
            })?;
        }
        sync_config_file(&arguments.config);
        match &self {
            Self::Node(_) => run_node(&load_node_config(&arguments.config)?),
            Self::Gateway(_) => run_gateway(&arguments.config),
            Self::Notifier(_) => run_notifier(&arguments.config),
        }
    }
}

/// Makes a file durable that may be an unsynced copy, so that the process also starts after a power loss.
/// Errors are left to the loader: a read-only or virtual file system has nothing to sync.
fn sync_config_file(path: &Path) {
    let Ok(path) = path.canonicalize() else {
        return;
    };
    for path in path
        .ancestors()
        .take(2)
        .filter(|path| path.is_file() || path.is_dir())
    {
        let _ = std::fs::File::open(path).and_then(|file| file.sync_all());
    }
}

/// Returns the settings in effect.
fn check_node(config_file: &Path) -> Result<toml::Table> {
    let config = load_node_config(config_file)?;
    check_node_config(&config).with_context(|| format!("{config_file:?}"))?;
    Ok(toml::Table::try_from(config)?)
}

/// Returns the settings in effect, without the secret one.
fn check_gateway(config_file: &Path) -> Result<toml::Table> {
    let config = load_gateway_config(config_file)?;
    check_gateway_config(&config).with_context(|| format!("{config_file:?}"))?;
    let mut settings = toml::Table::try_from(config)?;
    settings.remove("access_tokens");
    Ok(settings)
}

/// Returns the settings in effect, and the public key that apps need.
fn check_notifier(config_file: &Path) -> Result<toml::Table> {
    let config = load_notifier_config(config_file)?;
    let public_key = check_notifier_config(&config).with_context(|| format!("{config_file:?}"))?;
    let mut settings = toml::Table::try_from(config)?;
    settings.insert("vapid_public_key".to_owned(), public_key.into());
    Ok(settings)
}

/// Relative directories are relative to the file, so a node's directory can be copied anywhere.
fn load_node_config(config_file: &Path) -> Result<NodeConfig> {
    let mut config: NodeConfig = load_toml(config_file)?;
    let paths = [
        ("data_directory", Some(&mut config.data_directory)),
        (
            "credentials_directory",
            Some(&mut config.credentials_directory),
        ),
        ("state_directory", config.state_directory.as_mut()),
        ("runtime_directory", config.runtime_directory.as_mut()),
    ];
    resolve_config_paths(config_file, paths)?;
    for (key, directory) in [
        ("state_directory", &config.state_directory),
        ("runtime_directory", &config.runtime_directory),
    ] {
        let Some(directory) = directory else { continue };
        ensure!(
            !absolute(directory)?.starts_with(absolute(&config.data_directory)?),
            "{config_file:?}: {key} is inside data_directory, so it would be erased or restored with that"
        );
    }
    ensure!(
        config.cluster.nodes.is_empty() || config.cluster.nodes_file.is_none(),
        "{config_file:?}: cluster.nodes_file would replace cluster.nodes; delete one of them"
    );
    if let Some(path) = &config.cluster.nodes_file {
        sync_config_file(&config_file.with_file_name(path));
    }
    config.cluster.load_founders(config_file)?;
    Ok(config)
}

fn run_node(config: &NodeConfig) -> Result<()> {
    sorrel_node::run_node(config).map_err(|error| match error {
        NodeError::Store(error) => anyhow!("data_directory={:?}: {error}", config.data_directory),
        error => error.into(),
    })
}

fn run_gateway(config_file: &Path) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    run_main_future(runtime, async {
        Ok(sorrel_gateway::run_gateway(config_file, listen_for_shutdown()?).await?)
    })
}

fn run_notifier(config_file: &Path) -> Result<()> {
    let runtime = build_thread_pool(tokio::runtime::Builder::new_multi_thread().enable_all())?;
    run_main_future(runtime, async {
        let shutdown = listen_for_shutdown()?;
        let notifier = Notifier::start(&load_notifier_config(config_file)?)?;
        tracing::info!(listen_address = %notifier.get_listen_address(), "notifier is listening");
        shutdown.await;
        notifier.shut_down().await;
        Ok(())
    })
}

/// Threads that the caller starts later inherit the affinity.
#[cfg(target_os = "linux")]
fn set_affinity(cpus: &[usize]) -> io::Result<()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
    let mut set = CpuSet::new();
    for cpu in cpus {
        if *cpu >= CpuSet::MAX_CPU {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        set.set(*cpu);
    }
    sched_setaffinity(None, &set)?;
    // The kernel drops the CPUs that are absent or not allowed.
    let effective_set = sched_getaffinity(None)?;
    match cpus.iter().find(|cpu| !effective_set.is_set(**cpu)) {
        Some(cpu) => Err(io::Error::other(format!("cpu={cpu} is not available"))),
        None => Ok(()),
    }
}

#[cfg(not(target_os = "linux"))]
fn set_affinity(_cpus: &[usize]) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// The core size limit is not enforced for a dump that is piped to a program: see `core(5)`.
#[cfg(target_os = "linux")]
fn disable_core_dumps() -> io::Result<()> {
    use rustix::process::{DumpableBehavior, set_dumpable_behavior};
    Ok(set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
}

#[cfg(not(target_os = "linux"))]
fn disable_core_dumps() -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
