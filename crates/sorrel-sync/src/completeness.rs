//! Whether a device knows of every blob that it is owed, and whether its epoch is the group's last.
//!
//! Only [`Completeness`] permits `synced` and `sent`, and tells the app that it cannot prove either. Its
//! state is one stored value, and each submodule has the transitions of one part.
//!
//! | Module | Question |
//! |---|---|
//! | `heads` | Has a member named the last blob of every sender? |
//! | `imports` | May the heads from release 0.1.0 or 0.2.0 be those of a backup? |
//! | `recovery` | Has the relay lost this device's mailbox, and who has answered since? |
//! | `restores` | May this storage be a backup that no token reveals? |
//! | `verdicts` | What follows for `synced`, `sent` and the statuses? |

mod heads;
mod imports;
mod recovery;
mod restores;
mod sync_state;
mod verdicts;

use minicbor::{Decode, Encode};
use sorrel_wire::loss::LossGeneration;
use sorrel_wire::slot::SlotValue;

pub(crate) use self::heads::{EarlyReplay, EpochTrust, Heads, HeadsChange};
pub(crate) use self::imports::UnprovenImport;
pub(crate) use self::recovery::{Answers, Evidence, RecoveryState};
pub(crate) use self::restores::{CopyState, RestoreState, TokenHistory};
pub use self::sync_state::SyncState;
pub use self::verdicts::WaitCause;
pub(crate) use self::verdicts::{InboxFacts, Verdict};
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::encoding::{Tagged, positional};
use crate::base::storage::StorageResult;
use crate::history::History;
use crate::message::LossCause;
use crate::message::LostHistory;
use crate::transport::request::Requests;

#[derive(Default)]
pub(crate) struct Completeness {
    stored: Cached<StoredCompleteness, Tagged>,
    /// The storage's instance ID has changed, even if no token has shown a restore.
    pub was_copied: Cached<bool>,
    unproven_import: Cached<Option<UnprovenImport>>,
    /// The read for [`CopyState::EntryUnverified`], and the value that it expects.
    entry_read: Option<(Requests, SlotValue)>,
}

#[derive(Default, Encode, Decode)]
#[cfg_attr(test, derive(serde::Serialize, serde::Deserialize))]
pub(crate) struct StoredCompleteness {
    #[cbor(n(0), with = "positional")]
    pub heads: Heads,
    /// The last report that every device inherits which gets its heads from this one.
    #[cbor(n(1), with = "positional")]
    pub lost_history: Option<LostHistory>,
    #[cbor(n(2), with = "positional")]
    pub recovery: RecoveryState,
    #[cbor(n(3), with = "positional")]
    pub evidence: Evidence,
    /// The latest loss notice that this device has acted on.
    #[cbor(n(4), with = "positional")]
    pub generation: Option<LossGeneration>,
    #[cbor(n(5), with = "positional")]
    pub restore: RestoreState,
    #[cbor(n(6), with = "positional")]
    pub copy: CopyState,
    /// The last [`Storage::get_instance_id`](crate::Storage::get_instance_id).
    #[cbor(n(7), with = "positional")]
    pub instance_id: Option<u128>,
    /// Only an abandonment has ended the wait for the proof of the epoch.
    #[n(8)]
    #[cfg_attr(test, serde(default, skip_serializing_if = "Option::is_none"))]
    pub is_epoch_assumed: Option<bool>,
}

impl Completeness {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        (self.unproven_import).transfer_state(database, Singleton::UnprovenImport, direction)?;
        (self.was_copied).transfer_state(database, Singleton::WasCopied, direction)?;
        self.stored
            .transfer_state(database, Singleton::Completeness, direction)
    }

    /// Forgets the answers, since a member may have gained records from one that is removed now.
    pub fn enter_epoch(&mut self) {
        let stored = &mut *self.stored;
        stored.evidence = stored.evidence.min(Evidence::LastEpoch);
    }

    /// Returns whether [`Self::report_lost_history`] has told the app of a loss.
    pub fn has_lost_history(&self) -> bool {
        self.stored.lost_history.is_some()
    }

    /// Tells the app that blobs from before the end of `epoch` may be missing. Later devices inherit that.
    pub fn report_lost_history(
        &mut self,
        (epoch, cause): (u64, LossCause),
        history: &mut History,
        database: &mut Database,
    ) -> StorageResult {
        // An inherited report can be the only sign of a loss for a snapshot that has never had a token.
        if cause == LossCause::RelayDataLoss {
            self.record_possible_loss();
        }
        self.stored.lost_history = Some(LostHistory { epoch, cause });
        self.take_import_report();
        history.append_lost_history(cause, database)
    }
}
