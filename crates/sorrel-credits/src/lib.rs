//! Publicly verifiable Privacy Pass tokens: RFC 9578, section 6, which signs blindly with RSA.
//!
//! A device blinds a [`TokenBatch`], the app's backend has the [`Issuer`] sign it, and a gateway checks
//! each token with a [`TokenVerifier`]. The issuer never sees a token, so it cannot recognize one.

mod batch;
#[cfg(not(target_family = "wasm"))]
mod blind_signer;
#[cfg(not(target_family = "wasm"))]
mod issuer;
#[cfg(not(target_family = "wasm"))]
mod verifier;

use privacypass::TokenType;
use privacypass::auth::authenticate::TokenChallenge;

pub use batch::TokenBatch;
#[cfg(not(target_family = "wasm"))]
pub use {
    issuer::{Issuer, IssuerKey},
    verifier::TokenVerifier,
};

/// Length of a `TokenRequest`. A request for several tokens is their concatenation.
pub const REQUEST_BYTES: usize = 3 + RESPONSE_BYTES;

/// Length of a `TokenResponse`. A response has one for each of the leading requests.
pub const RESPONSE_BYTES: usize = privacypass::public_tokens::NK;

/// Why tokens could not be requested, issued or finished. It contains no key and no token.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// A key does not decode, or has another size.
    #[error("the key is not an RSA key of 2,048 bits")]
    InvalidKey,

    /// A request is truncated, or of another token type.
    #[error(
        "request_bytes={request_bytes} is not a sequence of token requests of {REQUEST_BYTES} bytes"
    )]
    MalformedRequest {
        /// The length of the whole request.
        request_bytes: usize,
    },

    /// The gateway has announced a key that this issuer lacks.
    #[error("the request is for a key that this issuer does not have")]
    UnknownKey,

    /// A response is truncated, too long or not signed by the requested key.
    #[error("response_bytes={response_bytes} is not the issuer's response to this request")]
    InvalidResponse {
        /// The length of the whole response.
        response_bytes: usize,
    },
}

/// It is the same for all tokens, so it tells no two users apart. The key names the deployment.
fn build_challenge() -> TokenChallenge {
    TokenChallenge::new(TokenType::Public, "sorrel", None, &[])
}

fn decode_public_key(
    public_key: &[u8],
) -> Result<privacypass::public_tokens::PublicKey, TokenError> {
    let key = privacypass::public_tokens::PublicKey::from_spki(public_key).ok();
    let key = key.filter(|key| key.components().n().len() == RESPONSE_BYTES);
    key.ok_or(TokenError::InvalidKey)
}
