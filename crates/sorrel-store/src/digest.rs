//! Order-independent digests of sets of live cells.

use std::hash::Hasher;
use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use sorrel_wire::{CellId, MailboxId, define_opaque_bytes};

use crate::Record;

define_opaque_bytes! {
    /// Keys the digests. All nodes of a cluster share it, and no device knows it, so a writer
    /// cannot choose cell IDs whose hashes cancel. It cannot change once a store is created.
    #[derive(Copy)]
    pub struct DigestKey(16);
}

/// The wrapping sum of the keyed hashes of a set of cells. The empty set has digest 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "postcard::fixint::le")] pub u64);

/// The size and digest of a set of live cells. Summaries of disjoint sets add.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Summary {
    /// Number of live cells, or of records.
    pub cell_count: u64,
    /// Digest of their keys.
    pub digest: Digest,
}

impl DigestKey {
    /// Returns the summary of the set that holds only this cell.
    pub fn summarize_cell(&self, mailbox_id: &MailboxId, cell_id: &CellId) -> Summary {
        let key_bytes = [mailbox_id.0, cell_id.0];
        Summary {
            cell_count: 1,
            digest: Digest(SipHasher13::new_with_key(&self.0).hash(key_bytes.as_flattened())),
        }
    }

    /// Returns the summary of the set that holds only this record.
    pub fn summarize_record(&self, mailbox_id: &MailboxId, record: &Record) -> Summary {
        let mut hasher = SipHasher13::new_with_key(&self.0);
        // The input is longer than any of `summarize_cell`, so the two digests can be added.
        hasher.write([mailbox_id.0, [0; 16]].as_flattened());
        hasher.write_u8(record.is_sealed.into());
        hasher.write(&record.value);
        Summary {
            cell_count: 1,
            digest: Digest(hasher.finish()),
        }
    }
}

impl AddAssign for Summary {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.cell_count += other.cell_count;
        self.digest.0 = self.digest.0.wrapping_add(other.digest.0);
    }
}

impl SubAssign for Summary {
    #[inline]
    fn sub_assign(&mut self, other: Self) {
        self.cell_count -= other.cell_count;
        self.digest.0 = self.digest.0.wrapping_sub(other.digest.0);
    }
}

impl Sum for Summary {
    fn sum<I: Iterator<Item = Self>>(summaries: I) -> Self {
        let mut total = Self::default();
        summaries.for_each(|summary| total += summary);
        total
    }
}
