//! The record of spent tokens, which the nodes keep, so that it covers all gateways and their restarts.
//!
//! A token hashes to one of 2^24 *buckets*, each a mailbox without cells. A claim on a range of the token
//! adds a marker to the bucket, and the answer lists the other markers of a majority. Of two claims
//! on one byte, at least one therefore sees the other. A claim replaces the earlier markers of its
//! token and those of expired keys, so a bucket is reused for good.

use std::ops::Range;

use sorrel_net::secrets::Secret;
use sorrel_wire::credit::{CreditTerms, RedemptionResult};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::{MAX_READER_TOKENS, TokenUpdate, WriteOperation, WriteRequest};
use sorrel_wire::{ReaderToken, WriteKey};

/// A second write removes obsolete markers once there are this many, or the token is used up.
const MAX_OBSOLETE_MARKERS: usize = 4;

pub(crate) struct Claim {
    bucket_key: WriteKey,
    marker: Marker,
    start_byte: u32,
}

#[derive(Clone, Copy)]
struct Marker {
    key_epoch: u16,
    /// With the bucket, 64 bits of a keyed hash of the token.
    fingerprint: [u8; 5],
    end_byte: u32,
    /// An answer omits the request's own marker, so two claims on one range must differ.
    claim_id: [u8; 5],
}

impl Claim {
    pub fn new(
        ledger_secret: &Secret,
        (key_epoch, nonce): (u16, [u8; 32]),
        range: Range<u32>,
        claim_id: [u8; 5],
    ) -> Self {
        let hash: [u8; 8] = derive_bytes("credit token", &[&ledger_secret.0, &nonce]);
        let (bucket, fingerprint) = hash.split_last_chunk().expect("the hash has 8 bytes");
        Self {
            bucket_key: WriteKey(derive_bytes("credit bucket", &[&ledger_secret.0, bucket])),
            marker: Marker {
                key_epoch,
                fingerprint: *fingerprint,
                end_byte: range.end,
                claim_id,
            },
            start_byte: range.start,
        }
    }

    pub fn count_bytes(&self) -> u64 {
        (self.marker.end_byte - self.start_byte).into()
    }

    pub fn build_request(&self) -> WriteRequest {
        self.build_update(self.marker, Vec::new())
    }

    /// Decides the claim from the other markers of its bucket. Also returns the write that removes
    /// obsolete ones, if that is due.
    pub fn decide(
        &self,
        mut others: Vec<ReaderToken>,
        terms: &CreditTerms,
    ) -> (RedemptionResult, Option<WriteRequest>) {
        // A full bucket may not have stored this claim.
        let is_full = others.len() >= MAX_READER_TOKENS;
        let token_id = (self.marker.key_epoch, self.marker.fingerprint);
        let mut spent_bytes = 0;
        others.retain(|other| {
            let other = Marker::decode(other);
            let is_same_token = (other.key_epoch, other.fingerprint) == token_id;
            if is_same_token {
                spent_bytes = other.end_byte.max(spent_bytes);
            }
            // A gateway that has not yet loaded the last rotation still accepts the key before the oldest.
            is_same_token || other.key_epoch < terms.oldest_key_epoch.saturating_sub(1)
        });
        let mut obsolete = others;
        let next_byte = self.marker.end_byte.max(spent_bytes);
        let result = match is_full {
            true if obsolete.is_empty() => RedemptionResult::Rejected,
            true => RedemptionResult::Unavailable,
            false if spent_bytes > self.start_byte => RedemptionResult::Spent { next_byte },
            false => RedemptionResult::Granted,
        };
        let is_last_chance = is_full || next_byte >= terms.token_bytes;
        let min_count = if is_last_chance {
            1
        } else {
            MAX_OBSOLETE_MARKERS
        };
        let cleanup = (obsolete.len() >= min_count).then(|| {
            obsolete.insert(0, self.marker.encode());
            obsolete.truncate(MAX_READER_TOKENS);
            // A replica removes them atomically with adding this, so its record of the token never falls.
            let summary = Marker {
                end_byte: next_byte,
                ..self.marker
            };
            self.build_update(summary, obsolete)
        });
        (result, cleanup)
    }

    fn build_update(&self, marker: Marker, replaced: Vec<ReaderToken>) -> WriteRequest {
        let token = marker.encode();
        WriteRequest {
            write_key: self.bucket_key.clone(),
            operation: WriteOperation::MarkedAppend {
                append: Vec::new(),
                marker: TokenUpdate {
                    token,
                    replaced: replaced.into(),
                },
            },
        }
    }
}

impl Marker {
    fn encode(&self) -> ReaderToken {
        let (key_epoch, end_byte) = (self.key_epoch.to_be_bytes(), self.end_byte.to_be_bytes());
        let bytes = [&key_epoch[..], &self.fingerprint, &end_byte, &self.claim_id].concat();
        ReaderToken(bytes.try_into().expect("the fields have 16 bytes"))
    }

    fn decode(ReaderToken(bytes): &ReaderToken) -> Self {
        fn read_field<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
            *bytes.first_chunk().expect("the fields have 16 bytes")
        }
        Self {
            key_epoch: u16::from_be_bytes(read_field(bytes)),
            fingerprint: read_field(&bytes[2..]),
            end_byte: u32::from_be_bytes(read_field(&bytes[7..])),
            claim_id: read_field(&bytes[11..]),
        }
    }
}

#[cfg(test)]
mod tests;
