//! The store's contents in memory, and the mutations that both callers and log replay apply.

use std::collections::BTreeMap;

use sorrel_wire::{CellId, MailboxId};

use super::context::Context;
use super::key_hasher::KeyHasher;
use super::log::record::{Control, Record};
use super::marker::Generations;
use super::memtable::{Body, Memtable};
use super::record_cache::RecordCache;
use super::records::RecordChange;
use super::shard::Shard;
use super::unsealed_cache::UnsealedCache;
use crate::{Digest, MailboxRange, ShardId, StoreConfig, StoreOptions, Update};

pub(super) struct State {
    pub config: StoreConfig,
    pub hasher: KeyHasher,
    pub shards: Vec<Shard>,
    pub metadata: BTreeMap<Vec<u8>, Vec<u8>>,
    pub record_cache: RecordCache,
    pub unsealed_cache: UnsealedCache,
    /// Memory of the active memtables.
    pub active_bytes: usize,
    /// Body buffers for reuse. The last was freed most recently, so it may still be in a cache.
    pub spare_bodies: Vec<Body>,
    /// Freeing them takes milliseconds, so the checkpoint that follows a deletion does it.
    pub deleted_memtables: Vec<Memtable>,
}

impl State {
    pub fn new(context: &Context, options: &StoreOptions) -> Self {
        Self {
            config: context.config,
            hasher: context.hasher.clone(),
            shards: context
                .config
                .layout
                .list_shards()
                .map(|id| Shard::new(context, id, options))
                .collect(),
            metadata: BTreeMap::new(),
            record_cache: RecordCache::new(&context.hasher, options),
            unsealed_cache: UnsealedCache::new(options),
            active_bytes: 0,
            spare_bodies: Vec::new(),
            deleted_memtables: Vec::new(),
        }
    }

    pub fn get_shard(&self, mailbox_id: &MailboxId) -> &Shard {
        &self.shards[usize::from(self.config.layout.get_shard(mailbox_id).0)]
    }

    /// Returns the shards that `range` overlaps, each with its part of the range.
    pub fn split_by_shard(
        &self,
        range: MailboxRange,
    ) -> impl Iterator<Item = (&Shard, MailboxRange)> {
        let layout = self.config.layout;
        let ids = layout.get_shard(&range.first).0..=layout.get_shard(&range.last).0;
        ids.filter(move |_| range.first <= range.last)
            .map(move |id| {
                let whole = layout.get_range(ShardId(id));
                let part = MailboxRange {
                    first: range.first.max(whole.first),
                    last: range.last.min(whole.last),
                };
                (&self.shards[usize::from(id)], part)
            })
    }

    pub fn prefetch_update(&self, update: &Update<'_>) {
        if !update.append.is_empty() {
            (self.unsealed_cache).prefetch_slot(&self.hasher, &update.mailbox_id);
        }
        self.get_shard(&update.mailbox_id)
            .prefetch_update(&self.hasher, update);
    }

    pub fn apply_record(&mut self, record: Record<'_>) {
        match record {
            Record::Update(update) => {
                _ = self.apply_update(
                    &update.mailbox_id,
                    update.iterate_cells(),
                    update.iterate_tombstones(),
                    update.record_change.clone(),
                )
            }
            Record::Control(control) => self.apply_control(control),
        }
    }

    /// Adds `cells`, which must be absent, and `tombstones`, each with whether its cell is live.
    /// Returns [`crate::Applied::digest_change`].
    pub fn apply_update<'a>(
        &mut self,
        mailbox_id: &MailboxId,
        cells: impl Iterator<Item = (CellId, &'a [u8])>,
        tombstones: impl Iterator<Item = (CellId, bool)>,
        record_change: Option<RecordChange>,
    ) -> Digest {
        let previous_digest = self.get_shard(mailbox_id).sum_digests();
        let StoreConfig { layout, digest_key } = self.config;
        if let Some(change) = &record_change {
            self.record_cache
                .replace_record(mailbox_id, Some(&change.record));
            if change.record.is_sealed {
                self.unsealed_cache.remove(&self.hasher, mailbox_id);
            }
        }
        let (mut cells, mut tombstones) = (cells.peekable(), tombstones.peekable());
        self.edit_shard(
            layout.get_shard(mailbox_id),
            |shard, hasher, spare_bodies| {
                if let Some(change) = record_change {
                    shard
                        .record_totals
                        .apply_change(&digest_key, mailbox_id, &change);
                    shard
                        .active
                        .insert_record(hasher, *mailbox_id, change.record);
                }
                if cells.peek().is_none() && tombstones.peek().is_none() {
                    return;
                }
                shard.edit_mailbox(
                    hasher,
                    mailbox_id,
                    cells,
                    tombstones,
                    shard.generations.current,
                    spare_bodies,
                );
            },
        );
        Digest((self.get_shard(mailbox_id).sum_digests()).wrapping_sub(previous_digest))
    }

    pub fn apply_control(&mut self, control: Control) {
        let layout = self.config.layout;
        match control {
            Control::DiscardCell(key) => self.edit_shard(
                layout.get_shard(&key.mailbox_id),
                |shard, hasher, spare_bodies| {
                    let markers = std::iter::once((key.cell_id, true));
                    shard.edit_mailbox(
                        hasher,
                        &key.mailbox_id,
                        std::iter::empty(),
                        markers,
                        Generations::EXPIRED,
                        spare_bodies,
                    );
                },
            ),
            Control::RotateTombstones(id) => {
                self.edit_shard(id, |shard, _, _| shard.generations.rotate())
            }
            Control::DeleteShard(id) => {
                self.record_cache.clear();
                let mut memtable = None;
                self.edit_shard(id, |shard, _, _| {
                    memtable = Some(shard.delete_contents(layout))
                });
                self.deleted_memtables.extend(memtable);
            }
            Control::SetMetadata(key, Some(value)) => drop(self.metadata.insert(key, value)),
            Control::SetMetadata(key, None) => drop(self.metadata.remove(&key)),
        }
    }

    /// Freezes every memtable and returns their memory.
    pub fn freeze_memtables(&mut self) -> usize {
        self.shards.iter_mut().for_each(Shard::freeze_memtable);
        std::mem::take(&mut self.active_bytes)
    }

    /// Adds the active memtables to the frozen ones, and returns the memory of those.
    pub fn extend_frozen_memtables(&mut self) -> usize {
        for shard in &mut self.shards {
            shard.extend_frozen_memtable(&self.hasher);
        }
        self.active_bytes = 0;
        let frozen_shards = self.shards.iter().flat_map(|shard| &shard.frozen);
        (frozen_shards.map(|frozen| frozen.memtable.get_footprint_bytes())).sum()
    }

    fn edit_shard(
        &mut self,
        id: ShardId,
        apply_edit: impl FnOnce(&mut Shard, &KeyHasher, &mut Vec<Body>),
    ) {
        let shard = &mut self.shards[usize::from(id.0)];
        self.active_bytes -= shard.active.get_footprint_bytes();
        apply_edit(shard, &self.hasher, &mut self.spare_bodies);
        self.active_bytes += shard.active.get_footprint_bytes();
    }
}
