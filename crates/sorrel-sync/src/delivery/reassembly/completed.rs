//! The messages that were completed last, so that a duplicate of their fragments stores nothing.
//!
//! They are stored as an append-only log of digests, because a table with random keys would make
//! each commit rewrite most of its index.

use std::collections::BTreeSet;

use sorrel_wire::keys::derive_bytes;

use super::MessageId;
use crate::base::database::{Database, Direction, Key, PagedScan, Table};
use crate::base::storage::StorageResult;

const PAGE_DIGEST_COUNT: usize = 128;

/// The log covers a default mailbox of messages with two cells. [`super::cleanup`] deletes the
/// duplicates of older messages.
const MAX_PAGE_COUNT: u64 = 256;

pub(crate) type MessageDigest = [u8; 8];

#[derive(Default)]
pub(super) struct CompletedMessages {
    /// The digests of the log, and of some pages that have been deleted from it.
    digests: BTreeSet<MessageDigest>,
    last_page_index: u64,
    last_page: Vec<MessageDigest>,
    /// No other process has committed since the log was read.
    is_loaded: bool,
    has_unsaved_digests: bool,
}

impl CompletedMessages {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        match direction {
            Direction::Load => self.is_loaded = false,
            Direction::Save => self.save_last_page(database)?,
        }
        Ok(())
    }

    pub fn contains(&mut self, id: MessageId, database: &mut Database) -> StorageResult<bool> {
        self.load_new_pages(database)?;
        Ok(self.digests.contains(&compute_digest(id)))
    }

    pub fn insert(&mut self, id: MessageId, database: &mut Database) -> StorageResult {
        self.load_new_pages(database)?;
        if self.last_page.len() >= PAGE_DIGEST_COUNT {
            self.save_last_page(database)?;
            self.last_page.clear();
            self.last_page_index += 1;
            if let Some(index) = self.last_page_index.checked_sub(MAX_PAGE_COUNT) {
                database.delete(get_page_key(index))?;
            }
        }
        let digest = compute_digest(id);
        self.digests.insert(digest);
        self.last_page.push(digest);
        self.has_unsaved_digests = true;
        Ok(())
    }

    fn load_new_pages(&mut self, database: &mut Database) -> StorageResult {
        if self.digests.len() > PAGE_DIGEST_COUNT * MAX_PAGE_COUNT as usize * 5 / 4 {
            self.save_last_page(database)?;
            *self = Self::default();
        }
        if !self.is_loaded {
            let end = Key::new(Table::CompletedMessages).get_prefix_end();
            let mut pages =
                PagedScan::<Vec<MessageDigest>>::new(get_page_key(self.last_page_index), end);
            while let Some((key, page)) = pages.read_next(database)? {
                self.digests.extend(&page);
                self.last_page_index = key.last_chunk().map_or(0, |&key| u64::from_be_bytes(key));
                self.last_page = page;
            }
            self.is_loaded = true;
        }
        Ok(())
    }

    fn save_last_page(&mut self, database: &mut Database) -> StorageResult {
        if std::mem::take(&mut self.has_unsaved_digests) {
            database.put(get_page_key(self.last_page_index), &self.last_page)?;
        }
        Ok(())
    }
}

fn compute_digest(id: MessageId) -> MessageDigest {
    derive_bytes("completed message", &[&id.get_key()])
}

fn get_page_key(index: u64) -> Key {
    Key::new(Table::CompletedMessages).with_integer(index)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::envelope::MessageKind;
    use crate::{DeviceId, MemoryStorage};

    #[test]
    fn shares_the_last_messages_between_processes_in_bounded_space() {
        let database: &mut Database = &mut Database::new(MemoryStorage::default());
        let create_id = |message_id| MessageId {
            sender: DeviceId([1; 16]),
            message_id,
            kind: MessageKind::Original,
            fragment_count: 2,
        };
        let capacity = PAGE_DIGEST_COUNT as u64 * MAX_PAGE_COUNT;
        let mut processes = [(); 2].map(|()| CompletedMessages::default());
        for start in (0..2 * capacity).step_by(100) {
            let process = &mut processes[start as usize / 100 % 2];
            process.transfer_state(database, Direction::Load).unwrap();
            for message_id in start..start + 100 {
                process.insert(create_id(message_id), database).unwrap();
            }
            process.transfer_state(database, Direction::Save).unwrap();
        }

        let pages = database.scan_prefix(Key::new(Table::CompletedMessages), usize::MAX);
        let pages: Vec<(_, Vec<MessageDigest>)> = pages.unwrap();
        assert_eq!(pages.len() as u64, MAX_PAGE_COUNT);
        for mut process in processes {
            process.transfer_state(database, Direction::Load).unwrap();
            let mut contains = |index| process.contains(create_id(index), database).unwrap();
            assert!((capacity + 200..2 * capacity).all(&mut contains));
            assert!(!contains(0) && !contains(3 * capacity));
        }
    }
}
