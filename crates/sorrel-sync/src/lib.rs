//! The device protocol as a sans-IO state machine.
//!
//! A [`Device`] turns an unordered, lossy, blind relay into exactly-once delivery in per-sender
//! order. It reads no clock, socket or random source: a driver supplies time, gateway messages, a
//! seed and a [`Storage`]. The real client, the load generator and the deterministic simulator all
//! drive this code. `docs/protocol.md` describes the protocol.

mod database;
mod device;
mod envelope;
mod error;
mod history;
mod identity;
mod inbox;
mod link;
mod message;
mod parcel;
mod peer;
mod record;
mod roster;
mod session;
mod shares;
mod state;
mod storage;
mod stream;
mod time;
mod timing;
mod upload;

#[cfg(feature = "simulation")]
pub use device::simulation::{AppliedRecord, CellTrace, Forgery, SeededBug};
pub use device::{
    BlobState, Counters, Device, DeviceConfig, Event, MAX_KEY_BYTES, MemberStatus, OwnBlob,
    RuntimeConfig, SendReceipt, Status,
};
pub use error::{CloseReason, DeviceError};
pub use identity::{DeviceId, LinkCode, MAX_NAME_BYTES, ParseError};
pub use inbox::{Cursor, InboxEntry};
pub use record::{MAX_BLOB_BYTES, Position, RecordHash, RecordId};
pub use roster::MAX_GROUP_DEVICES;
pub use storage::{MemoryStorage, Storage, StorageError};
pub use time::Timestamp;
pub use timing::DEFAULT_RELEASE_AFTER;
