//! The cells of one subscription that are committed and not yet acked to the relay.
//!
//! An ack costs a gateway and three replicas more than the cell's push, so live cells wait briefly
//! to share one (`journal/gateway-threads-and-batching.md`). If the connection ends first, they are
//! pushed again, and the device discards them as duplicates.

use std::time::Duration;

use sorrel_wire::mailbox::{Ack, MAX_BATCH_IDS, TokenUpdate};
use sorrel_wire::{CellId, ReaderToken};

use crate::time::{Instant, Timers};

/// This many cells are acked at once. Their credit is then not missed, and few of them outlive a
/// node's memory tier only because their ack is late.
const MAX_DELAYED_CELLS: usize = 16;

#[derive(Default)]
pub(crate) struct PendingAck {
    cell_ids: Vec<CellId>,
    credit_cells: usize,
    waiting_since: Option<Instant>,
    is_urgent: bool,
}

impl PendingAck {
    pub fn add_cells(&mut self, cell_ids: &[CellId], credit_cells: usize) {
        self.cell_ids.extend(cell_ids);
        self.credit_cells += credit_cells;
    }

    /// For a backlog: an app that has come online only to drain it may disconnect at once.
    pub fn mark_urgent(&mut self) {
        self.is_urgent = true;
    }

    pub fn is_due(&mut self, timers: &Timers, max_delay: Duration) -> bool {
        let is_urgent = std::mem::take(&mut self.is_urgent);
        !self.cell_ids.is_empty()
            && (is_urgent
                || self.cell_ids.len() >= MAX_DELAYED_CELLS
                || timers.is_due(*self.waiting_since.get_or_insert(timers.now) + max_delay))
    }

    pub fn take_acks(&mut self) -> Vec<Ack> {
        let mut pending = std::mem::take(self);
        let batches = pending.cell_ids.chunks(MAX_BATCH_IDS);
        batches
            .map(|cell_ids| Ack {
                cell_ids: cell_ids.to_vec(),
                credit_cells: std::mem::take(&mut pending.credit_cells) as u32,
                token_update: Some(TokenUpdate::from_token(ReaderToken([0; 16]))),
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_millis(500);

    fn add_and_check(pending: &mut PendingAck, cell_count: usize, now_ms: u64) -> bool {
        pending.add_cells(&vec![CellId([0; 16]); cell_count], cell_count);
        pending.is_due(&Timers::new(Instant(now_ms)), DELAY)
    }

    #[test]
    fn combines_the_cells_of_one_delay() {
        let pending = &mut PendingAck::default();
        assert!(!add_and_check(pending, 1, 0));
        assert!(!add_and_check(pending, 2, 499));
        assert!(add_and_check(pending, 0, 500));
        let [ack] = &pending.take_acks()[..] else {
            panic!("expected one ack");
        };
        assert_eq!((ack.cell_ids.len(), ack.credit_cells), (3, 3));
        assert!(!add_and_check(pending, 0, 1_000));
    }

    #[test]
    fn does_not_delay_a_backlog_or_many_cells() {
        assert!(add_and_check(
            &mut PendingAck::default(),
            MAX_DELAYED_CELLS,
            0
        ));
        let pending = &mut PendingAck::default();
        pending.mark_urgent();
        assert!(add_and_check(pending, 1, 0));
    }
}
