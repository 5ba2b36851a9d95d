//! An aged store: what the relay holds for devices that fell asleep at independent times, long
//! after the first releases. Every group has two dormant devices, which is the analyst's best case.

mod model;
mod stores;

use std::time::Duration;

use clap::Args;
use rand::RngExt;
use rand_distr::{Distribution, Exp, LogNormal};
use sorrel_store::{DigestKey, ShardLayout, StoreConfig};
use sorrel_wire::MailboxId;

pub use self::model::audit_model;
pub use self::stores::build_stores;
use sorrel_load::ground_truth::GroundTruth;
use sorrel_workload::{SeededRng, derive_rng};

const SECONDS_PER_DAY: f64 = 86_400.0;
const CELL_PAYLOAD_BYTES: f64 = 960.0;

/// Sleep lasts up to this many times `release_after`: 18 months for 7 days.
const MAX_SLEEP_FACTOR: f64 = 78.0;

/// Release happens after the mean delay times a factor in this range, drawn per mailbox. As on a
/// device, the longest delay is twice the shortest.
const RELEASE_FACTORS: std::ops::Range<f64> = 2.0 / 3.0..4.0 / 3.0;

/// Each roster change also seals the mailboxes of two awake members, and fills a slot.
const AWAKE_MEMBER_COUNT: usize = 2;

/// The population and its traffic.
#[derive(Debug, Clone, Args)]
pub struct AgedOptions {
    /// Number of groups, each with two sleeping devices.
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub group_count: u32,
    /// Number of nodes, each with a replica of every mailbox.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=5))]
    pub node_count: u32,
    /// Number of shards in the cluster.
    #[arg(long = "shard-count", default_value = "256", value_parser = parse_layout)]
    pub layout: ShardLayout,
    /// For `audit-model`: the shards that each node holds, and that share its merge bandwidth. Fewer
    /// than all stand for a larger cluster.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub node_shard_count: Option<u32>,
    /// For `audit-model`: the size of the mailboxes that stay at their quota and so never change, as
    /// a multiple of the others. They are not attacked, but make merges of the oldest layer rarer.
    #[arg(long, default_value_t = 0)]
    pub full_mailbox_factor: u16,
    /// Mean blobs per group and day. Groups vary log-normally.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    pub daily_blobs: u32,
    /// Mean roster changes per group and year. The default replaces each device every three years.
    #[arg(long, default_value_t = 1.8, value_parser = parse_rate)]
    pub yearly_changes: f64,
    /// Mean time for which a dormant device's cells stay. Real stores need about 50 MiB of disk per node and
    /// hour for each 1,000 groups, and three times that of memory.
    #[arg(long, value_parser = sorrel_net::duration::parse_duration)]
    pub release_after: Duration,
    /// Seeds the traffic and the stores.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// Times are seconds since the start. The snapshot is taken at [`AgedOptions::get_end_time`].
#[derive(Default)]
struct Group {
    /// One for each dormant device and epoch.
    mailboxes: Vec<Mailbox>,
    /// The other records of each change since the start, and its time.
    records: Vec<(f64, MailboxId, ChangeRecord)>,
    /// Time and cell count of each blob, in time order.
    blobs: Vec<(f64, u32)>,
}

struct Mailbox {
    id: MailboxId,
    /// Cells stay from then on, because the epoch has begun and the owner sleeps.
    start_time: f64,
    /// Infinite in the current epoch.
    seal_time: f64,
    /// The owner was awake in this epoch.
    has_token: bool,
    /// Age at which a cell is released.
    retention: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum ChangeRecord {
    AwakeMailbox,
    Slot,
}

impl Group {
    fn list_blobs(&self, mailbox: &Mailbox) -> impl DoubleEndedIterator<Item = (f64, u32)> {
        let times = mailbox.start_time..mailbox.seal_time;
        (self.blobs.iter().copied()).filter(move |blob| times.contains(&blob.0))
    }
}

fn parse_layout(text: &str) -> anyhow::Result<ShardLayout> {
    Ok(text.parse::<u32>()?.try_into()?)
}

fn parse_rate(text: &str) -> anyhow::Result<f64> {
    let rate: f64 = text.parse()?;
    anyhow::ensure!(
        (0.0..=1e6).contains(&rate),
        "it is not between 0 and 1,000,000"
    );
    Ok(rate)
}

impl AgedOptions {
    /// By then every mailbox has had releases.
    fn get_end_time(&self) -> f64 {
        2.0 * self.release_after.as_secs_f64()
    }

    fn build_store_config(&self) -> StoreConfig {
        StoreConfig {
            layout: self.layout,
            digest_key: DigestKey(derive_rng(self.seed, "aged digest key", 0).random()),
        }
    }

    /// Returns a group without blobs.
    fn generate_epochs(&self, group_index: u32) -> Group {
        let mut rng = derive_rng(self.seed, "aged sleepers", group_index.into());
        let release_seconds = self.release_after.as_secs_f64();
        let dormant_devices = [(); 2].map(|()| {
            let id = MailboxId(rng.random());
            let sleep_time =
                self.get_end_time() - release_seconds * rng.random_range(0.0..MAX_SLEEP_FACTOR);
            (
                id,
                sleep_time,
                release_seconds * rng.random_range(RELEASE_FACTORS),
            )
        });
        let gaps = Exp::new(self.yearly_changes / 365.0 / SECONDS_PER_DAY)
            .expect("the rate is not negative");
        let mut group = Group::default();
        // From the current epoch back to the one in which the store starts.
        let mut seal_time = f64::INFINITY;
        while seal_time > 0.0 {
            let epoch_time = seal_time.min(self.get_end_time()) - gaps.sample(&mut rng);
            for (id, sleep_time, retention) in dormant_devices {
                group.mailboxes.push(Mailbox {
                    id: if seal_time.is_finite() {
                        MailboxId(rng.random())
                    } else {
                        id
                    },
                    start_time: sleep_time.max(epoch_time),
                    seal_time,
                    has_token: sleep_time > epoch_time,
                    retention,
                });
            }
            if seal_time.is_finite() {
                let kinds = [ChangeRecord::AwakeMailbox; AWAKE_MEMBER_COUNT]
                    .into_iter()
                    .chain([ChangeRecord::Slot]);
                (group.records)
                    .extend(kinds.map(|kind| (seal_time, MailboxId(rng.random()), kind)));
            }
            seal_time = epoch_time;
        }
        group
    }

    fn generate_group(&self, group_index: u32) -> Group {
        let rng = &mut derive_rng(self.seed, "aged blobs", group_index.into());
        let sample_log_normal = |rng: &mut SeededRng, median: f64, deviation| {
            LogNormal::new(median.ln(), deviation)
                .expect("the deviation is finite")
                .sample(rng)
        };
        let daily_blobs =
            f64::from(self.daily_blobs) * sample_log_normal(rng, (-0.5_f64).exp(), 1.0).max(0.1);
        let gaps = Exp::new(daily_blobs / SECONDS_PER_DAY).expect("the rate is positive");
        let mut blobs = Vec::new();
        let mut time = gaps.sample(rng);
        while time < self.get_end_time() {
            let blob_bytes = sample_log_normal(rng, 600.0, 1.5).min(f64::from(1 << 20));
            blobs.push((time, (blob_bytes / CELL_PAYLOAD_BYTES).ceil() as u32));
            time += gaps.sample(rng);
        }
        Group {
            blobs,
            ..self.generate_epochs(group_index)
        }
    }

    fn build_ground_truth(&self) -> GroundTruth {
        let list_members = |index| {
            let Group {
                mailboxes, records, ..
            } = self.generate_epochs(index);
            let mailbox_ids = mailboxes.into_iter().map(|mailbox| mailbox.id);
            mailbox_ids
                .chain(records.into_iter().map(|record| record.1))
                .collect()
        };
        GroundTruth {
            groups: (0..self.group_count).map(list_members).collect(),
        }
    }
}
