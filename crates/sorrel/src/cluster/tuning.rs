//! `sorrel cluster tune`.

use std::num::NonZeroU64;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use sorrel_control::Tuning;
use sorrel_net::duration::parse_duration;
use sorrel_wire::CELL_BYTES;

use super::arguments::DirectoryArgument;
use super::diagnosis::query_own_cluster;
use super::layout::Layout;
use super::record::compute_next_revision;
use crate::output::{print_line, print_note};

const MAX_PAUSE: Duration = Duration::from_hours(7 * 24);

/// The arguments of `sorrel cluster tune`.
#[derive(Debug, Args)]
pub struct TuneArguments {
    #[command(flatten)]
    directory: DirectoryArgument,

    /// Most that repair and rebuilds fetch to one node per second
    #[arg(long, value_name = "SIZE", value_parser = parse_rate)]
    repair_rate: Option<ByteSize>,

    /// Most that shard moves copy to one node per second
    #[arg(long, value_name = "SIZE", value_parser = parse_rate)]
    move_rate: Option<ByteSize>,

    /// Start no shard move for this long, not even away from a silent node; 0s ends a pause
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pause: Option<Duration>,

    /// First return to each node's configured rates, and end a pause
    #[arg(long)]
    reset: bool,
}

pub(super) async fn tune_cluster(arguments: TuneArguments) -> Result<()> {
    let (mut layout, _lock) = Layout::load_exclusively(&arguments.directory.path).await?;
    let status = query_own_cluster(&layout).await?;
    // Any later command would give saved settings to the nodes.
    ensure!(
        status.map.is_some(),
        "no node answers, so nothing was changed; start the nodes and repeat the command"
    );
    let previous = layout.exchange_record(&status).await?.0.tuning;
    let mut tuning = arguments.apply_to(previous)?;
    if tuning != previous {
        tuning.revision = compute_next_revision(previous.revision)?;
    }
    layout.summary.record.tuning = tuning;
    let node_ids = layout.publish_record().await?;
    let describe_rate = |rate: Option<NonZeroU64>| {
        rate.map_or("as configured".to_owned(), |rate| {
            format!("{}/s", ByteSize(rate.get()))
        })
    };
    print_line(format_args!(
        "repair_rate: {}\nmove_rate: {}\npause: {}s",
        describe_rate(tuning.repair_bytes_per_s),
        describe_rate(tuning.move_bytes_per_s),
        tuning
            .find_pause(SystemTime::now())
            .unwrap_or_default()
            .as_secs()
    ))?;
    let mut members = status.nodes.iter().filter(|node| !node.is_lost);
    ensure!(
        node_ids.is_empty() || members.any(|node| !node_ids.contains(&node.member.node_id.0)),
        "no node has stored these settings, but the directory has, and its next command applies them; \
         `sorrel cluster tune --reset` undoes them"
    );
    if !node_ids.is_empty() {
        print_note(format_args!(
            "warning: node_ids={node_ids:?} get these settings at their next start, or when the command is repeated"
        ));
    }
    Ok(())
}

/// Accepts a rate as the command prints it, too.
fn parse_rate(text: &str) -> Result<ByteSize, String> {
    text.strip_suffix("/s").unwrap_or(text).parse()
}

impl TuneArguments {
    fn apply_to(&self, mut tuning: Tuning) -> Result<Tuning> {
        if self.reset {
            tuning = Tuning {
                revision: tuning.revision,
                ..Tuning::default()
            };
        }
        for (name, size, rate) in [
            (
                "--repair-rate",
                self.repair_rate,
                &mut tuning.repair_bytes_per_s,
            ),
            ("--move-rate", self.move_rate, &mut tuning.move_bytes_per_s),
        ] {
            if let Some(size) = size {
                ensure!(
                    size.as_u64() >= CELL_BYTES as u64,
                    "{name} {size} is below one cell of 1KiB"
                );
                *rate = NonZeroU64::new(size.as_u64());
            }
        }
        if let Some(pause) = self.pause {
            ensure!(pause <= MAX_PAUSE, "--pause {pause:?} exceeds 7 days");
            tuning.paused_until_s = match pause.is_zero() {
                true => 0,
                false => (UNIX_EPOCH.elapsed()? + pause).as_secs(),
            };
        }
        Ok(tuning)
    }
}
