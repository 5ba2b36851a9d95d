//! Loss notices, by which a relay that may have lost confirmed writes says so to each subscriber.
//!
//! A notice has the shape of a [`ReaderToken`], so that a device of 0.2.0 ignores it as an invalid one.

use serde::{Deserialize, Serialize};

use crate::ReaderToken;
use crate::mailbox::Push;

/// The start of a notice. A real token has it with probability 2^-48.
const NOTICE_PREFIX: [u8; 6] = *b"\xffloss1";

/// The greatest loss number that a notice can encode.
pub const MAX_LOSS_NUMBER: u32 = (1 << 24) - 1;

/// Names the relay's latest possible loss of confirmed writes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossGeneration {
    /// Changes when every disk is erased. Loss numbers are comparable only within one history.
    pub history_id: u32,
    /// Counts the losses of this history, from 1.
    pub loss_number: u32,
}

/// What each subscription reports once the relay has recorded a loss.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LossNotice {
    /// The latest loss in any shard.
    pub generation: LossGeneration,
    /// The latest loss in the shard of the subscription's mailbox, or 0.
    pub shard_loss_number: u32,
}

impl LossNotice {
    /// Returns whether no shard has had a loss since `generation`.
    pub fn is_covered_by(&self, generation: Option<LossGeneration>) -> bool {
        self.generation.loss_number <= self.convert_to_number(generation)
    }

    /// Returns whether the mailbox's shard has had no loss since `generation`.
    pub fn is_shard_covered_by(&self, generation: Option<LossGeneration>) -> bool {
        self.shard_loss_number <= self.convert_to_number(generation)
    }

    /// Adds the notice to `first_push`. Returns an empty push that must precede it if it has no token,
    /// because a device of 0.2.0 takes any token in the first push as proof of an intact mailbox.
    pub fn attach_to(&self, first_push: &mut Push) -> Option<Push> {
        let empty_push = first_push.tokens.is_empty().then(|| Push {
            is_sealed: first_push.is_sealed,
            ..Push::default()
        });
        let mut bytes = [0; 16];
        bytes[..6].copy_from_slice(&NOTICE_PREFIX);
        bytes[6..10].copy_from_slice(&self.generation.history_id.to_be_bytes());
        bytes[10..13].copy_from_slice(&self.generation.loss_number.to_be_bytes()[1..]);
        bytes[13..].copy_from_slice(&self.shard_loss_number.to_be_bytes()[1..]);
        first_push.tokens.push(ReaderToken(bytes));
        empty_push
    }

    /// Removes the notice from the tokens of `push`, if it has one.
    pub fn take_from(push: &mut Push) -> Option<Self> {
        let token = (push.tokens).pop_if(|token| token.0.starts_with(&NOTICE_PREFIX))?;
        let decode_field =
            |bytes: &[u8]| (bytes.iter()).fold(0, |value: u32, &byte| value << 8 | u32::from(byte));
        Some(Self {
            generation: LossGeneration {
                history_id: decode_field(&token.0[6..10]),
                loss_number: decode_field(&token.0[10..13]),
            },
            shard_loss_number: decode_field(&token.0[13..]),
        })
    }

    /// A generation of another history covers no loss of this one.
    fn convert_to_number(&self, generation: Option<LossGeneration>) -> u32 {
        let generation = generation.filter(|other| other.history_id == self.generation.history_id);
        generation.map_or(0, |generation| generation.loss_number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOTICE: LossNotice = LossNotice {
        generation: LossGeneration {
            history_id: 0x0102_0304,
            loss_number: 0x05_0607,
        },
        shard_loss_number: 8,
    };

    #[test]
    fn keeps_its_encoding_and_is_never_the_only_token_of_a_first_push() {
        let mut push = Push::default();
        assert_eq!(NOTICE.attach_to(&mut push), Some(Push::default()));
        assert_eq!(
            push.tokens,
            [ReaderToken(
                *b"\xffloss1\x01\x02\x03\x04\x05\x06\x07\0\0\x08"
            )]
        );

        push.tokens = vec![ReaderToken([1; 16])];
        assert_eq!(NOTICE.attach_to(&mut push), None);
        assert_eq!(LossNotice::take_from(&mut push), Some(NOTICE));
        assert_eq!(LossNotice::take_from(&mut push), None);
        assert_eq!(push.tokens, [ReaderToken([1; 16])]);
    }

    #[test]
    fn is_covered_only_within_its_history() {
        let build_generation = |history_id, loss_number| {
            Some(LossGeneration {
                history_id,
                loss_number,
            })
        };
        assert!(NOTICE.is_covered_by(Some(NOTICE.generation)));
        assert!(!NOTICE.is_covered_by(build_generation(0x0102_0304, 8)));
        assert!(NOTICE.is_shard_covered_by(build_generation(0x0102_0304, 8)));
        assert!(!NOTICE.is_shard_covered_by(build_generation(1, MAX_LOSS_NUMBER)));
    }
}
