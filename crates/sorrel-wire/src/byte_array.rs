//! The encoding and the order of fixed-length byte strings, a word at a time.
//!
//! Serde passes an array to `postcard` byte by byte, which took 7% of a node's instructions. The only
//! values that `postcard` copies without a length or a conversion are floats. So an array goes as `f64`
//! words with the same bits, and its encoding is unchanged. No word is ever used as a number.

use std::cmp::Ordering;
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The x87 registers of 32-bit x86, and some WebAssembly hosts, change the bits of a NaN.
const HAS_EXACT_FLOATS: bool = cfg!(any(target_arch = "x86_64", target_arch = "aarch64"));

/// Serializes `bytes` as serde does.
#[inline]
pub fn serialize<const N: usize, S: Serializer>(
    bytes: &[u8; N],
    output: S,
) -> Result<S::Ok, S::Error>
where
    [u8; N]: Serialize,
{
    let (words, remainder) = bytes.as_chunks();
    if !HAS_EXACT_FLOATS || !remainder.is_empty() || output.is_human_readable() {
        return bytes.serialize(output);
    }
    let mut tuple = output.serialize_tuple(words.len())?;
    for word in words {
        tuple.serialize_element(&f64::from_le_bytes(*word))?;
    }
    tuple.end()
}

/// Deserializes an array as serde does.
#[inline]
pub fn deserialize<'de, const N: usize, D: Deserializer<'de>>(input: D) -> Result<[u8; N], D::Error>
where
    [u8; N]: Deserialize<'de>,
{
    match HAS_EXACT_FLOATS && N.is_multiple_of(8) && !input.is_human_readable() {
        true => input.deserialize_tuple(N / 8, WordVisitor),
        false => Deserialize::deserialize(input),
    }
}

/// Returns the lexicographic order, usually from the first word and without a call of `memcmp`.
#[inline]
pub fn compare_arrays<const N: usize>(left: &[u8; N], right: &[u8; N]) -> Ordering {
    let read_word = |bytes: &[u8; N]| bytes.first_chunk().copied().map(u64::from_be_bytes);
    (read_word(left).cmp(&read_word(right))).then_with(|| left.cmp(right))
}

/// Encodes a `u64` as 8 bytes, little-endian. A random one is longer as a varint, and takes a loop.
pub mod word {
    use serde::{Deserialize, Deserializer, Serializer};

    /// Serializes `value`.
    #[inline]
    pub fn serialize<S: Serializer>(value: &u64, output: S) -> Result<S::Ok, S::Error> {
        match output.is_human_readable() {
            true => output.serialize_u64(*value),
            false => super::serialize(&value.to_le_bytes(), output),
        }
    }

    /// Deserializes the output of [`serialize`].
    #[inline]
    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<u64, D::Error> {
        match input.is_human_readable() {
            true => u64::deserialize(input),
            false => super::deserialize(input).map(u64::from_le_bytes),
        }
    }
}

struct WordVisitor<const N: usize>;

impl<'de, const N: usize> Visitor<'de> for WordVisitor<N> {
    type Value = [u8; N];

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{N} bytes")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<[u8; N], A::Error> {
        let mut bytes = [0; N];
        for (index, word) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            let value: Option<f64> = input.next_element()?;
            *word = (value.ok_or_else(|| Error::invalid_length(index, &self))?).to_le_bytes();
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use crate::{CellId, codec};

    /// Most of these are infinities, or quiet or signaling NaNs.
    fn generate_bytes() -> impl Strategy<Value = [u8; 16]> {
        proptest::array::uniform16(prop_oneof![
            Just(0xff),
            Just(0x7f),
            Just(0xf0),
            Just(0),
            any::<u8>()
        ])
    }

    proptest! {
        #[test]
        fn keeps_the_encoding_and_the_order_of_an_array(left in generate_bytes(), right in generate_bytes()) {
            for left in [left, [1, 0, 0, 0, 0, 0, 0xf0, 0x7f].repeat(2).try_into().unwrap()] {
                prop_assert_eq!(codec::encode(&CellId(left)), left);
                prop_assert_eq!(codec::decode::<CellId>(&left).unwrap().0, left);
                prop_assert!(codec::decode::<CellId>(&left[..15]).is_err());
                prop_assert_eq!(CellId(left).cmp(&CellId(right)), left.cmp(&right));
            }
        }
    }
}
