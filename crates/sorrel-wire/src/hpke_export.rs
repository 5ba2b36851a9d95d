//! HPKE (RFC 9180): base mode, DHKEM(X25519, HKDF-SHA256), export only.
//!
//! A device and a relay node run it for every new channel. The `hpke` crate has a slower X25519, and
//! recomputes the receiver's public key on each call. Tests hold this module to the RFC's vector for the
//! suite, and to that crate.

use zeroize::Zeroizing;

use crate::primitives::{X25519Key, compute_hmac_sha256};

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
    private_key: &X25519Key,
    public_key: &[u8; 32],
    encapsulated_key: &[u8; 32],
    info: &[u8],
) -> Option<Block> {
    let shared_point = private_key.agree(encapsulated_key)?;
    Some(derive_export(
        &shared_point,
        [*encapsulated_key, *public_key],
        info,
    ))
}

/// The sending side of [`export_secret`], for the random `seed` of `Encap`. Returns the encapsulated key too.
pub(crate) fn encapsulate_secret(
    seed: &[u8; 32],
    public_key: &[u8; 32],
    info: &[u8],
) -> Option<([u8; 32], Block)> {
    let seed_key = extract(KEM_SUITE_ID, &[], b"dkp_prk", seed);
    let private_key = X25519Key::new(&expand(KEM_SUITE_ID, &seed_key, b"sk", &[]));
    let (encapsulated_key, shared_point) = (
        private_key.compute_public_key(),
        private_key.agree(public_key)?,
    );
    Some((
        encapsulated_key,
        derive_export(&shared_point, [encapsulated_key, *public_key], info),
    ))
}

fn derive_export(shared_point: &Block, kem_context: [[u8; 32]; 2], info: &[u8]) -> Block {
    let kem_key = extract(KEM_SUITE_ID, &[], b"eae_prk", shared_point.as_slice());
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
    expand(SUITE_ID, &exporter_secret, b"sec", &[])
}

/// `LabeledExtract`.
fn extract(suite_id: &[u8], salt: &[u8], label: &[u8], input: &[u8]) -> Block {
    compute_hmac_sha256(salt, &[VERSION_LABEL, suite_id, label, input])
}

/// `LabeledExpand` to 32 bytes, which is one HKDF block.
fn expand(suite_id: &[u8], key: &Block, label: &[u8], info: &[u8]) -> Block {
    let length = 32_u16.to_be_bytes();
    compute_hmac_sha256(
        key.as_slice(),
        &[&length, VERSION_LABEL, suite_id, label, info, &[1]],
    )
}

#[cfg(test)]
mod tests {
    use data_encoding::HEXLOWER;
    use hpke::aead::ExportOnlyAead;
    use hpke::kdf::HkdfSha256;
    use hpke::{Deserializable, Kem as _, OpModeR, Serializable};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::relay_key::{Kem, RelayPrivateKey};

    fn decode_hex(text: &str) -> [u8; 32] {
        let bytes = HEXLOWER.decode(text.as_bytes()).unwrap();
        bytes.try_into().unwrap()
    }

    fn export_from_seed(
        seed: &[u8; 32],
        encapsulated_key: &[u8; 32],
        info: &[u8],
    ) -> Option<Block> {
        let key = RelayPrivateKey::from_seed(0, seed);
        let public_key = key.get_public_key().bytes;
        export_secret(&key.private_key, &public_key, encapsulated_key, info)
    }

    fn export_with_library(seed: &[u8], encapsulated_key: &[u8], info: &[u8]) -> Option<Block> {
        let encapsulated_key = Deserializable::from_bytes(encapsulated_key).unwrap();
        let context = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, Kem>(
            &OpModeR::Base,
            &Kem::derive_keypair(seed).0,
            &encapsulated_key,
            info,
        );
        let mut secret = Block::default();
        context.ok()?.export(&[], secret.as_mut()).unwrap();
        Some(secret)
    }

    #[test]
    fn matches_rfc_9180_appendix_a_7_1() {
        let [seed, encapsulated_key, expected_secret] = [
            "683ae0da1d22181e74ed2e503ebf82840deb1d5e872cade20f4b458d99783e31",
            "e5e8f9bfff6c2f29791fc351d2c25ce1299aa5eaca78a757c0b4fb4bcd830918",
            "7a36221bd56d50fb51ee65edfd98d06a23c4dc87085aa5866cb7087244bd2a36",
        ]
        .map(decode_hex);
        let secret = export_from_seed(&seed, &encapsulated_key, b"Ode on a Grecian Urn");
        assert_eq!(secret, Some(expected_secret.into()));
    }

    /// Random bytes include points on the twist and encodings with the high bit set.
    #[test]
    fn matches_the_library_on_generated_and_random_keys() {
        let mut rng = StdRng::seed_from_u64(1);
        for info_bytes in 0..100 {
            let (seed, random_key): ([u8; 32], [u8; 32]) = rng.random();
            let info: Vec<u8> = (0..info_bytes).map(|_| rng.random()).collect();
            for key in [
                random_key,
                Kem::derive_keypair(&random_key).1.to_bytes().into(),
            ] {
                let expected_secret = export_with_library(&seed, &key, &info).unwrap();
                assert_eq!(export_from_seed(&seed, &key, &info), Some(expected_secret));
            }
        }
    }

    #[test]
    fn library_opens_what_the_sender_encapsulates() {
        let mut rng = StdRng::seed_from_u64(2);
        for _ in 0..100 {
            let (receiver_seed, seed, info): ([u8; 32], [u8; 32], [u8; 9]) = rng.random();
            let public_key = Kem::derive_keypair(&receiver_seed).1.to_bytes().into();
            let (key, secret) = encapsulate_secret(&seed, &public_key, &info).unwrap();
            assert_eq!(key[..], Kem::derive_keypair(&seed).1.to_bytes()[..]);
            assert_eq!(
                export_with_library(&receiver_seed, &key, &info),
                Some(secret)
            );
        }
    }

    /// Section 7.1.4 requires an error if the Diffie-Hellman result is zero.
    #[test]
    fn rejects_every_low_order_point() {
        for text in [
            "0000000000000000000000000000000000000000000000000000000000000000",
            "0100000000000000000000000000000000000000000000000000000000000000",
            "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
            "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
            "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
            "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
            "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        ] {
            for high_bit in [0, 0x80] {
                let mut key = decode_hex(text);
                key[31] |= high_bit;
                assert_eq!(export_from_seed(&[1; 32], &key, b""), None, "key={text}");
                assert_eq!(encapsulate_secret(&[1; 32], &key, b""), None, "key={text}");
            }
        }
    }
}
