//! IDs, records, errors, time and storage.

pub(crate) mod blob_index;
pub(crate) mod counters;
pub(crate) mod database;
#[macro_use]
mod definitions;
pub(crate) mod encoding;
pub(crate) mod error;
pub(crate) mod identities;
pub(crate) mod identity;
pub(crate) mod limits;
pub(crate) mod pack;
pub(crate) mod record;
pub(crate) mod shares;
pub(crate) mod storage;
pub(crate) mod time;
pub(crate) mod timers;
pub(crate) mod timing;
