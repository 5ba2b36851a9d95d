//! The mailboxes that a recent seal check found unsealed.
//!
//! Every append needs that check, and nearly every layer holds some seal. Without this cache the
//! check takes several dependent cache misses per layer, and with it one that can be prefetched.

use std::num::NonZeroU128;

use prefetch_index::prefetch_index;
use sorrel_wire::MailboxId;

use super::key_hasher::KeyHasher;
use crate::StoreOptions;

/// The cache has one slot per this many bytes of the memory tier, and takes a 64th of its size.
const TIER_BYTES_PER_SLOT: usize = 1024;

/// Direct-mapped. The ID of all zeros is never cached.
pub(super) struct UnsealedCache {
    slots: Vec<Option<NonZeroU128>>,
}

impl UnsealedCache {
    pub fn new(options: &StoreOptions) -> Self {
        let slot_count = (options.memory_tier_bytes / TIER_BYTES_PER_SLOT).next_power_of_two();
        Self {
            slots: vec![None; slot_count],
        }
    }

    #[inline]
    pub fn prefetch_slot(&self, hasher: &KeyHasher, mailbox_id: &MailboxId) {
        prefetch_index(&self.slots, self.get_index(hasher, mailbox_id));
    }

    #[inline]
    pub fn contains(&self, hasher: &KeyHasher, mailbox_id: &MailboxId) -> bool {
        let slot = self.slots[self.get_index(hasher, mailbox_id)];
        slot.is_some() && slot == to_slot(mailbox_id)
    }

    pub fn insert(&mut self, hasher: &KeyHasher, mailbox_id: &MailboxId) {
        let index = self.get_index(hasher, mailbox_id);
        self.slots[index] = to_slot(mailbox_id);
    }

    /// Must accompany every new seal. It may evict another mailbox.
    pub fn remove(&mut self, hasher: &KeyHasher, mailbox_id: &MailboxId) {
        let index = self.get_index(hasher, mailbox_id);
        self.slots[index] = None;
    }

    #[inline]
    fn get_index(&self, hasher: &KeyHasher, mailbox_id: &MailboxId) -> usize {
        hasher.hash_mailbox(mailbox_id) as usize & (self.slots.len() - 1)
    }
}

fn to_slot(mailbox_id: &MailboxId) -> Option<NonZeroU128> {
    NonZeroU128::new(u128::from_le_bytes(mailbox_id.0))
}
