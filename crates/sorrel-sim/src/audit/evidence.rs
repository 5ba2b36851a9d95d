//! What an attacker has extracted from the files. Mailboxes are indexes.

use std::collections::BTreeMap;

use itertools::Itertools;

/// Bytes kept from before and after a mailbox ID in a raw file.
pub(super) const CONTEXT_BYTES_BEFORE: usize = 32;
pub(super) const CONTEXT_BYTES: usize = CONTEXT_BYTES_BEFORE + 48;

/// Windows that start with a zero byte are fingerprinted: about four per cell, at any alignment.
const FINGERPRINT_WINDOW_BYTES: usize = 24;

#[derive(Default)]
pub(super) struct Evidence {
    /// Mailboxes in the order in which a file names them.
    pub streams: Vec<Vec<u32>>,
    /// Per node, the bytes around each mailbox ID, which may hold a sequence number.
    pub contexts: Vec<Vec<(u32, [u8; CONTEXT_BYTES])>>,
    /// Samples of ciphertext, and the mailbox that holds each.
    pub fingerprints: Vec<(u64, u32)>,
    pub partitions: Vec<Partition>,
}

/// Files of one node that together hold some mailboxes, such as the runs of a shard.
#[derive(Default)]
pub(super) struct Partition {
    /// When each file's newest entry arrived, in seconds, ascending.
    pub file_times: Vec<f64>,
    /// For each mailbox, what each file holds of it.
    pub counts: BTreeMap<u32, Vec<EntryCounts>>,
}

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct EntryCounts {
    pub cell_count: u32,
    pub removal_count: u32,
}

impl Evidence {
    pub fn append_evidence(&mut self, other: Self) {
        self.streams.extend(other.streams);
        self.contexts.extend(other.contexts);
        self.fingerprints.extend(other.fingerprints);
        self.partitions.extend(other.partitions);
    }

    pub fn add_fingerprints(&mut self, mailbox: u32, ciphertext: &[u8]) {
        for window in ciphertext
            .array_windows::<FINGERPRINT_WINDOW_BYTES>()
            .filter(|window| window[0] == 0)
        {
            // Headers and padding repeat too, but have further zeros.
            if !window[1..].contains(&0) {
                let words = window
                    .as_chunks()
                    .0
                    .iter()
                    .map(|word| u64::from_le_bytes(*word));
                self.fingerprints.push((
                    words.fold(0, |hash, word| hash.rotate_left(21) ^ word),
                    mailbox,
                ));
            }
        }
    }

    pub fn list_seen_mailboxes(&self) -> Vec<u32> {
        self.partitions
            .iter()
            .flat_map(|partition| partition.counts.keys().copied())
            .unique()
            .collect()
    }
}

impl Partition {
    /// Returns the counts of `mailbox` in the file that was added to `file_times` last.
    pub fn get_newest_counts(&mut self, mailbox: u32) -> &mut EntryCounts {
        let counts = self.counts.entry(mailbox).or_default();
        counts.resize(self.file_times.len(), EntryCounts::default());
        counts.last_mut().expect("the partition has a file")
    }
}
