//! The size up to which reserved writes may grow a mailbox.
//!
//! Releases follow such a write, so a mailbox must take one however full it is. It can exceed the
//! usual limit if the quota was lowered, or if an offer has brought removed cells back.

use std::collections::BTreeMap;

use sorrel_wire::MailboxId;
use sorrel_wire::mailbox::{MAX_BATCH_CELLS, RESERVED_CELLS};

#[derive(Default)]
pub struct ReservedLimits {
    /// For the mailboxes near or above twice the quota: their size at the first reserved write.
    base_counts: BTreeMap<MailboxId, u64>,
}

impl ReservedLimits {
    /// Returns the limit for a mailbox with `cell_count` cells, at every space level. Its reserve begins
    /// at twice the quota, or at the higher size at which this process has first found it.
    pub fn compute_limit(
        &mut self,
        mailbox_id: MailboxId,
        cell_count: u64,
        quota_cells: u64,
    ) -> u64 {
        let mut base_count = quota_cells.saturating_mul(2);
        if cell_count.saturating_add(MAX_BATCH_CELLS as u64) > base_count {
            base_count = base_count.max(*self.base_counts.entry(mailbox_id).or_insert(cell_count));
        }
        base_count.saturating_add(RESERVED_CELLS)
    }

    /// Forgets a mailbox that an update has left within its quota.
    pub fn record_cell_count(&mut self, mailbox_id: MailboxId, cell_count: u64, quota_cells: u64) {
        if cell_count <= quota_cells {
            self.base_counts.remove(&mailbox_id);
        }
    }
}
