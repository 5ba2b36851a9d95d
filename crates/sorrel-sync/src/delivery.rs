//! Gets each record to each member: from the outbox, through repair, or as a redeposit.

pub(crate) mod deletion_markers;
pub(crate) mod deletion_queue;
pub(crate) mod evictions;
pub(crate) mod outbox;
pub(crate) mod portions;
pub(crate) mod quarantine;
pub(crate) mod reassembly;
pub(crate) mod repair;
pub(crate) mod transfers;
