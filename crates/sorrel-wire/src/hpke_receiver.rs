//! The receiving side of HPKE (RFC 9180): base mode, DHKEM(X25519, HKDF-SHA256), export only.
//!
//! A relay node runs it for every new channel. The `hpke` crate, which the sending side uses, has
//! a slower X25519 and recomputes the receiver's public key on each call. Every opened channel
//! checks the two implementations against each other.

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use aws_lc_rs::hmac;
use zeroize::Zeroizing;

/// `"KEM" || kem_id`.
const KEM_SUITE_ID: &[u8] = b"KEM\x00\x20";

/// `"HPKE" || kem_id || kdf_id || aead_id`.
const SUITE_ID: &[u8] = b"HPKE\x00\x20\x00\x01\xff\xff";

const VERSION_LABEL: &[u8] = b"HPKE-v1";
const MODE_BASE: u8 = 0;

type Block = Zeroizing<[u8; 32]>;

/// Returns `SetupBaseR(encapsulated_key, private_key, info).Export("", 32)`, or `None` if
/// `encapsulated_key` is a low-order point.
pub(crate) fn export_secret(
    private_key: &PrivateKey,
    public_key: &[u8; 32],
    encapsulated_key: &[u8; 32],
    info: &[u8],
) -> Option<Block> {
    let peer_key = UnparsedPublicKey::new(&X25519, encapsulated_key);
    let extract_key = |shared: &[u8]| Ok(extract(KEM_SUITE_ID, &[], b"eae_prk", shared));
    let kem_key = agreement::agree(private_key, peer_key, (), extract_key).ok()?;
    let kem_context = [*encapsulated_key, *public_key];
    let shared_secret = expand(
        KEM_SUITE_ID,
        &kem_key,
        b"shared_secret",
        kem_context.as_flattened(),
    );

    let psk_id_hash = extract(SUITE_ID, &[], b"psk_id_hash", &[]);
    let info_hash = extract(SUITE_ID, &[], b"info_hash", info);
    let context = [&[MODE_BASE], psk_id_hash.as_slice(), info_hash.as_slice()].concat();
    let secret = extract(SUITE_ID, shared_secret.as_slice(), b"secret", &[]);
    let exporter_secret = expand(SUITE_ID, &secret, b"exp", &context);
    Some(expand(SUITE_ID, &exporter_secret, b"sec", &[]))
}

/// `LabeledExtract`.
fn extract(suite_id: &[u8], salt: &[u8], label: &[u8], input: &[u8]) -> Block {
    compute_hmac(salt, &[VERSION_LABEL, suite_id, label, input])
}

/// `LabeledExpand` to 32 bytes, which is one HKDF block.
fn expand(suite_id: &[u8], key: &Block, label: &[u8], info: &[u8]) -> Block {
    let length = 32_u16.to_be_bytes();
    compute_hmac(
        key.as_slice(),
        &[&length, VERSION_LABEL, suite_id, label, info, &[1]],
    )
}

fn compute_hmac(key: &[u8], parts: &[&[u8]]) -> Block {
    let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, key));
    parts.iter().for_each(|part| context.update(part));
    let tag = context.sign();
    Zeroizing::new(tag.as_ref().try_into().expect("SHA-256 has 32 bytes"))
}
