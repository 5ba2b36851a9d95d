//! Reads the device's own mailboxes, and has the keys of their cells.

pub(crate) mod links;
pub(crate) mod reader;
