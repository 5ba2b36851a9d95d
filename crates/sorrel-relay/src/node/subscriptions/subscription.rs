//! The state of one subscription.
//!
//! It holds no cell bodies. A scan reads them from the store, and skips the cells that were pushed
//! and are not acked yet. A new cell that cannot be pushed at once is left to a scan.

use smallvec::SmallVec;
use sorrel_store::{ShardId, StoreError};
use sorrel_wire::loss::LossNotice;
use sorrel_wire::mailbox::{MAX_CREDIT_CELLS, MAX_READER_TOKENS, Push};
use sorrel_wire::{Cell, CellId, MailboxId, ReadPosition, ReaderToken};

use super::SubscriptionId;
use super::cell_set::CellSet;
use super::majority_read::{MajorityRead, SnapshotCheck, count_required_pulls};
use super::scan::Scan;
use crate::node::context::Context;
use crate::node::context::cold_reads::MissCount;
use crate::node::interface::{GatewayEvent, MailboxSubscription};
use crate::node::record::RecordState;
use crate::node::sync::{PullOutcome, PullResult, Pulls};
use crate::prefetch::prefetch_value;

/// A subscriber that keeps granting credit without acking is cut off this many cells above the largest mailbox.
const EXTRA_UNACKED_COUNT: usize = 1 << 16;

/// Majority reads that a subscription attempts in a row before it fails.
const MAX_READ_ATTEMPTS: u32 = 5;

pub struct Subscription {
    pub id: SubscriptionId,
    pub shard: ShardId,
    /// Its table numbers it, in the order of opening.
    pub number: u64,
    /// The misses of the page that the scan reads next.
    pub miss_count: MissCount,
    /// Its `credit_cells` is the remaining credit.
    request: MailboxSubscription,
    unacked: CellSet,
    /// The last pushed cell of an ordered subscription, which keeps `unacked` empty.
    position: Option<Box<ReadPosition>>,
    /// The tokens of this subscription's acks that this replica has not applied yet.
    own_tokens: SmallVec<[ReaderToken; 1]>,
    phase: Phase,
    /// `None` once `is_caught_up` is sent.
    snapshot_check: Option<Box<SnapshotCheck>>,
    has_pushed: bool,
    is_sealed: bool,
    is_scan_scheduled: bool,
}

enum Phase {
    Reading(MajorityRead),
    Scanning(Box<Scan>),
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
    /// The same, but a release has overlapped the scan or its majority read, so both must repeat.
    NeedsRead(usize),
    /// A damaged cell was discarded. Another majority read refetches it.
    FoundCorruption,
    /// The page is being read from the disk.
    Parked,
    /// Too many cells are unacked, or too many scans wait for the disk.
    Overloaded,
}

impl Subscription {
    pub fn new(
        id: SubscriptionId,
        shard: ShardId,
        mut request: MailboxSubscription,
        position: Option<ReadPosition>,
    ) -> Self {
        request.credit_cells = request.credit_cells.min(MAX_CREDIT_CELLS);
        Self {
            id,
            shard,
            number: 0,
            request,
            miss_count: MissCount::default(),
            unacked: CellSet::default(),
            position: position.map(Box::new),
            own_tokens: SmallVec::new(),
            phase: Phase::Live,
            snapshot_check: Some(Box::default()),
            has_pushed: false,
            is_sealed: false,
            is_scan_scheduled: false,
        }
    }

    pub fn get_mailbox_id(&self) -> MailboxId {
        self.request.mailbox_id
    }

    pub fn prefetch_state(&self) {
        prefetch_value(self);
        prefetch_value(&self.unacked);
    }

    pub fn add_credit(&mut self, credit_cells: u32) {
        let credit_cells = self.request.credit_cells.saturating_add(credit_cells);
        self.request.credit_cells = credit_cells.min(MAX_CREDIT_CELLS);
    }

    pub fn is_unacked(&self, cell_id: &CellId) -> bool {
        self.unacked.contains(cell_id)
    }

    /// Takes cells that have a tombstone now.
    pub fn forget_cells(&mut self, cell_ids: &[CellId]) {
        for cell_id in cell_ids {
            if !self.unacked.remove(cell_id)
                && let Some(check) = &mut self.snapshot_check
            {
                check.has_overlapping_release = true;
            }
        }
    }

    /// Keeps `token` from being reported when this replica stores it.
    pub fn expect_token(&mut self, token: ReaderToken) {
        if self.own_tokens.len() == MAX_READER_TOKENS {
            self.own_tokens.remove(0);
        }
        self.own_tokens.push(token);
    }

    /// Pushes what `record` adds to `previous`. Before the first push, that one reports it.
    pub fn report_record(
        &mut self,
        context: &mut Context,
        previous: &RecordState,
        record: &RecordState,
    ) {
        let is_new =
            |token: &&_| !previous.tokens.contains(token) && !self.own_tokens.contains(token);
        let tokens: Vec<_> = record
            .tokens
            .as_slice()
            .iter()
            .filter(is_new)
            .copied()
            .collect();
        self.own_tokens
            .retain(|token| !record.tokens.contains(token));
        if self.has_pushed && (!tokens.is_empty() || record.is_sealed && !self.is_sealed) {
            self.is_sealed = record.is_sealed;
            self.send_push(context, Vec::new(), false, tokens);
        }
    }

    pub fn start_read(&mut self, context: &mut Context, pulls: &mut Pulls) -> ReadProgress {
        let attempt_count = match &self.phase {
            Phase::Reading(read) => read.attempt_count + 1,
            _ => 1,
        };
        if attempt_count > MAX_READ_ATTEMPTS {
            return ReadProgress::Exhausted;
        }
        if let Some(check) = &mut self.snapshot_check {
            check.has_overlapping_release = false;
        }
        if count_required_pulls(context, &self.request) == 0 {
            self.start_scan();
            return ReadProgress::Finished;
        }
        let read = MajorityRead::start(context, pulls, self.id, &self.request, attempt_count);
        self.phase = Phase::Reading(read);
        ReadProgress::Unchanged
    }

    pub fn record_pull(&mut self, context: &Context, outcome: &PullOutcome) -> ReadProgress {
        let required_count = count_required_pulls(context, &self.request);
        if let Phase::Reading(read) = &mut self.phase
            && read.record_pull(context, outcome)
        {
            if outcome.result == PullResult::Complete
                && let Some(check) = &mut self.snapshot_check
            {
                check.record_pull(outcome, required_count);
            }
            if read.is_complete(required_count) {
                self.start_scan();
                return ReadProgress::Finished;
            }
            if outcome.result == PullResult::OutOfSpace {
                return ReadProgress::OutOfSpace;
            }
        }
        ReadProgress::Unchanged
    }

    pub fn is_reading(&self, number: u64) -> bool {
        matches!(&self.phase, Phase::Reading(read) if read.number == number)
    }

    pub fn has_pushed(&self) -> bool {
        self.has_pushed
    }

    pub fn is_live(&self) -> bool {
        matches!(self.phase, Phase::Live)
    }

    pub fn has_read_failed(&self, context: &Context) -> bool {
        matches!(&self.phase, Phase::Reading(read)
            if read.has_failed(count_required_pulls(context, &self.request)))
    }

    /// Pushes at most `room` of `cells`, leaves the rest to a scan, and returns the pushed count.
    pub fn push_new_cells<'a>(
        &mut self,
        context: &mut Context,
        mut cells: impl Iterator<Item = &'a Cell>,
        room: usize,
    ) -> usize {
        // A scan that has not read its first page follows. No cell that reaches an ordered
        // subscription's sealed mailbox after the majority read is ever confirmed.
        if !self.has_pushed || self.position.is_some() || matches!(self.phase, Phase::Reading(_)) {
            return 0;
        }
        let overtaking_limit = match &self.phase {
            Phase::Scanning(scan) => scan.get_overtaking_limit(),
            _ => usize::MAX,
        };
        let limit = room
            .min(overtaking_limit)
            .min(self.request.credit_cells as usize)
            .min(get_unacked_limit(context).saturating_sub(self.unacked.count_cells()));
        // A cell that was discarded as corrupt after its push is inserted a second time.
        let fresh = (cells.by_ref()).filter(|cell| !self.is_unacked(&cell.id));
        let pushed: Vec<_> = fresh.take(limit).cloned().collect();
        if let Phase::Scanning(scan) = &mut self.phase {
            scan.record_overtaking(pushed.len());
        }
        for cell in cells {
            if self.is_live() {
                self.phase = Phase::Scanning(Box::default());
            }
            if let Phase::Scanning(scan) = &mut self.phase {
                scan.defer_cell(&self.request.write_key, cell.id);
            }
        }
        let pushed_count = pushed.len();
        if pushed_count > 0 {
            self.send_push(context, pushed, false, Vec::new());
        }
        pushed_count
    }

    /// Returns true if the scan can advance and is not scheduled yet, and marks it scheduled.
    pub fn claim_scan_turn(&mut self) -> bool {
        let can_advance = matches!(&self.phase, Phase::Scanning(scan)
            if !scan.needs_credit() || self.request.credit_cells > 0);
        can_advance && !std::mem::replace(&mut self.is_scan_scheduled, true)
    }

    /// Keeps a parked scan from being scheduled a second time.
    pub fn hold_scan_turn(&mut self) {
        self.is_scan_scheduled = true;
    }

    pub fn scan_page(&mut self, context: &mut Context) -> Result<ScanProgress, StoreError> {
        self.is_scan_scheduled = false;
        let Phase::Scanning(scan) = &mut self.phase else {
            return Ok(ScanProgress::Pushed(0));
        };
        let mailbox_id = self.request.mailbox_id;
        let record = match self.has_pushed {
            true => RecordState::default(),
            false => context.load_record(&mailbox_id)?,
        };
        let page = scan.select_page(&mut context.store, &self.request, &self.unacked)?;
        context.scheduler.record_scan(page.visited_count);
        if self.unacked.count_cells() + page.cell_ids.len() > get_unacked_limit(context) {
            return Ok(ScanProgress::Overloaded);
        }
        let read = context.store.read_cells(&mailbox_id, &page.cell_ids)?;
        if !read.corrupt_cell_ids.is_empty() {
            context.discard_cells(mailbox_id, &read.corrupt_cell_ids)?;
            return Ok(ScanProgress::FoundCorruption);
        }

        let has_cells_left = scan.skip_page(&page);
        let is_complete = scan.has_finished_passes();
        if !has_cells_left {
            self.phase = match scan.has_overflowed() {
                true => Phase::Scanning(Scan::with_passes().into()),
                false => Phase::Live,
            };
        }
        // After the seals no cell can be confirmed, so a sealing read misses none.
        let is_caught_up = (self.snapshot_check)
            .take_if(|check| {
                is_complete && (self.request.should_seal || !check.has_overlapping_release)
            })
            .is_some();
        let pushed_count = read.cells.len();
        if pushed_count > 0 || is_caught_up || !self.has_pushed {
            self.is_sealed |= record.is_sealed;
            self.send_push(
                context,
                read.cells,
                is_caught_up,
                record.tokens.as_slice().into(),
            );
        }
        Ok(match is_complete && self.snapshot_check.is_some() {
            true => ScanProgress::NeedsRead(pushed_count),
            false => ScanProgress::Pushed(pushed_count),
        })
    }

    fn start_scan(&mut self) {
        let scan = match self.position.as_deref() {
            Some(&position) => Scan::from_position(position, &self.request.write_key),
            None => Scan::with_passes(),
        };
        self.phase = Phase::Scanning(scan.into());
    }

    fn send_push(
        &mut self,
        context: &mut Context,
        cells: Vec<Cell>,
        is_caught_up: bool,
        tokens: Vec<ReaderToken>,
    ) {
        match &mut self.position {
            Some(position) => position.after = cells.last().map(|cell| cell.id).or(position.after),
            None => cells.iter().for_each(|cell| self.unacked.insert(cell.id)),
        }
        let is_first = !std::mem::replace(&mut self.has_pushed, true);
        self.request.credit_cells -= cells.len() as u32;
        context.counters.pushed_cells += cells.len() as u64;
        let generation = context.loss_generation.filter(|_| is_first);
        let push = Push {
            cells,
            is_caught_up,
            tokens,
            is_sealed: self.is_sealed,
            loss_notice: generation.map(|generation| LossNotice {
                generation,
                shard_loss_number: context.map.get_shard(self.shard).get_loss_number(),
            }),
        };
        context.send_event(self.id.0, GatewayEvent::Push(self.id.1, push));
    }
}

/// A device with little free space reads its whole mailbox, and acks only what it has stored.
fn get_unacked_limit(context: &Context) -> usize {
    let max_mailbox_cells = context.options.mailbox_quota_cells.saturating_mul(2) as usize;
    max_mailbox_cells.saturating_add(EXTRA_UNACKED_COUNT)
}
