//! The binary encoding of every frame, payload and stored value: `postcard`, version 1.
//!
//! Fields and enum variants are encoded by position. Append new variants at the end; any other
//! change to an encoded type needs a new format version.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Input that is not a valid encoding. It never contains the input, so it is safe to log.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input is truncated or has an invalid field.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),

    /// Bytes follow a complete value.
    #[error("malformed encoding: trailing_bytes={trailing_bytes}")]
    TrailingBytes {
        /// Number of unread bytes.
        trailing_bytes: usize,
    },
}

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::with_capacity(get_encoded_size(value));
    encode_into(value, &mut output);
    output
}

/// Appends the encoding of `value` to `output`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("encoded types have sequences of known length");
}

/// Returns the length of the encoding of `value` in bytes.
pub fn get_encoded_size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("encoded types have sequences of known length")
}

/// Decodes one value that occupies all of `input`.
pub fn decode<T: DeserializeOwned>(mut input: &[u8]) -> Result<T, DecodeError> {
    let value = decode_next(&mut input)?;
    match input.len() {
        0 => Ok(value),
        trailing_bytes => Err(DecodeError::TrailingBytes { trailing_bytes }),
    }
}

/// Decodes the first value of `input` and advances `input` past it.
pub fn decode_next<T: DeserializeOwned>(input: &mut &[u8]) -> Result<T, DecodeError> {
    let (value, remainder) = postcard::take_from_bytes(input)?;
    *input = remainder;
    Ok(value)
}
