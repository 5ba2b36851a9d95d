//! The binary encoding of every frame, payload and stored value: `postcard`, version 1.
//!
//! Fields and enum variants are encoded by position. Append new variants at the end; any other
//! change to an encoded type needs a new format version.

use std::cell::RefCell;
use std::fmt;

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::de::{DeserializeOwned, Visitor};
use serde::{Deserializer, Serialize};

thread_local! {
    /// The argument of the running [`share_input`]. Serde has no way to pass it to a field.
    static SHARED_INPUT: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// Input that is not a valid encoding. It never contains the input, so it is safe to log.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input is truncated or has an invalid field.
    #[error("malformed encoding: {0}")]
    Malformed(postcard::Error),

    /// Bytes follow a complete value.
    #[error("malformed encoding: trailing_bytes={trailing_bytes}")]
    TrailingBytes {
        /// Number of unread bytes.
        trailing_bytes: usize,
    },
}

// `#[from]` would make the cause a source as well, and a report would print it twice.
impl From<postcard::Error> for DecodeError {
    fn from(cause: postcard::Error) -> Self {
        Self::Malformed(cause)
    }
}

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::with_capacity(get_encoded_size(value));
    encode_into(value, &mut output);
    output
}

/// Appends the encoding of `value` to `output`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(output))
        .expect("encoded types have sequences of known length");
}

/// Encodes `value` into the start of `buffer` and returns that part, or `None` if it does not fit.
pub fn try_encode_to_slice<'a, T: Serialize + ?Sized>(
    value: &T,
    buffer: &'a mut [u8],
) -> Option<&'a [u8]> {
    postcard::to_slice(value, buffer).ok().map(|bytes| &*bytes)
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

/// Calls `decode` on `input`. The cell bodies and ciphertexts that it decodes are slices of `input`
/// instead of copies, so each of them keeps all of `input` allocated.
pub fn share_input<R>(input: &Bytes, decode: impl FnOnce(&[u8]) -> R) -> R {
    let outer_input = SHARED_INPUT.replace(input.clone());
    let result = decode(input);
    SHARED_INPUT.set(outer_input);
    result
}

/// Deserializes a field that [`share_input`] applies to.
pub(crate) fn deserialize_shared<'de, D: Deserializer<'de>>(input: D) -> Result<Bytes, D::Error> {
    input.deserialize_bytes(SharedBytesVisitor)
}

struct SharedBytesVisitor;

impl Visitor<'_> for SharedBytesVisitor {
    type Value = Bytes;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a byte string")
    }

    #[inline]
    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Bytes, E> {
        Ok(SHARED_INPUT.with_borrow(|input| {
            let (outer, inner) = (input.as_ptr_range(), bytes.as_ptr_range());
            if outer.start <= inner.start && inner.end <= outer.end {
                input.slice_ref(bytes)
            } else {
                Bytes::copy_from_slice(bytes)
            }
        }))
    }
}

/// The library's writer for `io::Write` calls `memcpy` for each byte of an ID.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
