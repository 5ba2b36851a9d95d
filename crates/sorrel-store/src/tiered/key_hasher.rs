//! Hashes of mailbox and cell IDs.

use std::hash::Hasher;

use foldhash::SharedSeed;
use foldhash::quality::FoldHasher;
use rand::RngExt;
use rand::rngs::ChaCha20Rng;
use sorrel_wire::{CellId, MailboxId};

use crate::{DigestKey, Summary};

/// Tables and cell filters exist only in memory, and an update consults them several times, so they use
/// a fast hash with seeds that are secret and new at each start.
#[derive(Clone)]
pub(super) struct KeyHasher {
    digest_key: DigestKey,
    seed: u64,
    shared_seed: SharedSeed,
}

/// What a run's record filter holds for a record, and for its seal.
#[derive(Clone, Copy)]
pub(super) struct RecordHashes {
    pub record: u64,
    pub seal: u64,
}

impl KeyHasher {
    pub fn generate(digest_key: DigestKey, rng: &mut ChaCha20Rng) -> Self {
        Self {
            digest_key,
            seed: rng.random(),
            shared_seed: SharedSeed::from_u64(rng.random()),
        }
    }

    #[inline]
    pub fn hash_mailbox(&self, mailbox_id: &MailboxId) -> u64 {
        self.start_hash(mailbox_id).finish()
    }

    #[inline]
    pub fn hash_cell(&self, mailbox_id: &MailboxId, cell_id: &CellId) -> u64 {
        let mut hasher = self.start_hash(mailbox_id);
        hasher.write_u128(u128::from_le_bytes(cell_id.0));
        hasher.finish()
    }

    /// Record filters are stored, so these hashes are the same after a restart.
    pub fn hash_record(&self, mailbox_id: &MailboxId) -> RecordHashes {
        let hash =
            siphasher::sip128::SipHasher13::new_with_key(&self.digest_key.0).hash(&mailbox_id.0);
        RecordHashes {
            record: hash.h1,
            seal: hash.h2,
        }
    }

    #[inline]
    pub fn summarize_cell(&self, mailbox_id: &MailboxId, cell_id: &CellId) -> Summary {
        self.digest_key.summarize_cell(mailbox_id, cell_id)
    }

    #[inline]
    fn start_hash(&self, mailbox_id: &MailboxId) -> FoldHasher<'_> {
        let mut hasher = FoldHasher::with_seed(self.seed, &self.shared_seed);
        hasher.write_u128(u128::from_le_bytes(mailbox_id.0));
        hasher
    }
}
