//! Issuance and verification, with good and bad input.

use futures_util::FutureExt;
use privacypass::Deserialize;
use privacypass::public_tokens::server::{OriginKeyStore, OriginServer};
use privacypass::public_tokens::{PublicKey, PublicToken, public_key_to_truncated_token_key_id};
use privacypass::test_utils::nonce_store::MemoryNonceStore;
use privacypass::test_utils::public_memory_store::OriginMemoryKeyStore;
use sorrel_credits::*;
use sorrel_wire::credit::CreditToken;

fn issue_tokens(issuer: &Issuer, key: &IssuerKey, max_token_count: usize) -> Vec<CreditToken> {
    let (batch, request) = TokenBatch::blind(&key.public_key, 3).unwrap();
    let response = issuer.sign_request(&request, max_token_count).unwrap();
    let tokens = batch.unblind(&response).unwrap();
    for token in &tokens {
        // Neither the nonce nor the signature has passed the issuer.
        for part in [&token.0[2..18], &token.0[200..216]] {
            let mut windows = request.windows(16).chain(response.windows(16));
            assert!(windows.all(|window| window != part));
        }
    }
    tokens
}

#[test]
fn issues_as_many_tokens_as_allowed_and_the_library_accepts_them_too() {
    let key = Issuer::default().generate_key();
    let mut issuer = Issuer::default();
    issuer.add_key(&key.private_key).unwrap();
    let verifier = TokenVerifier::new(&key.public_key).unwrap();
    let public_key = PublicKey::from_spki(&key.public_key).unwrap();
    let (key_store, nonce_store) = (OriginMemoryKeyStore::default(), MemoryNonceStore::default());
    let key_id = public_key_to_truncated_token_key_id(&public_key).unwrap();
    key_store.insert(key_id, public_key).now_or_never().unwrap();
    for (max_token_count, expected_count) in [(0, 0), (2, 2), (9, 3)] {
        let tokens = issue_tokens(&issuer, &key, max_token_count);
        assert_eq!(tokens.len(), expected_count);
        for token in tokens {
            let fields = PublicToken::tls_deserialize_exact(&token.0).unwrap();
            assert_eq!(verifier.verify_token(&token), Some(fields.nonce()));
            let origin = OriginServer::new();
            let redemption = origin.redeem_token(&key_store, &nonce_store, fields);
            redemption.now_or_never().unwrap().unwrap();
        }
    }
}

#[test]
fn rejects_a_changed_token_and_that_of_another_key() {
    let mut issuer = Issuer::default();
    let (key, other_key) = (issuer.generate_key(), issuer.generate_key());
    let verifier = TokenVerifier::new(&key.public_key).unwrap();
    let other_token = issue_tokens(&issuer, &other_key, 1).remove(0);
    assert_eq!(verifier.verify_token(&other_token), None);
    let token = issue_tokens(&issuer, &key, 1).remove(0).0;
    for index in 0..token.len() {
        let mut changed = token.to_vec();
        changed[index] ^= 1;
        for bytes in [changed.into(), token.slice(..index)] {
            assert_eq!(verifier.verify_token(&CreditToken(bytes)), None);
        }
    }
}

#[test]
fn names_what_is_wrong_with_a_key_a_request_or_a_response() {
    assert_eq!(
        TokenBatch::blind(b"key", 1).err(),
        Some(TokenError::InvalidKey)
    );
    let mut issuer = Issuer::default();
    assert_eq!(issuer.add_key(b"key"), Err(TokenError::InvalidKey));
    let key = issuer.generate_key();
    let (_, request) = TokenBatch::blind(&key.public_key, 2).unwrap();
    assert_eq!(
        Issuer::default().sign_request(&request, 1),
        Err(TokenError::UnknownKey)
    );
    let request_bytes = request.len() - 1;
    assert_eq!(
        issuer.sign_request(&request[..request_bytes], 1),
        Err(TokenError::MalformedRequest { request_bytes })
    );
    // Another token type, and a message that exceeds the modulus.
    for (range, byte) in [(1..2, 1), (3..REQUEST_BYTES, 0xff)] {
        let mut changed = request.clone();
        changed[range].fill(byte);
        let request_bytes = changed.len();
        assert_eq!(
            issuer.sign_request(&changed, 1),
            Err(TokenError::MalformedRequest { request_bytes })
        );
    }
    let other_response = issuer.sign_request(&request, 1).unwrap();
    for response in [&other_response[..], b"403 Forbidden"] {
        let (batch, _) = TokenBatch::blind(&key.public_key, 1).unwrap();
        let response_bytes = response.len();
        assert_eq!(
            batch.unblind(response),
            Err(TokenError::InvalidResponse { response_bytes })
        );
    }
}
