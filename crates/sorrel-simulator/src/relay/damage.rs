//! Faults on a majority of the disks, which leave every cell and record readable on some voter.
//!
//! So whatever is missing afterwards was deleted by the relay, which the checks report. A test that
//! damages every copy of a cell declares that, and the checks then require a loss notice instead.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IteratorRandom;
use sorrel_relay::map::MapChange;
use sorrel_store::fs::{BLOCK_BYTES, FileSystem};
use sorrel_store::{LostData, Store, TieredStore};
use sorrel_store_fakes::{ManualExecutor, SimulatedFileSystem};
use sorrel_wire::MailboxId;
use sorrel_wire::frame::NodeId;

use super::cluster::Cluster;
use super::host::{Damage, IoFault};
use super::oracle::{CellIndex, Oracle};
use super::process::open_store;
use super::violation::Violation;

/// The size of a run's first index page.
const INDEX_PAGE_BYTES: usize = 2016;

/// A run's directory ends its file, and is longer than this.
const DIRECTORY_BYTES: usize = 16;

/// Flips to try on one disk before it is left intact.
const ATTEMPT_COUNT: usize = 6;

/// About four of five bytes of the log files are in no frame that a start needs.
const LOG_ATTEMPT_COUNT: usize = 60;

/// The part of a store in which a bit flips.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DamageSite {
    /// One of the first index pages of a run file.
    Index,
    /// The directory at the end of a run file.
    Directory,
    /// Any byte of a run file.
    Run,
    /// Two blocks of a log frame other than the last. It also cuts the power, so that the log is read.
    Log,
}

/// A cell, or one version of a record.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum StoredItem {
    Cell(usize),
    Record(MailboxId, bool, Vec<u8>),
}

impl Cluster {
    /// Makes every read of every disk fail, or ends that.
    pub fn set_reads_failing(&mut self, are_reads_failing: bool) {
        for host in self.hosts.values_mut() {
            host.disk.set_reads_failing(are_reads_failing);
            host.io_fault = host.io_fault.max(Some(IoFault::ReadError));
        }
    }

    /// Returns the disk of a node, for faults at chosen offsets. It counts as damaged from now on.
    ///
    /// # Panics
    /// If the machine was destroyed.
    pub fn get_faulty_disk(&mut self, node_id: NodeId) -> SimulatedFileSystem {
        let host = self.hosts.get_mut(&node_id).expect("the machine exists");
        host.damage = Damage::Latent;
        host.io_fault = host.io_fault.max(Some(IoFault::ReadError));
        host.disk.clone()
    }

    /// Flips one bit at `site` on each disk where a voter has every cell and record that
    /// this makes unreadable. Returns the damaged nodes.
    pub fn damage_every_disk(&mut self, site: DamageSite) -> Vec<NodeId> {
        let node_ids: Vec<_> = self.hosts.keys().copied().collect();
        if site == DamageSite::Log {
            node_ids.iter().for_each(|id| self.cut_power(*id));
        }
        let mut copies: Vec<_> = node_ids.iter().map(|id| self.read_items(*id).0).collect();
        let mut damaged_ids = Vec::new();
        for (index, node_id) in node_ids.into_iter().enumerate() {
            let disk = self.hosts[&node_id].disk.clone();
            let attempt_count = match site {
                DamageSite::Log => LOG_ATTEMPT_COUNT,
                _ => ATTEMPT_COUNT,
            };
            for _ in 0..attempt_count {
                let Some((name, offset)) = self.select_byte(&disk, site) else {
                    continue;
                };
                // Recovery restores one block of a log frame.
                let block_count = 1 + usize::from(site == DamageSite::Log);
                let flip_bits = || {
                    for block_index in 0..block_count {
                        disk.flip_bit(&name, offset + block_index * BLOCK_BYTES);
                    }
                };
                flip_bits();
                let (items, has_log_gap) = self.read_items(node_id);
                let previous_items = std::mem::replace(&mut copies[index], items);
                let has_copy = |item| {
                    copies[index].contains_key(item)
                        || copies.iter().any(|items| items.get(item) == Some(&true))
                };
                if previous_items.keys().all(has_copy) && (has_log_gap || site != DamageSite::Log) {
                    self.world
                        .print_line(format_args!("flip {node_id:?} {name} at {offset}"));
                    self.get_faulty_disk(node_id);
                    self.has_majority_damage = true;
                    damaged_ids.push(node_id);
                    break;
                }
                flip_bits();
                copies[index] = previous_items;
            }
        }
        damaged_ids
    }

    /// Returns the owed cells that no disk can read. From now on a subscription may omit one, but only
    /// if it reports a new loss of that shard.
    pub fn record_destroyed_cells(&mut self) -> Vec<CellIndex> {
        let mut cells = Vec::from_iter(self.oracle.list_owed_cells());
        for node_id in Vec::from_iter(self.hosts.keys().copied()) {
            let (items, _) = self.read_items(node_id);
            cells.retain(|index| !items.contains_key(&StoredItem::Cell(index.0)));
        }
        for index in &cells {
            (self.oracle).record_destroyed_cell(&self.world.committed_map, *index);
        }
        cells
    }

    pub(super) fn check_damage_proposal(&mut self, change: &MapChange) {
        if let MapChange::RecordDamage { shard, epoch } = *change
            && let entry = self.get_map().get_shard(shard)
            && entry.epoch == epoch
            && self.count_damaged_disks() < entry.get_quorum_size()
        {
            self.world.report_violation(Violation::NeedlessLoss(shard));
        }
    }

    /// Kills the process, and flips a bit in the last log block that recovery needs if the block after
    /// it is damaged too, which is the last data block of the last frame.
    pub fn damage_log_tail(&mut self, node_id: NodeId) {
        self.kill_node(node_id);
        let Some(disk) = self.hosts.get(&node_id).map(|host| host.disk.clone()) else {
            return;
        };
        let mut recover_position = |flipped_byte: Option<(&str, usize)>| {
            let copy = disk.recover_after_power_loss(0);
            copy.set_capacity(None);
            if let Some((name, first_offset)) = flipped_byte {
                for offset in [first_offset, first_offset + BLOCK_BYTES] {
                    copy.flip_bit(name, offset);
                }
            }
            let store = open_store(&mut self.world, copy, ManualExecutor::default()).ok()?;
            let has_log_gap = LostData::load(&store).ok()?.has_log_gap;
            Some((store.get_applied_position(), has_log_gap))
        };
        let expected = recover_position(None);
        let files = disk.read_files().into_iter();
        let mut logs = files.filter(|(name, _)| name.starts_with("log-"));
        let last_byte = logs.find_map(|(name, bytes)| {
            let offsets = Vec::from_iter((BLOCK_BYTES / 2..bytes.len()).step_by(BLOCK_BYTES));
            // Damage to a parity block and the header after it is restored, so two offsets are tried.
            let used_count = offsets.partition_point(|offset| {
                [*offset, offset + BLOCK_BYTES]
                    .into_iter()
                    .any(|offset| recover_position(Some((&name, offset))) != expected)
            });
            Some((name, offsets[used_count.checked_sub(1)?]))
        });
        if let Some((name, offset)) = last_byte {
            (self.world).print_line(format_args!("flip {node_id:?} {name} at {offset}"));
            self.get_faulty_disk(node_id).flip_bit(&name, offset);
        }
    }

    fn select_byte(
        &mut self,
        disk: &SimulatedFileSystem,
        site: DamageSite,
    ) -> Option<(String, usize)> {
        // Opening a copy removes the runs that no manifest names yet, whose damage would show later.
        let copy = disk.recover_after_power_loss(0);
        copy.set_capacity(None);
        open_store(&mut self.world, copy.clone(), ManualExecutor::default()).ok()?;
        let (committed_names, rng) = (copy.list_files().ok()?, &mut self.world.rng);
        let files = disk
            .read_files()
            .into_iter()
            .filter(|(name, _)| match site {
                DamageSite::Log => name.starts_with("log-"),
                _ => name.ends_with(".run") && committed_names.contains(name),
            });
        let (name, bytes) = files.filter(|(_, bytes)| !bytes.is_empty()).choose(rng)?;
        let offsets = match site {
            DamageSite::Index => 0..bytes.len().min(3 * INDEX_PAGE_BYTES),
            DamageSite::Directory => bytes.len().saturating_sub(DIRECTORY_BYTES)..bytes.len(),
            DamageSite::Run | DamageSite::Log => 0..bytes.len(),
        };
        Some((name, rng.random_range(offsets)))
    }

    /// Returns what is durable and readable, each with whether the node votes and stays in its shard,
    /// and whether the log has a gap.
    fn read_items(&mut self, node_id: NodeId) -> (BTreeMap<StoredItem, bool>, bool) {
        let disk = self.hosts[&node_id].disk.recover_after_power_loss(0);
        disk.set_capacity(None);
        let Ok(mut store) = open_store(&mut self.world, disk, ManualExecutor::default()) else {
            return (BTreeMap::new(), false);
        };
        let map = self.get_map();
        let is_voter = |mailbox_id: &MailboxId| {
            let entry = map.get_shard(map.get_layout().get_shard(mailbox_id));
            entry.list_voters().any(|id| id == node_id)
                && (entry.shard_move).is_none_or(|shard_move| shard_move.from != node_id)
        };
        let mut items = BTreeMap::new();
        for (index, cell) in self.oracle.cells.iter().enumerate() {
            if is_readable(&self.oracle, &mut store, CellIndex(index)) {
                let mailbox_id = &self.oracle.mailboxes[cell.mailbox.0].stored_id;
                items.insert(StoredItem::Cell(index), is_voter(mailbox_id));
            }
        }
        let mailboxes = self.oracle.mailboxes.iter();
        let ids = mailboxes.flat_map(|mailbox| [mailbox.stored_id, mailbox.stored_slot_id]);
        for id in ids {
            if let Ok(Some(record)) = store.get_record(&id) {
                let item = StoredItem::Record(id, record.is_sealed, record.value.to_vec());
                items.insert(item, is_voter(&id));
            }
        }
        (
            items,
            LostData::load(&store).is_ok_and(|lost| lost.has_log_gap),
        )
    }
}

/// Returns whether `store` returns the body of the cell.
pub(super) fn is_readable(oracle: &Oracle, store: &mut TieredStore, index: CellIndex) -> bool {
    let cell = &oracle.cells[index.0];
    let page = store.read_cells(&oracle.mailboxes[cell.mailbox.0].stored_id, &[cell.id]);
    page.is_ok_and(|page| !page.cells.is_empty())
}
