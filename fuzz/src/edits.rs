//! Reads a fuzzer's input as edits to the messages of a live exchange.
//!
//! Random bytes rarely pass authentication or match an open request. An edited real message does,
//! so it reaches the code behind the parser. An edit is encoded as: messages to skip (1 byte),
//! offset (2), bytes to remove (1), count of bytes to insert (1), and those bytes.

use std::cell::RefCell;
use std::collections::VecDeque;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sorrel_wire::codec;

thread_local! {
    /// The hooks in the code under test are function pointers, which cannot carry state.
    static EDITS: RefCell<VecDeque<Edit>> = const { RefCell::new(VecDeque::new()) };
}

struct Edit {
    skip_count: u8,
    offset: usize,
    removed_bytes: usize,
    inserted: Vec<u8>,
}

/// Replaces this thread's pending edits with those of `input`.
pub fn load_edits(mut input: &[u8]) {
    let edits = std::iter::from_fn(|| {
        let (&[skip_count, low, high, removed_bytes, inserted_bytes], remainder) =
            input.split_first_chunk()?;
        let inserted;
        (inserted, input) = remainder.split_at(remainder.len().min(inserted_bytes.into()));
        Some(Edit {
            skip_count,
            offset: u16::from_le_bytes([low, high]).into(),
            removed_bytes: removed_bytes.into(),
            inserted: inserted.to_vec(),
        })
    });
    EDITS.set(edits.collect());
}

/// Applies the edits that are due to the next message of the exchange.
pub fn edit_bytes(message: &mut Vec<u8>) {
    EDITS.with_borrow_mut(|edits| {
        while let Some(edit) = edits.pop_front_if(|edit| edit.skip_count == 0) {
            let start = edit.offset % (message.len() + 1);
            let end = message.len().min(start + edit.removed_bytes);
            message.splice(start..end, edit.inserted);
        }
        if let Some(edit) = edits.front_mut() {
            edit.skip_count -= 1;
        }
    });
}

/// Edits the encoding of `value`. Returns false, and keeps `value`, if the result does not decode.
pub fn edit_value<T: Serialize + DeserializeOwned>(value: &mut T) -> bool {
    let mut message = codec::encode(value);
    edit_bytes(&mut message);
    let edited = codec::decode_next(&mut message.as_slice());
    edited.map(|edited| *value = edited).is_ok()
}

/// Returns the empty input, and inputs that replace single bytes of several messages with a small
/// integer, or with the encoding of the largest one.
pub fn list_edit_seeds() -> Vec<Vec<u8>> {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut draw_edit = || {
        let inserted = match rng.random_range(0..4) {
            0 => codec::encode(&u32::MAX),
            1 => codec::encode(&u64::MAX),
            _ => vec![rng.random_range(0..8)],
        };
        let (skip_count, offset) = (rng.random_range(0..32), rng.random());
        [
            vec![skip_count, offset, 0, 1, inserted.len() as u8],
            inserted,
        ]
        .concat()
    };
    (0..32)
        .map(|edit_count| (0..edit_count).flat_map(|_| draw_edit()).collect())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn edits_the_message_after_the_skipped_ones() {
        load_edits(&[1, 2, 0, 1, 2, b'x', b'y']);
        let mut messages = [b"abcd".to_vec(), b"abcd".to_vec(), b"abcd".to_vec()];
        messages.iter_mut().for_each(edit_bytes);
        assert_eq!(messages, [&b"abcd"[..], b"abxyd", b"abcd"]);
    }
}
