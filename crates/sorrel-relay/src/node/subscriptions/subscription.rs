//! The state of one subscription.
//!
//! It holds no queue of cells. A scan walks the mailbox in ID order and skips the cells that were
//! pushed and are not acked yet. A new cell that cannot be pushed at once causes another scan.

use sorrel_store::{MailboxRange, ShardId, StoreError};
use sorrel_wire::mailbox::{MAX_BATCH_CELLS, MAX_CREDIT_CELLS, Push};
use sorrel_wire::{Cell, CellId, MailboxId};

use super::SubscriptionId;
use super::cell_set::CellSet;
use crate::message::{CellRange, SyncQuery};
use crate::node::cold_reads::MissCount;
use crate::node::context::Context;
use crate::node::interface::GatewayEvent;
use crate::node::sync::{PullResult, Pulls, Purpose};
use crate::prefetch::prefetch_value;

/// A subscriber that keeps granting credit without acking is cut off at this many cells.
const MAX_UNACKED_COUNT: usize = 1 << 16;

/// Majority reads that a subscription attempts in a row before it fails.
const MAX_READ_ATTEMPTS: u32 = 5;

/// One more than a push holds, so that a scan sees its end without further credit.
const PAGE_SIZE: usize = MAX_BATCH_CELLS + 1;

pub struct Subscription {
    pub id: SubscriptionId,
    pub mailbox_id: MailboxId,
    pub shard: ShardId,
    /// The misses of the page that the scan reads next.
    pub miss_count: MissCount,
    credit_cells: u32,
    unacked: CellSet,
    phase: Phase,
    has_pushed: bool,
    has_reported_caught_up: bool,
    is_scan_scheduled: bool,
}

enum Phase {
    /// Pulls from every live voter at once, so a dead or paused one costs no time.
    Reading {
        read_number: u64,
        attempt_count: u32,
        running_count: usize,
        complete_count: usize,
    },
    Scanning {
        after: Option<CellId>,
        /// The scan has found a cell for which there is no credit.
        needs_credit: bool,
        /// A cell has arrived that this scan may have passed.
        needs_rescan: bool,
    },
    Live,
}

pub enum ReadProgress {
    Unchanged,
    Finished,
    Exhausted,
    /// This replica lacks too much of the mailbox to store it.
    OutOfSpace,
}

pub enum ScanProgress {
    /// This many cells were pushed.
    Pushed(usize),
    /// A damaged cell was discarded. Another majority read refetches it.
    FoundCorruption,
    /// The page is being read from the disk.
    Parked,
    /// Too many cells are unacked, or too many scans wait for the disk.
    Overloaded,
}

impl Phase {
    const NEW_SCAN: Self = Self::Scanning {
        after: None,
        needs_credit: false,
        needs_rescan: false,
    };
}

impl Subscription {
    pub fn new(id: SubscriptionId, mailbox_id: MailboxId, shard: ShardId, credit: u32) -> Self {
        Self {
            id,
            mailbox_id,
            shard,
            credit_cells: credit.min(MAX_CREDIT_CELLS),
            miss_count: MissCount::default(),
            unacked: CellSet::default(),
            phase: Phase::Live,
            has_pushed: false,
            has_reported_caught_up: false,
            is_scan_scheduled: false,
        }
    }

    pub fn prefetch_state(&self) {
        prefetch_value(self);
        prefetch_value(&self.unacked);
    }

    pub fn add_credit(&mut self, credit_cells: u32) {
        self.credit_cells = (self.credit_cells.saturating_add(credit_cells)).min(MAX_CREDIT_CELLS);
    }

    pub fn is_unacked(&self, cell_id: &CellId) -> bool {
        self.unacked.contains(cell_id)
    }

    pub fn forget_cells(&mut self, cell_ids: &[CellId]) {
        for cell_id in cell_ids {
            self.unacked.remove(cell_id);
        }
    }

    /// Starts reconciling the mailbox with a majority, which holds every confirmed cell.
    pub fn start_read(&mut self, context: &mut Context, pulls: &mut Pulls) -> ReadProgress {
        let attempt_count = match self.phase {
            Phase::Reading { attempt_count, .. } => attempt_count + 1,
            _ => 1,
        };
        if attempt_count > MAX_READ_ATTEMPTS {
            return ReadProgress::Exhausted;
        }
        if self.count_required_pulls(context) == 0 {
            self.phase = Phase::NEW_SCAN;
            return ReadProgress::Finished;
        }
        let read_number = context.allocate_request_id().0;
        let peer_ids: Vec<_> = context.list_live_voters(self.shard).collect();
        let summary = context.store.summarize_mailbox(&self.mailbox_id);
        for peer_id in &peer_ids {
            let purpose = Purpose::Subscription(self.id, read_number);
            let query = SyncQuery::Cells(self.mailbox_id, CellRange::default(), summary);
            pulls.start_pull(context, purpose, *peer_id, self.shard, query);
        }
        self.phase = Phase::Reading {
            read_number,
            attempt_count,
            running_count: peer_ids.len(),
            complete_count: 0,
        };
        ReadProgress::Unchanged
    }

    pub fn record_pull(
        &mut self,
        context: &Context,
        pull_read_number: u64,
        result: PullResult,
    ) -> ReadProgress {
        let required_count = self.count_required_pulls(context);
        if let Phase::Reading {
            read_number,
            running_count,
            complete_count,
            ..
        } = &mut self.phase
            && *read_number == pull_read_number
        {
            *running_count -= 1;
            *complete_count += usize::from(result == PullResult::Complete);
            if *complete_count >= required_count {
                self.phase = Phase::NEW_SCAN;
                return ReadProgress::Finished;
            }
            if result == PullResult::OutOfSpace {
                return ReadProgress::OutOfSpace;
            }
        }
        ReadProgress::Unchanged
    }

    pub fn has_pushed(&self) -> bool {
        self.has_pushed
    }

    pub fn is_live(&self) -> bool {
        matches!(self.phase, Phase::Live)
    }

    pub fn has_read_failed(&self, context: &Context) -> bool {
        matches!(self.phase, Phase::Reading { running_count, complete_count, .. }
            if running_count == 0 || running_count + complete_count < self.count_required_pulls(context))
    }

    /// Pushes at most `room` of `cells`, leaves the rest to a scan, and returns the pushed count.
    pub fn push_new_cells<'a>(
        &mut self,
        context: &mut Context,
        mut cells: impl Iterator<Item = &'a Cell>,
        room: usize,
    ) -> usize {
        if matches!(self.phase, Phase::Reading { .. }) {
            return 0;
        }
        let limit = room
            .min(self.credit_cells as usize)
            .min(MAX_UNACKED_COUNT.saturating_sub(self.unacked.count_cells()));
        // A cell that was discarded as corrupt after its push is inserted a second time.
        let fresh = (cells.by_ref()).filter(|cell| !self.is_unacked(&cell.id));
        let pushed: Vec<_> = fresh.take(limit).cloned().collect();
        if cells.next().is_some() {
            match &mut self.phase {
                Phase::Scanning { needs_rescan, .. } => *needs_rescan = true,
                phase => *phase = Phase::NEW_SCAN,
            }
        }
        self.send_push(context, pushed, false)
    }

    /// Returns true if the scan can advance and is not scheduled yet, and marks it scheduled.
    pub fn claim_scan_turn(&mut self) -> bool {
        let can_advance = matches!(self.phase, Phase::Scanning { needs_credit, .. }
            if !needs_credit || self.credit_cells > 0);
        can_advance && !std::mem::replace(&mut self.is_scan_scheduled, true)
    }

    /// Keeps a parked scan from being scheduled a second time.
    pub fn hold_scan_turn(&mut self) {
        self.is_scan_scheduled = true;
    }

    pub fn scan_page(&mut self, context: &mut Context) -> Result<ScanProgress, StoreError> {
        self.is_scan_scheduled = false;
        let Phase::Scanning {
            after,
            needs_rescan,
            ..
        } = self.phase
        else {
            return Ok(ScanProgress::Pushed(0));
        };
        let page = (context.store).list_cell_ids(&self.mailbox_id, after, PAGE_SIZE)?;
        let limit = MAX_BATCH_CELLS.min(self.credit_cells as usize);
        let mut fresh_ids = Vec::new();
        let mut passed_count = 0;
        for cell_id in &page {
            if !self.is_unacked(cell_id) {
                if fresh_ids.len() == limit {
                    break;
                }
                fresh_ids.push(*cell_id);
            }
            passed_count += 1;
        }
        if self.unacked.count_cells() + fresh_ids.len() > MAX_UNACKED_COUNT {
            return Ok(ScanProgress::Overloaded);
        }
        let read = context.store.read_cells(&self.mailbox_id, &fresh_ids)?;
        if !read.corrupt_cell_ids.is_empty() {
            context.discard_cells(self.mailbox_id, &read.corrupt_cell_ids)?;
            return Ok(ScanProgress::FoundCorruption);
        }

        let is_complete = passed_count == page.len() && page.len() < PAGE_SIZE;
        self.phase = match (is_complete, needs_rescan) {
            (true, true) => Phase::NEW_SCAN,
            (true, false) => Phase::Live,
            (false, _) => Phase::Scanning {
                after: page[..passed_count].last().copied().or(after),
                needs_credit: passed_count < page.len(),
                needs_rescan,
            },
        };
        let is_caught_up = is_complete && !self.has_reported_caught_up;
        self.has_reported_caught_up |= is_caught_up;
        let pushed_count = self.send_push(context, read.cells, is_caught_up);
        Ok(ScanProgress::Pushed(pushed_count))
    }

    /// This replica is part of the majority unless it has discarded a cell of the mailbox.
    fn count_required_pulls(&self, context: &Context) -> usize {
        let entry = context.map.get_shard(self.shard);
        let is_incomplete =
            (context.damage).is_incomplete(MailboxRange::from_mailbox(self.mailbox_id));
        (entry.get_quorum_size() - usize::from(!is_incomplete)).min(entry.replicas.len() - 1)
    }

    fn send_push(&mut self, context: &mut Context, cells: Vec<Cell>, is_caught_up: bool) -> usize {
        let cell_count = cells.len();
        if cell_count > 0 || is_caught_up {
            cells.iter().for_each(|cell| self.unacked.insert(cell.id));
            self.has_pushed = true;
            self.credit_cells -= cell_count as u32;
            context.counters.pushed_cells += cell_count as u64;
            let push = Push {
                cells,
                is_caught_up,
                ..Push::default()
            };
            context.send_event(self.id.0, GatewayEvent::Push(self.id.1, push));
        }
        cell_count
    }
}
