//! Constructors of the tiered store.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::channel;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};

use super::checkpoint::{INTERVAL_SHARES, ManifestStatus, Phase};
use super::context::Context;
use super::exports::Exports;
use super::imports::Imports;
use super::io_observer::Observed;
use super::key_hasher::KeyHasher;
use super::log::{self, Log, LogTail};
use super::manifest::Manifest;
use super::merges::Merges;
use super::recovery::{load_manifest, load_state, open_log_file, replay_epoch, rewrite_last_frame};
use super::repairs::Repairs;
use super::reserve_file::{ReserveFile, VOLUME_DIVISOR, WriteClass};
use super::run::filter::FilterBudget;
use super::run::page_cache::PageCache;
use super::salvage::{PROGRESS_KEY, salvage_store};
use super::scrub::Scrub;
use super::space::DiskSpace;
use super::state::State;
use super::{StorageKey, StoreOptions, TieredStore};
use crate::executor::{Executor, ThreadExecutor};
use crate::fs::{Access, DiskFileSystem, File, FileSystem, is_disk_full};
use crate::update::UpdatePlan;
use crate::{Notifier, PrefetchId, Store, StoreConfig, StoreError};

/// Everything outside the store that affects it. With a simulated file system, a manual executor
/// and a fixed seed, the store is deterministic.
pub struct Environment {
    /// The data directory.
    pub file_system: Arc<dyn FileSystem>,
    /// Runs the disk work.
    pub executor: Box<dyn Executor>,
    /// Seeds nonces, keys and file names, so it must differ at each start.
    pub seed: [u8; 32],
    /// Unix time at the first [`crate::Store::run_maintenance`]. It only aligns the merges of replicas.
    pub start_time: Duration,
}

impl TieredStore {
    /// A file that the store never replaces, but often changes. So a restore of an earlier state copies it.
    pub const PERMANENT_FILE_NAME: &str = log::FILE_NAMES[0];

    /// Opens the store in `directory`, or creates it if the directory is empty or missing. It fails with
    /// [`StoreError::DiskFull`] if the manifest of an earlier release has no space for its upgrade.
    pub fn open(
        directory: &Path,
        config: StoreConfig,
        storage_key: StorageKey,
        options: StoreOptions,
        notifier: Notifier,
    ) -> Result<Self, StoreError> {
        let file_system = DiskFileSystem::open_exclusive(directory)?;
        Self::open_on_disk(file_system.into(), config, storage_key, options, notifier)
    }

    /// Removes the store in `directory` if only its layout differs from `config`, it has nothing but
    /// metadata, and `is_unused` returns true for it.
    pub fn remove_if_unused(
        directory: &Path,
        config: StoreConfig,
        storage_key: StorageKey,
        options: StoreOptions,
        is_unused: impl FnOnce(&Self) -> Result<bool, StoreError>,
    ) -> Result<(), StoreError> {
        let file_system = Arc::new(DiskFileSystem::open_exclusive(directory)?);
        let Some(manifest) = Manifest::read_file(&*file_system, &storage_key)? else {
            return Ok(());
        };
        if manifest.config == config || manifest.config.digest_key != config.digest_key {
            return Ok(());
        }
        let notifier: Notifier = Arc::new(|| {});
        let disk = Arc::clone(&file_system);
        let store = Self::open_on_disk(disk, manifest.config, storage_key, options, notifier)?;
        let usage = store.get_usage();
        let is_empty = usage.cell_count + usage.tombstone_count + usage.record_count == 0;
        if is_empty && usage.fault_count + usage.merges.run_count == 0 && is_unused(&store)? {
            drop(store);
            // A log with contents but no manifest would count as damage.
            for name in log::FILE_NAMES {
                file_system.create_file(name)?.sync_data()?;
            }
            Manifest::remove_files(&*file_system)?;
        }
        Ok(())
    }

    fn open_on_disk(
        file_system: Arc<DiskFileSystem>,
        config: StoreConfig,
        storage_key: StorageKey,
        mut options: StoreOptions,
        notifier: Notifier,
    ) -> Result<Self, StoreError> {
        let max_reserve_bytes = file_system.get_total_bytes()? / VOLUME_DIVISOR;
        options.reserve_file_bytes = options.reserve_file_bytes.min(max_reserve_bytes);
        let environment = Environment {
            file_system,
            executor: Box::new(ThreadExecutor::start(&notifier, options.commit_interval)?),
            seed: rand::random(),
            start_time: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        };
        Self::open_in(environment, config, storage_key, options)
    }

    /// Opens or creates the store in `environment`.
    pub fn open_in(
        environment: Environment,
        config: StoreConfig,
        storage_key: StorageKey,
        options: StoreOptions,
    ) -> Result<Self, StoreError> {
        let Environment {
            file_system,
            executor,
            seed,
            start_time,
        } = environment;
        // Every later commit depends on these files, which may be an unsynced copy.
        file_system.sync_all_files()?;
        let mut rng = ChaCha20Rng::from_seed(seed);
        let io_observer = Arc::default();
        let file_system = Arc::new(Observed::new(file_system, Arc::clone(&io_observer)));
        let reserve_file = ReserveFile::new(file_system, options.reserve_file_bytes);
        let context = Arc::new(Context {
            file_system: reserve_file.wrap_file_system(WriteClass::Manifest),
            reserve_file,
            config,
            storage_key: storage_key.clone(),
            hasher: KeyHasher::generate(config.digest_key, &mut rng),
            fault_counter: Default::default(),
            filter_budget: FilterBudget::new(options.filter_bytes),
            run_file_bytes: AtomicU64::new(0),
            is_closing: AtomicBool::new(false),
            flush_pace: Arc::default(),
            merge_pace: Arc::default(),
            flush_lock: Mutex::default(),
        });
        let mut manifest = load_manifest(&context, &mut rng)?;
        let manifest_bytes = manifest.seal_contents(&storage_key, rng.random());
        (context.reserve_file).set_manifest_bytes(Manifest::count_disk_bytes(&manifest_bytes));
        // The previous release would take a newer log frame for damage, and erase the store.
        if manifest.is_outdated {
            // A new reserve would keep the last free blocks for the log, but an existing one may be needed.
            let write_manifest = || Manifest::write_files(&*context.file_system, &manifest_bytes);
            write_manifest()
                .or_else(|error| match is_disk_full(&error) {
                    true => (context.reserve_file.open_and_grow()).and_then(|()| write_manifest()),
                    false => Err(error),
                })
                .map_err(|error| match is_disk_full(&error) {
                    true => StoreError::DiskFull,
                    false => error.into(),
                })?;
        }
        context.reserve_file.open_and_grow()?;
        let mut repairs = Repairs::default();
        repairs.fault_count += u64::from(Manifest::restore_copy(&*context.file_system)?);
        let (mut state, files, tail) = match load_contents(&context, &manifest, &options) {
            Err(StoreError::Corrupt { .. }) if !options.is_only_replica => {
                repairs.fault_count += 1;
                manifest = salvage_store(&context, &mut manifest, &options, &mut rng)?;
                load_contents(&context, &manifest, &options)?
            }
            result => result?,
        };
        let mut merges = Merges::default();
        for layer in state
            .shards
            .iter_mut()
            .flat_map(|shard| shard.cold.layers.iter_mut())
        {
            layer.merge_id = merges.allocate_id();
        }
        let checkpoint = manifest.checkpoint;
        let [epoch, next_epoch] = checkpoint.epochs;
        rewrite_last_frame(&*files[epoch.file_index], &storage_key, &tail)?;

        let mut log = Log::new(files, storage_key, &tail, ChaCha20Rng::from_rng(&mut rng))?;
        let (event_sender, events) = channel();
        let mut store = Self {
            context,
            options,
            io_observer,
            interval_share: rng.random_range(INTERVAL_SHARES),
            rng,
            state,
            page_cache: PageCache::new(),
            last_prefetch_id: PrefetchId(0),
            finished_prefetches: VecDeque::new(),
            plan: UpdatePlan::default(),
            scrub: Scrub::new(manifest.scrub_cursor, start_time),
            space: DiskSpace::create_unmeasured(),
            has_recent_sync_request: false,
            log_progress: log.poll_progress()?,
            log,
            checkpoint,
            phase: Phase::Idle,
            manifest: ManifestStatus {
                is_stale: false,
                has_new_merges: false,
                next_merge_commit_time: start_time,
                is_writing: false,
                started_count: 0,
                durable_count: 0,
                file_index: epoch.file_index,
                obsolete_runs: Vec::new(),
            },
            frozen_bytes: 0,
            last_checkpoint_time: start_time,
            epoch_duration: Duration::ZERO,
            executor,
            events,
            event_sender,
            now: start_time,
            last_maintenance: None,
            merges,
            exports: Exports::default(),
            imports: Imports::default(),
            repairs,
            is_building_filter: false,
            is_growing_reserve: false,
            has_flush_failed: false,
            retry_time: None,
            failure: None,
        };
        store.resume_checkpoint(LogTail {
            epoch: next_epoch,
            last_frame_offset: 0,
            offset: 0,
            ..tail
        })?;
        store.measure_space()?;
        Ok(store)
    }

    /// Replays the epoch that begins at `start`. If it has records, the crash interrupted a
    /// checkpoint, which continues from the same position.
    fn resume_checkpoint(&mut self, start: LogTail) -> Result<(), StoreError> {
        let files = self.log.files.clone();
        let storage_key = self.context.storage_key.clone();
        let tail = replay_epoch(
            &*files[start.epoch.file_index],
            &storage_key,
            start.epoch,
            start.position,
            |record| {
                if matches!(self.phase, Phase::Idle) {
                    self.freeze_state(start.position);
                }
                self.state.apply_record(record);
            },
        )?;
        rewrite_last_frame(&*files[start.epoch.file_index], &storage_key, &tail)?;
        if tail.position > start.position {
            self.log = Log::new(
                files,
                storage_key,
                &tail,
                ChaCha20Rng::from_rng(&mut self.rng),
            )?;
            self.log_progress = self.log.poll_progress()?;
            self.advance_checkpoint();
        }
        Ok(())
    }
}

type LogFiles = [Arc<dyn File>; 2];

/// Opens the runs and the log, replays its first epoch, and verifies the second.
fn load_contents(
    context: &Context,
    manifest: &Manifest,
    options: &StoreOptions,
) -> Result<(State, LogFiles, LogTail), StoreError> {
    if manifest.checkpoint.metadata.contains_key(PROGRESS_KEY) {
        let detail = "the repair of a damaged or missing file is incomplete".into();
        return Err(StoreError::Corrupt { detail });
    }
    let mut state = load_state(context, manifest, options)?;
    let open_file = |file_index| open_log_file(&*context.file_system, file_index, Access::Direct);
    let files = [open_file(0)?, open_file(1)?];
    let (storage_key, checkpoint) = (&context.storage_key, &manifest.checkpoint);
    let [epoch, next_epoch] = checkpoint.epochs;
    let file = &*files[epoch.file_index];
    let tail = replay_epoch(file, storage_key, epoch, checkpoint.position, |record| {
        state.apply_record(record);
    })?;
    let file = &*files[next_epoch.file_index];
    replay_epoch(file, storage_key, next_epoch, tail.position, |_| {})?;
    Ok((state, files, tail))
}
