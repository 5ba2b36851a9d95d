//! The issuer's part of the issuance protocol.

use std::collections::btree_map::{BTreeMap, Entry};

use blind_rsa_signatures::{
    DefaultRng, KeyPairSha384PSSDeterministic as KeyPair,
    SecretKeySha384PSSDeterministic as SecretKey,
};
use privacypass::public_tokens::public_key_to_truncated_token_key_id;
use privacypass::{TokenType, TruncatedTokenKeyId};
use rsa::pkcs1::EncodeRsaPrivateKey;

use crate::blind_signer::BlindSigner;
use crate::{REQUEST_BYTES, RESPONSE_BYTES, TokenError, decode_public_key};

/// Signs blinded tokens with one of its keys. The default has none.
#[derive(Default)]
pub struct Issuer(BTreeMap<TruncatedTokenKeyId, BlindSigner>);

/// One key pair, encoded.
pub struct IssuerKey {
    /// As in RFC 9578, section 6.5.
    pub public_key: Vec<u8>,
    /// PKCS #8.
    pub private_key: Vec<u8>,
}

impl Issuer {
    /// Adds the key whose [`IssuerKey::private_key`] is `private_key`.
    pub fn add_key(&mut self, private_key: &[u8]) -> Result<(), TokenError> {
        let (key_id, signer) = decode_private_key(private_key).ok_or(TokenError::InvalidKey)?;
        self.0.insert(key_id, signer);
        Ok(())
    }

    /// Generates and adds a key that a request can tell from the others.
    pub fn generate_key(&mut self) -> IssuerKey {
        loop {
            let generate_pair = || {
                let pair = KeyPair::generate(&mut DefaultRng, RESPONSE_BYTES * 8).ok()?;
                let key = IssuerKey {
                    public_key: pair.pk.to_spki().ok()?,
                    private_key: pair.sk.to_der().ok()?,
                };
                Some((decode_private_key(&key.private_key)?, key))
            };
            let ((key_id, signer), key) = generate_pair().expect("a generated key encodes");
            if let Entry::Vacant(entry) = self.0.entry(key_id) {
                entry.insert(signer);
                return key;
            }
        }
    }

    /// Returns the response to the first `max_token_count` tokens of `request`.
    pub fn sign_request(
        &self,
        request: &[u8],
        max_token_count: usize,
    ) -> Result<Vec<u8>, TokenError> {
        let request_bytes = request.len();
        let malformed = || TokenError::MalformedRequest { request_bytes };
        // Each is a token type, a key ID and a blinded message: RFC 9578, section 6.1.
        let (requests, remainder) = request.as_chunks::<REQUEST_BYTES>();
        let token_type = (TokenType::Public as u16).to_be_bytes();
        if !remainder.is_empty() || !(requests.iter()).all(|bytes| bytes.starts_with(&token_type)) {
            return Err(malformed());
        }
        let mut response = Vec::new();
        for [_, _, key_id, message @ ..] in requests.iter().take(max_token_count) {
            let signer = self.0.get(key_id).ok_or(TokenError::UnknownKey)?;
            response.extend(signer.sign_message(message).ok_or_else(malformed)?);
        }
        Ok(response)
    }
}

fn decode_private_key(private_key: &[u8]) -> Option<(TruncatedTokenKeyId, BlindSigner)> {
    let key = SecretKey::from_der(private_key).ok()?;
    let public_key = decode_public_key(&key.public_key().ok()?.to_spki().ok()?).ok()?;
    Some((
        public_key_to_truncated_token_key_id(&public_key).ok()?,
        BlindSigner::from_der(key.as_ref().to_pkcs1_der().ok()?.as_bytes())?,
    ))
}
