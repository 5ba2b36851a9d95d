//! The two encodings of stored values and messages.
//!
//! | Encoding | For | A later release can |
//! |---|---|---|
//! | [`Positional`], postcard | IDs, records and other values whose fields are final | append enum variants |
//! | [`Tagged`], CBOR with numbered fields | Statuses, and the state of a component | add optional fields, which earlier ones skip |

use minicbor::{Decode, Encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sorrel_wire::codec;

pub(crate) trait Encoding<T> {
    fn encode(value: &T) -> Vec<u8>;

    /// The error describes the defect, and does not contain the input.
    fn decode(bytes: &[u8]) -> Result<T, String>;
}

pub(crate) struct Positional;

/// The number of a removed field is never used again.
pub(crate) struct Tagged;

impl<T: Serialize + DeserializeOwned> Encoding<T> for Positional {
    fn encode(value: &T) -> Vec<u8> {
        codec::encode(value)
    }

    fn decode(bytes: &[u8]) -> Result<T, String> {
        codec::decode(bytes).map_err(|error| error.to_string())
    }
}

impl<T: Encode<()> + for<'a> Decode<'a, ()>> Encoding<T> for Tagged {
    fn encode(value: &T) -> Vec<u8> {
        minicbor::to_vec(value).expect("a vector accepts every write")
    }

    fn decode(bytes: &[u8]) -> Result<T, String> {
        minicbor::decode(bytes).map_err(|error| format!("malformed encoding: {error}"))
    }
}

/// Embeds a positional value in a tagged one, as a byte string: `#[cbor(n(0), with = "positional")]`.
pub(crate) mod positional {
    use minicbor::decode::{self, Decoder};
    use minicbor::encode::{self, Encoder};
    use serde::Serialize;
    use serde::de::DeserializeOwned;
    use sorrel_wire::codec;

    pub fn encode<C, W: encode::Write, T: Serialize>(
        value: &T,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.bytes(&codec::encode(value))?.ok()
    }

    pub fn decode<C, T: DeserializeOwned>(
        decoder: &mut Decoder,
        _: &mut C,
    ) -> Result<T, decode::Error> {
        codec::decode(decoder.bytes()?).map_err(decode::Error::message)
    }
}

/// Like [`positional`], for an `Option` that an earlier release omits: `#[cbor(n(0), with = "optional_positional", has_nil)]`.
pub(crate) mod optional_positional {
    use minicbor::data::Type;
    use minicbor::decode::{self, Decoder};
    use minicbor::encode::{self, Encoder};
    use serde::Serialize;
    use serde::de::DeserializeOwned;

    use super::positional;

    pub fn encode<C, W: encode::Write, T: Serialize>(
        value: &Option<T>,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        match value {
            Some(value) => positional::encode(value, encoder, context),
            None => encoder.null()?.ok(),
        }
    }

    pub fn decode<C, T: DeserializeOwned>(
        decoder: &mut Decoder,
        context: &mut C,
    ) -> Result<Option<T>, decode::Error> {
        match decoder.datatype()? {
            Type::Null => decoder.null().map(|()| None),
            _ => positional::decode(decoder, context).map(Some),
        }
    }

    pub fn nil<T>() -> Option<Option<T>> {
        Some(None)
    }

    pub fn is_nil<T>(value: &Option<T>) -> bool {
        value.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct Earlier {
        #[cbor(n(0), with = "positional")]
        seqs: (u64, u64),
    }

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct Later {
        #[cbor(n(0), with = "positional")]
        seqs: (u64, u64),
        #[n(1)]
        epoch: Option<u64>,
    }

    #[test]
    fn skips_an_unknown_field_and_defaults_a_missing_one() {
        let (seqs, epoch) = ((1, 300), Some(2));

        let from_later = Tagged::decode(&Tagged::encode(&Later { seqs, epoch }));
        let from_earlier = Tagged::decode(&Tagged::encode(&Earlier { seqs }));

        assert_eq!(from_later, Ok(Earlier { seqs }));
        assert_eq!(from_earlier, Ok(Later { seqs, epoch: None }));
    }
}
