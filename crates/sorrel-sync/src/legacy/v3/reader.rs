//! The reader's state in versions 2 and 3.

use serde::{Deserialize, Serialize};

use super::{insert_converted, load_singleton};
use crate::base::database::{Database, Singleton};
use crate::base::storage::StorageResult;
use crate::mailbox::reader::{Checkpoint, ReadProgress, StoredCheckpoint};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredReader {
    reading_epoch: u64,
    token_epoch: Option<u64>,
}

pub(super) fn convert_entries(database: &mut Database) -> StorageResult {
    let reader: StoredReader = load_singleton(Singleton::Reader, database)?;
    let heads_epoch: Option<u64> = load_singleton(Singleton::HeadsEpoch, database)?;
    let progress = ReadProgress {
        reading_epoch: reader.reading_epoch,
        position: load_singleton(Singleton::ReadPosition, database)?,
        read_ahead_epoch: None,
    };
    let checkpoint = StoredCheckpoint {
        checkpoint: (reader.token_epoch.map(Checkpoint::Token))
            .or(heads_epoch.map(Checkpoint::Heads)),
        sent_token_epoch: load_singleton(Singleton::SentTokenEpoch, database)?,
        ..StoredCheckpoint::default()
    };
    insert_converted(Singleton::ReadProgress, &progress, database);
    insert_converted(Singleton::Checkpoint, &checkpoint, database);
    Ok(())
}
