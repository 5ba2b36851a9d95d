//! Deterministic workload: group selection, recipients and payloads.

use std::collections::BTreeMap;
use std::sync::OnceLock;

pub const GROUP_COUNT: u32 = 20_000;
pub const GROUP_SIZE: u32 = 5;
pub const MAILBOX_COUNT: u32 = GROUP_COUNT * GROUP_SIZE;
pub const COPIES_PER_SEND: u64 = GROUP_SIZE as u64 - 1;
const ZIPF_EXPONENT: f64 = 0.8;

/// The length of every copy. Set once, from the command line.
pub static PAYLOAD_BYTES: OnceLock<usize> = OnceLock::new();

pub fn get_payload_bytes() -> usize {
    *PAYLOAD_BYTES.get().expect("main sets PAYLOAD_BYTES")
}

pub fn group_by_mailbox(copies: &[BlobCopy]) -> BTreeMap<u32, Vec<BlobCopy>> {
    let mut mailboxes = BTreeMap::<u32, Vec<BlobCopy>>::new();
    for copy in copies {
        mailboxes.entry(copy.mailbox).or_default().push(*copy);
    }
    mailboxes
}

/// Advances the SplitMix64 generator in `state` and returns its next output.
fn generate_random(state: &mut u64) -> u64 {
    *state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (*state ^ (*state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// One copy of a send, addressed to one mailbox.
#[derive(Clone, Copy)]
pub struct BlobCopy {
    pub id: u64,
    pub mailbox: u32,
}

impl BlobCopy {
    /// Returns whether the recipient reads this copy. Even groups have 1 dormant
    /// mailbox and odd groups have 2, so 30% of mailboxes are never read.
    pub fn is_online(&self) -> bool {
        self.mailbox % GROUP_SIZE > (self.mailbox / GROUP_SIZE) % 2
    }

    pub fn generate_payload(&self) -> Vec<u8> {
        self.generate_bytes(get_payload_bytes())
    }

    /// Returns `id` (8 bytes, little-endian) followed by pseudorandom bytes
    /// derived from `id` and `mailbox`.
    pub fn generate_bytes(&self, length: usize) -> Vec<u8> {
        let mut seed = (self.id << 20) | u64::from(self.mailbox);
        let mut state = generate_random(&mut seed);
        let mut payload = vec![0; length];
        payload[..8].copy_from_slice(&self.id.to_le_bytes());
        for chunk in payload[8..].chunks_exact_mut(8) {
            chunk.copy_from_slice(&generate_random(&mut state).to_le_bytes());
        }
        payload
    }

    /// Fails unless `payload` equals the generated payload byte for byte.
    pub fn verify_payload(&self, payload: &[u8]) -> anyhow::Result<()> {
        let BlobCopy { id, mailbox } = self;
        anyhow::ensure!(
            payload == self.generate_payload(),
            "payload mismatch: id={id} mailbox={mailbox}"
        );
        Ok(())
    }
}

pub struct Generator {
    cumulative_weights: Vec<f64>,
    state: u64,
}

impl Generator {
    pub fn new() -> Self {
        let cumulative_weights = (1..=GROUP_COUNT)
            .scan(0.0, |total, rank| {
                *total += f64::from(rank).powf(-ZIPF_EXPONENT);
                Some(*total)
            })
            .collect();
        Self {
            cumulative_weights,
            state: 1,
        }
    }

    /// Draws a group and a sender; returns the group index and the other members' copies.
    pub fn generate_send(
        &mut self,
        send_index: u64,
    ) -> (usize, [BlobCopy; COPIES_PER_SEND as usize]) {
        let fraction = (generate_random(&mut self.state) >> 11) as f64 / (1u64 << 53) as f64;
        let threshold = fraction * self.cumulative_weights[GROUP_COUNT as usize - 1];
        let group = self
            .cumulative_weights
            .partition_point(|weight| *weight < threshold);
        let sender = (generate_random(&mut self.state) % u64::from(GROUP_SIZE)) as u32;
        let copies = std::array::from_fn(|index| BlobCopy {
            id: send_index * COPIES_PER_SEND + index as u64,
            mailbox: group as u32 * GROUP_SIZE + (sender + 1 + index as u32) % GROUP_SIZE,
        });
        (group, copies)
    }
}
