//! The API through which an app uses a Sorrel device. `docs/client.md` is its guide.
//!
//! ```no_run
//! use sorrel_client::{Client, ClientOptions};
//!
//! # async fn run() -> Result<(), sorrel_client::ClientError> {
//! let client = Client::open("phone", ClientOptions::default()).await?;
//! let receipt = client.send(Some("note-17"), "buy oat milk").await?;
//! client.wait_until_sent(&receipt).await?;
//! for entry in client.read_inbox(None, 100).await? {
//!     println!("{}: {:?}", entry.cursor, entry.content);
//! }
//! # Ok(())
//! # }
//! ```
//!
//! [`Client`] combines two parts that are usable alone: [`SqliteStorage`], and [`Driver`], which
//! connects a device with any storage to a gateway. The crate also compiles to WebAssembly, for
//! `sorrel-web`.

mod client;
mod driver;
mod error;
mod events;
mod platform;
mod progress;
mod storage;
mod worker;

pub use sorrel_net::RelayUrl;
pub use sorrel_net::device::ConnectError;
#[cfg(not(target_family = "wasm"))]
pub use sorrel_net::device::{Proxy, ProxyUrlError};
#[doc(hidden)]
pub use sorrel_sync::validate_send;
pub use sorrel_sync::{
    ArchiveCursor, ArchiveError, ArchiveKey, BlobId, BlobState, ChangeId, Counters, Cursor,
    DEFAULT_RELEASE_AFTER, DeviceConfig, DeviceError, DeviceId, Event, InboxContent, InboxEntry,
    LinkCode, LossCause, MAX_BLOB_BYTES, MAX_GROUP_DEVICES, MemberStatus, OwnBlob, PushState,
    RecordId, RecoveryKey, RejectedChange, Rejection, RequestedChange, Segment, SendOptions,
    SendReceipt, Status, StorageError, UnpackError, WaitCause, unpack_blob,
};
pub use sorrel_wire::mailbox::RefusalReason;
pub use sorrel_wire::notifier::{PushEndpoint, PushRejection, WebPushKeys};

pub use client::{
    Archive, BlobSelector, Client, ClientOptions, PendingSend, SegmentReader, SyncOutcome,
    generate_recovery_key,
};
#[cfg(not(target_family = "wasm"))]
pub use client::{CURSOR_EXTENSION, read_archive_cursors};
pub use driver::{ConnectionError, ConnectionState, CreditError, CreditSource, Driver};
pub use error::{ClientError, ErrorKind};
pub use events::{ClientEvent, EventStream, EventStreamError};
pub use progress::{Progress, SyncPhase};
pub use storage::{LockTimeoutError, OpenError, SqliteStorage, StorageKey, StorageOptions};

/// Compiles the samples of the guide.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/client.md")]
struct Guide;
