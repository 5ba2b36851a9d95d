//! The evictions in versions 2 and 3, where they are spread over four singletons.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sorrel_wire::codec;

use super::{insert_converted, load_singleton};
use crate::base::database::{Database, Key, Singleton};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::delivery::evictions::{PrefixRelease, Redeposit, StoredEvictions};
use crate::delivery::transfers::Answer;
use crate::history::BranchId;

/// By mailbox owner and branch.
pub(crate) type ByMailbox<T> = BTreeMap<(DeviceId, BranchId), T>;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredTransfers {
    answers: BTreeMap<DeviceId, Answer>,
    redeposits: ByMailbox<Redeposit>,
    redeposit_count: u64,
}

pub(super) fn convert_entries(database: &mut Database) -> StorageResult {
    let transfers: StoredTransfers = load_singleton(Singleton::Transfers, database)?;
    let spared: ByMailbox<_> = load_singleton(Singleton::SparedCopies, database)?;
    let requested_seqs: ByMailbox<_> = load_singleton(Singleton::RequestedReleaseSeqs, database)?;
    let prefixes: BTreeMap<DeviceId, PrefixRelease> =
        load_singleton(Singleton::PrefixReleases, database)?;
    let mut evictions = StoredEvictions {
        records: BTreeMap::new(),
        redeposit_count: transfers.redeposit_count,
    };
    let records = &mut evictions.records;
    for (key, redeposit) in transfers.redeposits {
        records.entry(key).or_default().redeposit = Some(redeposit);
    }
    for (key, ranges) in spared {
        records.entry(key).or_default().spared = ranges;
    }
    for (key, seq) in requested_seqs {
        records.entry(key).or_default().requested_seq = seq;
    }
    for (owner_id, release) in prefixes {
        let key = (owner_id, BranchId::first(release.blob_id.sender));
        records.entry(key).or_default().prefix = Some(release);
    }
    insert_converted(Singleton::Evictions, &evictions, database);
    let (key, answers) = (
        Key::from(Singleton::Answers),
        codec::encode(&transfers.answers),
    );
    (database.converted_entries).insert(key.to_vec(), answers.into());
    Ok(())
}
