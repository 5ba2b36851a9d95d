//! The credit of one connection: its balance, and the writes that wait for a redemption.
//!
//! What is left of the balance is lost with the connection. So a redemption is about as large as
//! what the connection has spent so far, within limits (`journal/decisions/budgets.md`). Every connection retries
//! a refused upload, so a redemption for such retries alone covers exactly their cost.

use std::collections::{BTreeSet, VecDeque};

use sorrel_wire::budget::{compute_cost_bytes, compute_shared_cost_bytes};
use sorrel_wire::credit::{CreditTerms, Redemption, RedemptionResult};
use sorrel_wire::frame::{Tag, UpstreamBody, UpstreamFrame};

/// Each redemption costs the relay about a third of a send.
const MIN_REDEMPTION_BYTES: u64 = 128 << 10;

/// One upload window.
const MAX_REDEMPTION_BYTES: u64 = 1 << 20;

/// The next redemption starts when the balance falls below this fraction of its size.
const PREFETCH_DIVISOR: u64 = 4;

pub(crate) struct Credit {
    pub terms: CreditTerms,
    /// The wallet has a token, or one is on its way. Otherwise writes go out, to be refused.
    pub has_funds: bool,
    /// At most the gateway's figure.
    balance_bytes: u64,
    /// Excludes the retries of refused uploads.
    spent_bytes: u64,
    /// The gateway has refused a request since the last grant.
    was_refused: bool,
    /// The limit on open requests bounds it.
    waiting: VecDeque<UpstreamFrame>,
    /// The writes in `waiting` that retry a refused upload.
    retry_tags: BTreeSet<Tag>,
    open_redemption: Option<Redemption>,
    answer: Option<(Redemption, RedemptionResult)>,
}

impl Credit {
    pub(super) fn new(terms: CreditTerms) -> Self {
        Self {
            terms,
            has_funds: false,
            balance_bytes: 0,
            spent_bytes: 0,
            was_refused: false,
            waiting: VecDeque::new(),
            retry_tags: BTreeSet::new(),
            open_redemption: None,
            answer: None,
        }
    }

    /// Takes the last redemption, once it is answered.
    pub fn take_answer(&mut self) -> Option<(Redemption, RedemptionResult)> {
        self.answer.take()
    }

    pub fn has_open_redemption(&self) -> bool {
        self.open_redemption.is_some()
    }

    /// Returns the size of the redemption that is due.
    pub fn find_due_bytes(&self) -> Option<u32> {
        let waiting_bytes: u64 = self.waiting.iter().map(compute_cost).sum();
        let has_only_retries = self.spent_bytes == 0
            && waiting_bytes > 0
            && self.retry_tags.len() == self.waiting.len();
        let due_bytes = if has_only_retries && !self.was_refused {
            waiting_bytes.saturating_sub(self.balance_bytes)
        } else {
            (self.spent_bytes.max(waiting_bytes).next_power_of_two())
                .clamp(MIN_REDEMPTION_BYTES, MAX_REDEMPTION_BYTES)
        };
        let is_low = self.spent_bytes > 0 && self.balance_bytes < due_bytes / PREFETCH_DIVISOR;
        let is_due = is_low || self.was_refused || waiting_bytes > self.balance_bytes;
        (is_due && !self.has_open_redemption()).then_some(due_bytes as u32)
    }

    pub(super) fn start_redemption(&mut self, redemption: Redemption) {
        self.open_redemption = Some(redemption);
    }

    pub(super) fn handle_result(&mut self, result: RedemptionResult) {
        if let Some(redemption) = self.open_redemption.take() {
            if result == RedemptionResult::Granted {
                self.balance_bytes += u64::from(redemption.end_byte - redemption.start_byte);
                self.was_refused = false;
            }
            self.answer = Some((redemption, result));
        }
    }

    /// The gateway also takes credit for a reserved write above its address's budget.
    pub(super) fn handle_refusal(&mut self) {
        (self.balance_bytes, self.was_refused) = (0, true);
    }

    pub(super) fn push_write(&mut self, frame: UpstreamFrame) {
        self.waiting.push_back(frame);
    }

    /// Marks the waiting write `tag` as the retry of a refused upload.
    pub fn mark_retry(&mut self, tag: Tag) {
        if self.waiting.iter().any(|frame| frame.tag == tag) {
            self.retry_tags.insert(tag);
        }
    }

    /// Returns the next write that need not wait, and charges it as the gateway will.
    pub(super) fn pop_write(&mut self) -> Option<UpstreamFrame> {
        let cost_bytes = compute_cost(self.waiting.front()?);
        let is_covered = cost_bytes <= self.balance_bytes;
        if !is_covered && (self.has_funds || self.has_open_redemption()) {
            return None;
        }
        let frame = self.waiting.pop_front()?;
        let is_retry = self.retry_tags.remove(&frame.tag);
        if is_covered {
            self.balance_bytes -= cost_bytes;
            self.spent_bytes += if is_retry { 0 } else { cost_bytes };
        }
        Some(frame)
    }

    pub(super) fn into_waiting_writes(self) -> VecDeque<UpstreamFrame> {
        self.waiting
    }
}

fn compute_cost(frame: &UpstreamFrame) -> u64 {
    match &frame.body {
        UpstreamBody::Write(_, sealed) => compute_cost_bytes(sealed),
        UpstreamBody::SharedWrite(_, sealed, shared) => compute_shared_cost_bytes(sealed, shared),
        _ => 0,
    }
}
