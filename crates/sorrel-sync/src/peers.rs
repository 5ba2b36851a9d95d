//! What this device knows of each peer, and the statuses and wake-ups that are due.

pub(crate) mod exchange;
pub(crate) mod holders;
pub(crate) mod peer_table;
pub(crate) mod probes;
pub(crate) mod wake_ups;
