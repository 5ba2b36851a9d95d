//! Runs one node's store at production age, scaled down. `benchmarks/aged-store` builds and runs it.
//!
//! The model is a node with 6 TB, 32 GiB of memory, a disk of 500 MB/s and 555 sends per second.
//! Sizes shrink by `--scale`. The disk's speed and the sends shrink by the same factor, and then they
//! and the merge schedule are sped up by `--speedup`. With both equal, the default, requests see the
//! real disk and load, and a merge cycle of a week takes minutes.

mod disk;
mod load;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use sorrel_store::executor::ThreadExecutor;
use sorrel_store::fs::{DiskFileSystem, FileSystem};
use sorrel_store::{
    DigestKey, Environment, Notifier, ShardLayout, StorageKey, Store, StoreConfig, StoreError,
    StoreOptions, TieredStore, Update,
};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::MAX_BATCH_CELLS;
use sorrel_wire::{CELL_BYTES, MailboxId};

use self::disk::{Disk, ThrottledFileSystem};
use self::load::{Load, Mailbox, QUOTA_CELLS, RELEASE_CELLS, Rates, create_cells};

const NODE_BYTES: f64 = 6e12;
const MEMORY_BYTES: f64 = (32_u64 << 30) as f64;
const DISK_BYTES_PER_SECOND: f64 = 500e6;
const SENDS_PER_SECOND: f64 = 555.0;

/// A node of a production cluster has about as many.
const SHARD_COUNT: u32 = 16;

/// The share of the bytes that is in mailboxes at their quota.
const FULL_SHARE: f64 = 0.875;

/// The mean time for which such a mailbox stays full.
const SLEEP_DURATION: Duration = Duration::from_hours(270 * 24);

/// About the time in which garbage makes each shard rewrite itself.
const MERGE_CYCLE: Duration = Duration::from_hours(7 * 24);

/// Mailboxes are not scaled, and a slice holds at least one.
const MIN_SLICE_BYTES: u64 = QUOTA_CELLS as u64 * CELL_BYTES as u64;

/// A checkpoint has fixed costs, so it is not sped up further.
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Parser)]
struct Arguments {
    /// The store is created in a temporary directory below this one, which must be faster than the
    /// modeled disk.
    #[arg(long, default_value = "/dev/shm")]
    parent_directory: PathBuf,
    /// Size of the store. The default is half of the free space, up to 8.
    #[arg(long)]
    store_gb: Option<f64>,
    /// The default is 6 TB divided by the store's size. Fix it to compare two sizes.
    #[arg(long)]
    scale: Option<f64>,
    /// The default is the scale.
    #[arg(long)]
    speedup: Option<f64>,
    /// The default is one merge cycle.
    #[arg(long)]
    seconds: Option<u64>,
    /// Also limits each merge thread's reads to this many MB/s, and starts with so much garbage in
    /// the largest shard that it is rewritten.
    #[arg(long)]
    merge_mb_per_s: Option<f64>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.parent_directory)?;
    let free_bytes = DiskFileSystem::open_unlocked(directory.path())?.get_available_bytes()? as f64;
    let store_bytes = (arguments.store_gb).map_or((free_bytes / 2.0).min(8e9), |size| size * 1e9);
    ensure!(
        (1e8..free_bytes / 1.4).contains(&store_bytes),
        "store_bytes={store_bytes} must be at least 0.1 GB, and fit 1.4 times in free_bytes={free_bytes}"
    );
    let scale = arguments.scale.unwrap_or(NODE_BYTES / store_bytes);
    let speedup = arguments.speedup.unwrap_or(scale);
    ensure!(
        scale >= 1.0 && speedup >= 1.0,
        "scale={scale} and speedup={speedup} must be at least 1"
    );

    // The store and the page cache each get half of the memory.
    let half_memory_bytes = (MEMORY_BYTES / scale / 2.0) as u64;
    let mut options = StoreOptions::from_memory_bytes(half_memory_bytes);
    options.slice_bytes = ((options.slice_bytes as f64 / scale) as u64).max(MIN_SLICE_BYTES);
    options.merge_interval = options.merge_interval.div_f64(speedup);
    options.checkpoint_interval =
        (options.checkpoint_interval.div_f64(speedup)).max(MIN_CHECKPOINT_INTERVAL);
    let mut mailboxes = list_mailboxes(store_bytes);
    let full_count = mailboxes
        .iter()
        .filter(|mailbox| !mailbox.is_released)
        .count();
    let rates = Rates {
        duration: (arguments.seconds).map_or(MERGE_CYCLE.div_f64(speedup), Duration::from_secs),
        send_interval: Duration::from_secs_f64(scale / speedup / SENDS_PER_SECOND),
        drain_interval: SLEEP_DURATION.div_f64(speedup * full_count as f64),
    };
    let disk = Arc::new(Disk {
        bytes_per_second: DISK_BYTES_PER_SECOND / scale * speedup,
        merge_bytes_per_second: arguments.merge_mb_per_s.map(|rate| rate * 1e6),
        cache_bytes: half_memory_bytes,
        state: Default::default(),
    });
    println!(
        "store_gb={:.2} scale={scale:.0} speedup={speedup:.0} mailboxes={} memory_mib={} disk_mb_per_s={:.1} seconds={}",
        store_bytes / 1e9,
        mailboxes.len(),
        half_memory_bytes >> 19,
        disk.bytes_per_second / 1e6,
        rates.duration.as_secs()
    );
    build_store(directory.path(), &mailboxes, options.slice_bytes)?;
    if arguments.merge_mb_per_s.is_some() {
        create_garbage(directory.path(), &mut mailboxes)?;
    }
    let file_system = ThrottledFileSystem {
        inner: Box::new(DiskFileSystem::open_exclusive(directory.path())?),
        disk: disk.clone(),
    };
    let store = open_store(Arc::new(file_system), options)?;
    measure_load(Load::new(store, mailboxes)?, &rates, &disk)
}

fn measure_load(load: Load, rates: &Rates, disk: &Disk) -> Result<()> {
    let (store, results) = load.run_load(rates)?;
    let (usage, start) = (store.get_usage(), Instant::now());
    drop(store);
    let (state, confirms) = (disk.lock_state(), &results.confirm_micros);
    println!(
        "sends={} released_cells={} drained_cells={} merged_gb={:.2} disk_per_live={:.2}",
        confirms.len(),
        results.released_cells,
        results.drained_cells,
        usage.merges.written_bytes as f64 / 1e9,
        usage.disk_bytes as f64 / (usage.cell_count as f64 * CELL_BYTES as f64)
    );
    println!(
        "read_kb_per_send={} written_kb_per_send={} max_layers={} max_debt_mb={} stop_ms={} max_confirm_ms={}",
        state.read_bytes / 1000 / confirms.len().max(1),
        state.written_bytes / 1000 / confirms.len().max(1),
        results.max_layer_count,
        results.max_debt_bytes / 1_000_000,
        start.elapsed().as_millis(),
        confirms.max().div_ceil(1000)
    );
    let p99_confirm_ms = confirms.value_at_quantile(0.99).div_ceil(1000);
    println!(
        "refused={} p99_confirm_ms={p99_confirm_ms}",
        results.refused_count
    );
    Ok(())
}

/// The released mailboxes are spread over their cycle, from half of [`RELEASE_CELLS`] to all.
fn list_mailboxes(store_bytes: f64) -> Vec<Mailbox> {
    let cell_count = store_bytes / CELL_BYTES as f64;
    let full_count = (cell_count * FULL_SHARE / f64::from(QUOTA_CELLS)).round() as u32;
    let released_count =
        (cell_count * (1.0 - FULL_SHARE) / (0.75 * f64::from(RELEASE_CELLS))) as u32;
    let create_mailbox = |index: u32| Mailbox {
        id: MailboxId(derive_bytes("aged mailbox", &[&index.to_le_bytes()])),
        is_released: index < released_count,
        cell_numbers: match index < released_count {
            true => 0..RELEASE_CELLS / 2 + RELEASE_CELLS / 2 * index / released_count,
            false => 0..QUOTA_CELLS,
        },
        drain_cursor: None,
    };
    (0..released_count + full_count)
        .map(create_mailbox)
        .collect()
}

fn open_store(file_system: Arc<dyn FileSystem>, options: StoreOptions) -> Result<TieredStore> {
    let thread = std::thread::current();
    let notifier: Notifier = Arc::new(move || thread.unpark());
    let environment = Environment {
        file_system,
        executor: Box::new(ThreadExecutor::start(&notifier, options.commit_interval)?),
        seed: rand::random(),
        start_time: Duration::ZERO,
    };
    let config = StoreConfig {
        layout: SHARD_COUNT.try_into()?,
        digest_key: DigestKey([1; 16]),
    };
    Ok(TieredStore::open_in(
        environment,
        config,
        StorageKey([2; 32]),
        options,
    )?)
}

/// Fills the store at full speed, and finishes its merges.
fn build_store(directory: &Path, mailboxes: &[Mailbox], slice_bytes: u64) -> Result<()> {
    let options = StoreOptions {
        slice_bytes,
        ..StoreOptions::default()
    };
    let mut store = open_store(
        Arc::new(DiskFileSystem::open_exclusive(directory)?),
        options,
    )?;
    let cells = create_cells(0..QUOTA_CELLS);
    for mailbox in mailboxes {
        for batch in cells[..mailbox.cell_numbers.len()].chunks(MAX_BATCH_CELLS) {
            while let Err(error) = store.apply_update(Update::from_appends(mailbox.id, batch)) {
                ensure!(matches!(error, StoreError::Busy), error);
                store.run_maintenance(Duration::ZERO)?;
                std::thread::park_timeout(Duration::from_millis(1));
            }
        }
    }
    store.write_checkpoint()?;
    for now in [Duration::ZERO, MERGE_CYCLE, 2 * MERGE_CYCLE] {
        store.run_maintenance(now)?;
        while store.has_background_work() {
            std::thread::park_timeout(Duration::from_millis(1));
            store.run_maintenance(now)?;
        }
    }
    Ok(())
}

/// Removes a fifth of the cells of the largest shard.
fn create_garbage(directory: &Path, mailboxes: &mut [Mailbox]) -> Result<()> {
    let file_system = Arc::new(DiskFileSystem::open_exclusive(directory)?);
    let mut store = open_store(file_system, StoreOptions::default())?;
    let layout = ShardLayout::try_from(SHARD_COUNT)?;
    let ranges = layout.list_shards().map(|shard| layout.get_range(shard));
    let largest = ranges.max_by_key(|range| store.summarize_range(*range).cell_count);
    for mailbox in mailboxes {
        if largest.is_some_and(|range| range.contains(&mailbox.id)) {
            mailbox.cell_numbers.start = mailbox.cell_numbers.end / 5;
            let cells = create_cells(0..mailbox.cell_numbers.start);
            let cell_ids: Vec<_> = cells.iter().map(|cell| cell.id).collect();
            store.apply_update(Update::from_removals(mailbox.id, &cell_ids))?;
        }
    }
    Ok(store.write_checkpoint()?)
}
