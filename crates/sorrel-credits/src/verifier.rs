//! The gateway's check of a token: RFC 9578, section 6.4.
//!
//! It is an ordinary RSASSA-PSS signature. AWS-LC verifies one several times faster than the
//! library that issues it (`journal/decisions/budgets.md`).

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::signature::{ParsedPublicKey, RSA_PSS_2048_8192_SHA384};
use privacypass::public_tokens::PublicToken;
use privacypass::{ChallengeDigest, Deserialize, Nonce, TokenType};
use sorrel_wire::credit::CreditToken;

use crate::{RESPONSE_BYTES, TokenError, build_challenge, decode_public_key};

/// Verifies the tokens of one issuer key.
#[derive(Debug)]
pub struct TokenVerifier {
    key: ParsedPublicKey,
    key_id: Vec<u8>,
    challenge_digest: ChallengeDigest,
}

impl TokenVerifier {
    /// Takes an [`IssuerKey::public_key`](crate::IssuerKey::public_key).
    pub fn new(public_key: &[u8]) -> Result<Self, TokenError> {
        let der = decode_public_key(public_key)?.to_der().ok();
        let key = der.and_then(|der| ParsedPublicKey::new(&RSA_PSS_2048_8192_SHA384, der).ok());
        Ok(Self {
            key: key.ok_or(TokenError::InvalidKey)?,
            key_id: digest(&SHA256, public_key).as_ref().to_vec(),
            challenge_digest: build_challenge().digest().expect("the challenge encodes"),
        })
    }

    /// Returns the nonce that identifies `token`, if this key has signed it.
    pub fn verify_token(&self, token: &CreditToken) -> Option<Nonce> {
        let fields = PublicToken::tls_deserialize_exact(&token.0).ok()?;
        let token_input = &token.0[..token.0.len() - RESPONSE_BYTES];
        let is_valid = fields.token_type() == TokenType::Public
            && *fields.challenge_digest() == self.challenge_digest
            && fields.token_key_id()[..] == self.key_id
            && (self.key.verify_sig(token_input, fields.authenticator())).is_ok();
        is_valid.then(|| fields.nonce())
    }
}
