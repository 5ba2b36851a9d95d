//! Holds the two backends to each other.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use sha2::{Digest, Sha512};

use super::{native, portable};
use crate::aead::{CipherKey, TAG_BYTES};
use crate::signature::{Signature, VerifyingKey, is_canonical_point};

fn generate_bytes(byte_count: usize, rng: &mut StdRng) -> Vec<u8> {
    (0..byte_count).map(|_| rng.random()).collect()
}

/// Returns the integers from `p - 2` to `2^255 - 1`, 0 and 1, each with both values of the high bit.
fn list_boundary_encodings() -> Vec<[u8; 32]> {
    let large = (0xeb..=0xff).map(|low_byte| (low_byte, 0xff));
    let encode = |(low_byte, filler): (u8, u8), high_bit| {
        let mut bytes = [filler; 32];
        (bytes[0], bytes[31]) = (low_byte, filler & 0x7f | high_bit);
        bytes
    };
    (large.chain([(0, 0), (1, 0)]))
        .flat_map(|value| [encode(value, 0), encode(value, 0x80)])
        .collect()
}

/// Signs with the secret `scalar` and `nonce`, whatever points the two encodings name.
fn sign_with_encodings(
    (public_key, scalar): ([u8; 32], Scalar),
    (commitment, nonce): ([u8; 32], Scalar),
    digest: &[u8; 32],
) -> [[u8; 32]; 2] {
    let hash = Sha512::digest([commitment, public_key, *digest].as_flattened());
    let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
    [commitment, (nonce + challenge * scalar).to_bytes()]
}

/// Returns the verdict of [`VerifyingKey::verify`], which must be that with the portable backend too.
fn verify_with_both(public_key: [u8; 32], digest: &[u8; 32], signature: [[u8; 32]; 2]) -> bool {
    let is_valid = VerifyingKey(public_key).verify(digest, &Signature(signature));
    assert_eq!(
        is_canonical_point(&public_key)
            && portable::verify_ed25519(&public_key, digest, &signature),
        is_valid,
        "public_key={public_key:02x?} signature={signature:02x?}"
    );
    is_valid
}

#[test]
fn aes_gcm_agrees_on_ciphertexts_and_on_damage() {
    let mut rng = StdRng::seed_from_u64(1);
    for plaintext_bytes in (0..300).chain([4_096, 70_001]) {
        let (key, nonce) = rng.random();
        let (native, portable) = (
            CipherKey::<native::Aes256Gcm>::new(&key),
            CipherKey::<portable::Aes256Gcm>::new(&key),
        );
        let associated_data = generate_bytes(rng.random_range(0..70), &mut rng);
        let plaintext = generate_bytes(plaintext_bytes, &mut rng);
        let mut outputs = [(); 4].map(|()| [&plaintext[..], &[0; TAG_BYTES]].concat());
        native.seal(nonce, &associated_data, &mut outputs[0]);
        portable.seal(nonce, &associated_data, &mut outputs[1]);
        outputs[2..].iter_mut().for_each(|output| output.fill(7));
        native.seal_into(nonce, &associated_data, &plaintext, &mut outputs[2]);
        portable.seal_into(nonce, &associated_data, &plaintext, &mut outputs[3]);
        assert!(outputs.iter().all(|output| *output == outputs[0]));

        let [sealed, mut damaged, ..] = outputs;
        damaged[rng.random_range(0..sealed.len())] ^= 1;
        let truncated = sealed[..TAG_BYTES - 1].to_vec();
        for (input, expected) in [
            (sealed, Some(plaintext)),
            (damaged, None),
            (truncated, None),
        ] {
            let [mut first, mut second] = [input.clone(), input];
            let results = [
                native.open(nonce, &associated_data, &mut first).ok(),
                portable.open(nonce, &associated_data, &mut second).ok(),
            ];
            assert!((results.iter()).all(|result| result.as_deref() == expected.as_deref()));
        }
    }
}

#[test]
fn aes_gcm_siv_and_counter_mode_agree() {
    let mut rng = StdRng::seed_from_u64(6);
    for data_bytes in (0..100).chain([62_336]) {
        let (key, nonce, counter): (_, _, u32) = rng.random();
        let data = generate_bytes(data_bytes, &mut rng);
        let [mut first, mut second] = [data.clone(), data.clone()];
        native::apply_aes_ctr(&key, counter.into(), &mut first);
        portable::apply_aes_ctr(&key, counter.into(), &mut second);
        assert_eq!(first, second);

        let native = CipherKey::<native::Aes256GcmSiv>::new(&key);
        let portable = CipherKey::<portable::Aes256GcmSiv>::new(&key);
        let [mut first, mut second] = [[7; 46]; 2];
        native.seal(nonce, &data, &mut first);
        portable.seal(nonce, &data, &mut second);
        assert_eq!(first, second);
        assert_eq!(native.open(nonce, &[0; 101], &mut first.clone()).ok(), None);
        assert_eq!(
            portable.open(nonce, &[0; 101], &mut first.clone()).ok(),
            None
        );
        assert_eq!(native.open(nonce, &data, &mut first).unwrap(), [7; 30]);
        assert_eq!(portable.open(nonce, &data, &mut second).unwrap(), [7; 30]);
    }
}

#[test]
fn aes_blocks_and_hmac_agree() {
    let mut rng = StdRng::seed_from_u64(2);
    for key_bytes in 0..200 {
        let (key, block) = rng.random();
        let ciphertext = native::encrypt_aes_block(&key, block);
        assert_eq!(portable::encrypt_aes_block(&key, block), ciphertext);
        assert_eq!(native::decrypt_aes_block(&key, ciphertext), block);
        assert_eq!(portable::decrypt_aes_block(&key, ciphertext), block);

        let [key, message] = [key_bytes, 200 - key_bytes].map(|n| generate_bytes(n, &mut rng));
        assert_eq!(
            native::compute_hmac_sha256(&key, &[&message, &block]),
            portable::compute_hmac_sha256(&key, &[&message, &block])
        );
    }
}

#[test]
fn x25519_agrees_on_random_low_order_and_unreduced_points() {
    let mut rng = StdRng::seed_from_u64(3);
    let mut public_keys = list_boundary_encodings();
    public_keys.extend(EIGHT_TORSION.map(|point| point.to_montgomery().0));
    public_keys.extend((0..100).map(|_| rng.random::<[u8; 32]>()));
    let mut rejected_count = 0;
    for public_key in public_keys {
        let secret = rng.random();
        let native = native::X25519Key::new(&secret);
        let portable = portable::X25519Key::new(&secret);
        assert_eq!(native.compute_public_key(), portable.compute_public_key());
        assert_eq!(native.agree(&public_key), portable.agree(&public_key));
        rejected_count += usize::from(native.agree(&public_key).is_none());
    }
    // 0, 1, p - 1, p and p + 1 with either high bit, and the torsion points.
    assert_eq!(rejected_count, 18);
}

#[test]
fn ed25519_agrees_on_signatures_and_rejects_an_unreduced_response() {
    let mut rng = StdRng::seed_from_u64(4);
    for _ in 0..100 {
        let (seed, digest): (_, [u8; 32]) = rng.random();
        let native = native::Ed25519Key::from_seed(&seed);
        let portable = portable::Ed25519Key::from_seed(&seed);
        let (public_key, signature) = (native.get_public_key(), native.sign(&digest));
        assert_eq!(portable.get_public_key(), public_key);
        assert_eq!(portable.sign(&digest), signature);
        assert!(verify_with_both(public_key, &digest, signature));
        assert!(!verify_with_both(rng.random(), &digest, signature));
        assert!(!verify_with_both(public_key, &rng.random(), signature));

        // Adds the order of the group, as `(order - 1) + 1`.
        let (mut unreduced, mut carry) = (signature, 1);
        for (byte, addend) in unreduced[1].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            let sum = u16::from(*byte) + u16::from(addend) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        assert!(!verify_with_both(public_key, &digest, unreduced));
    }
}

/// The cases of "Taming the many EdDSAs" (Chalkias, Garillot and Nikolaenko, 2020): points of small and of
/// mixed order, and encodings that are not canonical, as the public key and as the commitment.
#[test]
fn ed25519_agrees_on_small_order_mixed_order_and_unreduced_points() {
    let mut rng = StdRng::seed_from_u64(5);
    let mut points = Vec::new();
    for torsion in EIGHT_TORSION {
        for scalar in [Scalar::ZERO, Scalar::from_bytes_mod_order(rng.random())] {
            let point = EdwardsPoint::mul_base(&scalar) + torsion;
            points.push((point.compress().0, scalar));
        }
    }
    points.extend((list_boundary_encodings().into_iter()).map(|bytes| (bytes, Scalar::ZERO)));
    let (mut accepted_count, mut unreduced_key_count) = (0, 0);
    for &key in &points {
        for &commitment in &points {
            let digest = rng.random();
            let signature = sign_with_encodings(key, commitment, &digest);
            let is_accepted = verify_with_both(key.0, &digest, signature);
            accepted_count += usize::from(is_accepted);
            unreduced_key_count +=
                usize::from(!is_accepted && portable::verify_ed25519(&key.0, &digest, &signature));
        }
    }
    assert!(accepted_count > 20 && unreduced_key_count > 0);
}
