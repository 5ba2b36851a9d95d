//! The upgrade of a device's entries from versions 2 to 4.
//!
//! Opening them writes nothing, which keeps a device on a full disk readable. Each load converts the values
//! whose layout has changed in memory, and the first commit that writes anything stores them with the new version.

pub(crate) mod completeness;
pub(crate) mod evictions;
pub(crate) mod peers;
pub(crate) mod reader;
pub(crate) mod repair;

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::base::database::{Database, FORMAT_VERSION, Key, Singleton, Table};
use crate::base::encoding::{Encoding, Tagged};
use crate::base::error::DeviceError;
use crate::base::identity::DeviceId;
use crate::base::storage::{StorageError, StorageResult};
use crate::history::History;
use crate::peers::peer_table::PeerTable;
use crate::roster::Roster;

/// The earliest version that this module converts.
pub(crate) const MIN_READABLE_VERSION: u32 = 2;

/// Version 5 has only added tables and variants to version 4, which therefore needs just the new number.
const MAX_CONVERTED_VERSION: u32 = 3;

/// The values that the conversion replaces.
const REPLACED_SINGLETONS: &[Singleton] = &[
    Singleton::Liveness,
    Singleton::Holdings,
    Singleton::InitialSyncs,
    Singleton::Transfers,
    Singleton::SparedCopies,
    Singleton::PrefixReleases,
    Singleton::RequestedReleaseSeqs,
    Singleton::Reader,
    Singleton::ReadPosition,
    Singleton::HeadsEpoch,
    Singleton::SentTokenEpoch,
    Singleton::Repair,
    Singleton::AbandonedPeers,
    Singleton::Recovery,
    Singleton::AwaitedConfirmations,
    Singleton::RelayLosses,
    Singleton::Restores,
    Singleton::PartialHeads,
    Singleton::OriginalPrunedSeqs,
];

/// Returns the stored version if it is below [`FORMAT_VERSION`]. Fails if a later release has raised it since
/// this process opened the storage.
pub(crate) fn find_outdated_version(database: &mut Database) -> StorageResult<Option<u32>> {
    let version = database.get_required(Key::new(Table::Version))?;
    if version > FORMAT_VERSION {
        let cause = DeviceError::UnsupportedVersion { version };
        return Err(StorageError::Corrupt(cause.to_string()));
    }
    Ok((version < FORMAT_VERSION).then_some(version))
}

/// Lets reads see the current layout, and returns the outdated version. It precedes each load.
pub(crate) fn convert_entries(database: &mut Database) -> StorageResult<Option<u32>> {
    database.converted_entries.clear();
    let version = find_outdated_version(database)?;
    if version.is_some_and(|version| version <= MAX_CONVERTED_VERSION) {
        completeness::convert_entries(database)?;
        evictions::convert_entries(database)?;
        peers::convert_entries(database)?;
        reader::convert_entries(database)?;
        repair::convert_entries(database)?;
    }
    Ok(version)
}

/// Stores the converted entries and [`FORMAT_VERSION`], if the open transaction has written.
pub(crate) fn finish_migration(database: &mut Database) -> StorageResult {
    if database.has_writes {
        for &singleton in REPLACED_SINGLETONS {
            database.delete(singleton.into())?;
        }
        for (key, value) in std::mem::take(&mut database.converted_entries) {
            database.storage.put(&key, value)?;
        }
        // Release 0.4.0 checks the version only when it opens the storage, but decodes this after each foreign commit.
        database.put(Singleton::SlowLink.into(), &u8::MAX)?;
        database.put(Key::new(Table::Version), &FORMAT_VERSION)?;
    }
    Ok(())
}

/// Corrects what version 3 has stored about the members of a group with a copy or skipped history. It follows
/// each load, because the app's first call may be `prune`.
pub(crate) fn correct_holdings(
    peers: &mut PeerTable,
    history: &mut History,
    roster: &Roster,
    database: &mut Database,
) -> StorageResult {
    let listed_ids = roster.iterate_listings().map(|(id, _)| id);
    if !(history.iterate_authors().chain(listed_ids)).any(|id| history.has_copy(id, roster)) {
        return Ok(());
    }
    // They may be from a status of 0.2.0, which hid its losses.
    peers
        .forget_holdings(|peer| !(peer.has_loss() || peer.is_handing_over || peer.awaits_original));
    // Its streams credit an original with the pruning of its copies.
    let stated_seqs: BTreeMap<DeviceId, BTreeMap<DeviceId, u64>> =
        load_singleton(Singleton::OriginalPrunedSeqs, database)?;
    for (member_id, _) in roster
        .iterate_members()
        .filter(|&(id, _)| roster.has_copy(id))
    {
        history.forget_pruned(member_id);
        for (&author, &seq) in stated_seqs.get(&member_id).into_iter().flatten() {
            history.record_pruned(author, member_id, seq);
        }
    }
    Ok(())
}

fn load_singleton<T: Default + Serialize + DeserializeOwned>(
    singleton: Singleton,
    database: &mut Database,
) -> StorageResult<T> {
    Ok(database.get(singleton.into())?.unwrap_or_default())
}

fn insert_converted<T>(key: impl Into<Key>, value: &T, database: &mut Database)
where
    Tagged: Encoding<T>,
{
    (database.converted_entries).insert(key.into().to_vec(), Tagged::encode(value).into());
}
