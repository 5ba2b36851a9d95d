//! What each absent holder of a shard has missed, so that its catch-up compares no index.
//!
//! These lists are only hints. They stay in memory, have no order of arrival, and may lack any change:
//! the pull that uses them then compares all summaries.

mod backfill;

use std::collections::BTreeMap;

use sorrel_store::{Applied, ShardId, Update};
use sorrel_wire::frame::NodeId;
use sorrel_wire::{CellId, MailboxId};

use self::backfill::{Backfill, RecentCell};
use super::Context;
use crate::map::{ClusterMap, ShardEntry};
use crate::message::{MissedMailbox, MissedPage, RequestId};

/// Beyond this many entries, of about 30 bytes each, further changes are not listed. Five minutes of
/// 40,000 sends/s on 30 nodes take 7.3 million (`journal/decisions/zone-outage.md`).
const MAX_ENTRY_COUNT: usize = 1 << 23;

/// A cell is one entry, and a mailbox counts as this many.
const MAILBOX_ENTRY_COUNT: usize = 4;

/// The first cell of a mailbox allocates a tree node of this many entries.
const MIN_CELL_ENTRY_COUNT: usize = 7;

/// The cost of one page. Each cell costs 1.
const MAX_PAGE_COST: usize = 1024;
const MAILBOX_PAGE_COST: usize = 8;

/// The entries of discarded lists that one tick frees.
const MAX_FREED_COUNT: usize = 1 << 14;

type ChangeList = BTreeMap<MailboxId, MailboxChanges>;

#[derive(Default)]
pub struct MissedChanges {
    /// The neighbors that may not be receiving writes.
    absent_ids: Vec<NodeId>,
    /// A list continues until its holder has fetched it.
    lists: BTreeMap<(ShardId, NodeId), ChangeList>,
    sent_pages: BTreeMap<(ShardId, NodeId), SentPages>,
    discarded_lists: Vec<ChangeList>,
    /// In all lists, including the discarded ones.
    entry_count: usize,
    backfill: Backfill,
}

/// The last two pages of a list. The holder asks for a page while it still fetches the previous one's cells.
struct SentPages {
    request_id: RequestId,
    page: MissedPage,
    earlier_mailboxes: Vec<MissedMailbox>,
}

#[derive(Default)]
struct MailboxChanges {
    has_new_record: bool,
    /// True for an appended cell, and false for a removed one. One that was both has no entry.
    cells: BTreeMap<CellId, bool>,
}

impl MissedChanges {
    pub fn has_list(&self, shard: ShardId, node_id: NodeId) -> bool {
        self.lists.contains_key(&(shard, node_id))
    }

    /// Call it when the holder has turned out to lack nothing.
    pub fn discard_list(&mut self, shard: ShardId, node_id: NodeId) {
        self.sent_pages.remove(&(shard, node_id));
        (self.discarded_lists).extend(self.lists.remove(&(shard, node_id)));
    }

    pub fn handle_map_change(&mut self, map: &ClusterMap, own_id: NodeId) {
        let obsolete = self.lists.extract_if(.., |(shard, node_id), _| {
            let entry = map.get_shard(*shard);
            !entry.is_holder(*node_id) || !entry.is_holder(own_id)
        });
        self.discarded_lists.extend(obsolete.map(|(_, list)| list));
        (self.sent_pages).retain(|key, _| self.lists.contains_key(key));
    }

    pub fn free_discarded_entries(&mut self) {
        let target_count = self.entry_count.saturating_sub(MAX_FREED_COUNT);
        while self.entry_count > target_count
            && let Some(list) = self.discarded_lists.last_mut()
        {
            match list.pop_first() {
                Some((_, changes)) => self.entry_count -= changes.count_entries(),
                None => drop(self.discarded_lists.pop()),
            }
        }
    }

    fn is_absent(&self, entry: &ShardEntry, node_id: NodeId) -> bool {
        self.absent_ids.contains(&node_id) || !entry.is_source(node_id)
    }

    fn record_update(&mut self, key: (ShardId, NodeId), update: &Update<'_>, applied: &Applied) {
        if self.entry_count >= MAX_ENTRY_COUNT {
            return;
        }
        let list = self.lists.entry(key).or_default();
        let changes = list.entry(update.mailbox_id).or_insert_with(|| {
            self.entry_count += MAILBOX_ENTRY_COUNT;
            MailboxChanges::default()
        });
        self.entry_count -= changes.count_entries();
        changes.has_new_record |= update.record.is_some();
        for cell in applied.select_inserted(update.append) {
            changes.cells.insert(cell.id, true);
        }
        for cell_id in update.remove.iter().filter(|_| applied.removed_count > 0) {
            if changes.cells.insert(*cell_id, false) == Some(true) {
                changes.cells.remove(cell_id);
            }
        }
        // An emptied tree keeps its node, and most mailboxes are read as fast as they are written.
        if changes.cells.is_empty() {
            changes.cells = BTreeMap::new();
        }
        self.entry_count += changes.count_entries();
    }
}

impl MissedChanges {
    /// Lists a change that is older than all listed ones. The holder may have received it.
    fn record_earlier_cell(&mut self, node_id: NodeId, cell: &RecentCell) {
        if self.entry_count >= MAX_ENTRY_COUNT {
            return;
        }
        let list = self.lists.entry((cell.shard, node_id)).or_default();
        let changes = list.entry(cell.mailbox_id).or_insert_with(|| {
            self.entry_count += MAILBOX_ENTRY_COUNT;
            MailboxChanges::default()
        });
        self.entry_count -= changes.count_entries();
        changes
            .cells
            .entry(cell.cell_id)
            .or_insert(cell.is_appended);
        self.entry_count += changes.count_entries();
    }
}

impl MailboxChanges {
    fn count_entries(&self) -> usize {
        match self.cells.len() {
            0 => MAILBOX_ENTRY_COUNT,
            cell_count => MAILBOX_ENTRY_COUNT + cell_count.max(MIN_CELL_ENTRY_COUNT),
        }
    }
}

impl Context {
    pub fn update_absent_neighbors(&mut self) {
        let missed = &mut self.missed_changes;
        let absent_ids = self.peers.list_absent_neighbors(self.now);
        (missed.backfill).update_absences(&missed.absent_ids, &absent_ids, self.now);
        missed.absent_ids = absent_ids;
    }

    /// Adds one tick's share of the changes that preceded an absence to the lists.
    pub fn backfill_missed_changes(&mut self) {
        for (node_id, segment) in self.missed_changes.backfill.handle_tick(self.now) {
            let shards = self.peers.list_shared_shards(node_id);
            for cell in segment.iter().rev() {
                if shards.binary_search(&cell.shard).is_ok() {
                    self.missed_changes.record_earlier_cell(node_id, cell);
                }
            }
        }
    }

    /// Adds an update of `shard` to the list of each holder that may miss it.
    pub(super) fn record_missed_update(
        &mut self,
        shard: ShardId,
        update: &Update<'_>,
        applied: &Applied,
    ) {
        let (own_id, entry) = (self.get_node_id(), self.map.get_shard(shard));
        let missed = &mut self.missed_changes;
        let mut record_cell = |cell_id, is_appended| {
            missed.backfill.record_cell(RecentCell {
                shard,
                mailbox_id: update.mailbox_id,
                cell_id,
                is_appended,
            });
        };
        (applied.select_inserted(update.append)).for_each(|cell| record_cell(cell.id, true));
        if applied.removed_count > 0 {
            (update.remove.iter()).for_each(|cell_id| record_cell(*cell_id, false));
        }
        if (missed.absent_ids.is_empty() && missed.lists.is_empty() && entry.is_stable())
            || (applied.inserted_mask == 0 && applied.removed_count == 0 && update.record.is_none())
        {
            return;
        }
        for node_id in entry.list_holders().filter(|id| *id != own_id) {
            if missed.is_absent(entry, node_id) || missed.has_list(shard, node_id) {
                missed.record_update((shard, node_id), update, applied);
            }
        }
    }

    /// Returns the page of the list of `node_id` that starts at `next_id`. A repeated request gets its page
    /// again. The first of a pull has no `next_id`, and gets what a failed pull may have left.
    pub fn get_missed_page(
        &mut self,
        (shard, node_id): (ShardId, NodeId),
        request_id: RequestId,
        next_id: Option<MailboxId>,
    ) -> MissedPage {
        let sent_pages = &mut self.missed_changes.sent_pages;
        match sent_pages.get(&(shard, node_id)) {
            Some(sent) if next_id.is_none() => {
                return MissedPage {
                    mailboxes: [&sent.earlier_mailboxes[..], &sent.page.mailboxes].concat(),
                    next_id: sent.page.next_id,
                };
            }
            Some(sent) if sent.request_id == request_id => return sent.page.clone(),
            _ => {}
        }
        let earlier = sent_pages.remove(&(shard, node_id));
        let page = self.take_missed_page(shard, node_id, next_id);
        if page.next_id.is_some() {
            let sent = SentPages {
                request_id,
                page: page.clone(),
                earlier_mailboxes: earlier.map(|sent| sent.page.mailboxes).unwrap_or_default(),
            };
            (self.missed_changes.sent_pages).insert((shard, node_id), sent);
        }
        page
    }

    fn take_missed_page(
        &mut self,
        shard: ShardId,
        node_id: NodeId,
        first_id: Option<MailboxId>,
    ) -> MissedPage {
        let range = self.map.get_layout().get_range(shard);
        let first_id = first_id.unwrap_or(range.first);
        let (missed, mut page) = (&mut self.missed_changes, MissedPage::default());
        let Some(list) = missed.lists.get_mut(&(shard, node_id)) else {
            return page;
        };
        let mut room = MAX_PAGE_COST;
        while let Some((&mailbox_id, changes)) = list.range_mut(first_id..).next() {
            if room <= MAILBOX_PAGE_COST {
                page.next_id = Some(mailbox_id);
                break;
            }
            let mut mailbox = MissedMailbox {
                mailbox_id,
                summary: self.store.summarize_mailbox(&mailbox_id),
                has_new_record: std::mem::take(&mut changes.has_new_record),
                appended_ids: Vec::new(),
                removed_ids: Vec::new(),
            };
            room -= MAILBOX_PAGE_COST;
            missed.entry_count -= changes.count_entries();
            while room > 0
                && let Some((cell_id, is_appended)) = changes.cells.pop_first()
            {
                match is_appended {
                    true => mailbox.appended_ids.push(cell_id),
                    false => mailbox.removed_ids.push(cell_id),
                }
                room -= 1;
            }
            page.mailboxes.push(mailbox);
            if changes.cells.is_empty() {
                list.remove(&mailbox_id);
            } else {
                missed.entry_count += changes.count_entries();
            }
        }
        if !page.mailboxes.is_empty() {
            page.next_id.get_or_insert(range.last);
        } else if list.is_empty() || !missed.is_absent(self.map.get_shard(shard), node_id) {
            missed.discard_list(shard, node_id);
        }
        self.scheduler.record_sync_cost(MAX_PAGE_COST - room);
        page
    }
}

#[cfg(test)]
mod tests {
    use sorrel_store::{Digest, LogPosition};
    use sorrel_wire::{CELL_BYTES, Cell};

    use super::*;

    const KEY: (ShardId, NodeId) = (ShardId(0), NodeId(1));

    fn build_applied(inserted_count: usize, removed_count: usize) -> Applied {
        Applied {
            position: LogPosition(0),
            cell_count: 0,
            inserted_mask: (1 << inserted_count) - 1,
            removed_count: removed_count as u64,
            digest_change: Digest(0),
        }
    }

    /// One of 30 nodes has 800,000 mailboxes. The dormant ones gain 4.1 million cells in that time.
    #[test]
    fn lists_five_minutes_of_the_peak_and_frees_every_entry() {
        const MAILBOX_COUNT: u32 = 800_000;
        let body = bytes::Bytes::from(vec![0; CELL_BYTES]);
        let cells = Vec::from_iter((0..17).map(|index| Cell {
            id: CellId([index; 16]),
            body: body.clone().try_into().unwrap(),
        }));
        let mut missed = MissedChanges::default();
        for index in 0..MAILBOX_COUNT {
            let mut mailbox_id = MailboxId(Default::default());
            mailbox_id.0[..4].copy_from_slice(&index.to_be_bytes());
            let is_dormant = index % 10 < 3;
            let appended = if is_dormant { &cells } else { &cells[..1] };
            let update = Update::from_appends(mailbox_id, appended);
            missed.record_update(KEY, &update, &build_applied(appended.len(), 0));
            if !is_dormant {
                let removed_ids = [cells[0].id];
                let update = Update::from_removals(mailbox_id, &removed_ids);
                missed.record_update(KEY, &update, &build_applied(0, 1));
            }
        }
        let list = &missed.lists[&KEY];
        let cell_count: usize = list.values().map(|changes| changes.cells.len()).sum();
        assert_eq!((list.len(), cell_count), (800_000, 4_080_000));

        missed.discard_list(KEY.0, KEY.1);
        for _ in 0..MAX_ENTRY_COUNT / MAX_FREED_COUNT {
            missed.free_discarded_entries();
        }
        assert_eq!(missed.entry_count, 0);
    }
}
