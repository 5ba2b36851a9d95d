//! The upgrade of a device's entries from version 2.
//!
//! Version 3 only adds singletons, tables and enum variants, so entries of version 2 are readable as
//! they are. Opening them writes nothing, which keeps a device on a full disk readable. The first
//! commit that writes anything also stores the new version.

use crate::components::Components;
use crate::context::Context;
use crate::database::{Database, FORMAT_VERSION, Key, Table};
use crate::storage::StorageResult;

/// The earliest version whose entries need no conversion.
pub(crate) const MIN_READABLE_VERSION: u32 = 2;

/// Derives the state of version 3 from entries of version 2.
///
/// It runs before the protocol step of every commit, until one has written. The app's calls of that
/// transaction precede it. Its memory and its writes must not grow with the number of blobs.
pub(crate) fn migrate_components(components: &mut Components, _: &mut Context) -> StorageResult {
    components.migrate_imported_heads();
    Ok(())
}

/// Returns whether the stored version is below [`FORMAT_VERSION`].
pub(crate) fn is_migration_pending(database: &mut Database) -> StorageResult<bool> {
    Ok(database.get_required::<u32>(Key::new(Table::Version))? < FORMAT_VERSION)
}

/// Stores [`FORMAT_VERSION`] if the open transaction has written.
pub(crate) fn finish_migration(database: &mut Database) -> StorageResult {
    if database.has_writes {
        database.put(Key::new(Table::Version), &FORMAT_VERSION)?;
    }
    Ok(())
}
