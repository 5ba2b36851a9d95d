//! Seals a node's answers straight into the buffer of their link.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use crate::aead::{AeadKey, NONCE_BYTES, Nonce, TAG_BYTES, derive_nonce};
use crate::channel::{ChannelSecret, Context, MAX_CONTEXT_BYTES};
use crate::codec;

/// A longer plaintext enters its nonce through an AES-GCM tag, which is five times as fast as BLAKE3.
const MAX_HASHED_BYTES: usize = 64;

/// The source of the nonces of one link.
pub struct Sealer {
    rng: StdRng,
    /// It and its output never leave this value, so nobody can choose two plaintexts with one digest.
    digest_key: AeadKey,
    digest_buffer: Vec<u8>,
}

impl Sealer {
    /// `seed` must be secret and random.
    pub fn new(seed: [u8; 32]) -> Self {
        let mut rng = StdRng::from_seed(seed);
        let digest_key = AeadKey::new(&rng.random());
        Self {
            rng,
            digest_key,
            digest_buffer: Vec::new(),
        }
    }

    /// Appends the encoding of the [`Sealed`](crate::channel::Sealed) `payload`, and returns its nonce.
    pub fn seal_into<T: Serialize>(
        &mut self,
        secret: &ChannelSecret,
        context: Context,
        payload: &T,
        output: &mut Vec<u8>,
    ) -> Nonce {
        let nonce_offset = output.len();
        output.extend([0; NONCE_BYTES]);
        codec::encode_into(&(codec::get_encoded_size(payload) + TAG_BYTES), output);
        let offset = output.len();
        codec::encode_into(payload, output);
        let context_buffer = &mut [0; MAX_CONTEXT_BYTES];
        let associated_data = context.encode_into(context_buffer);
        let nonce = self.derive_nonce(associated_data, &output[offset..]);
        output[nonce_offset..][..NONCE_BYTES].copy_from_slice(&nonce);
        output.extend([0; TAG_BYTES]);
        (secret.expand_key()).seal(nonce, associated_data, &mut output[offset..]);
        nonce
    }

    /// Returns random bytes. They repeat after a snapshot, so by themselves they suit only a `SivKey`.
    pub fn draw_nonce(&mut self) -> Nonce {
        // `random` would draw a word for each byte.
        let mut random_bytes = Nonce::default();
        self.rng.fill(&mut random_bytes);
        random_bytes
    }

    fn derive_nonce(&mut self, associated_data: &[u8], plaintext: &[u8]) -> Nonce {
        let random_bytes = self.draw_nonce();
        if plaintext.len() <= MAX_HASHED_BYTES {
            return derive_nonce(random_bytes, associated_data, plaintext);
        }
        // As associated data, ring would hash it one block per call, which takes several times as long.
        let buffer = &mut self.digest_buffer;
        buffer.clear();
        buffer.extend_from_slice(plaintext);
        buffer.extend([0; TAG_BYTES]);
        self.digest_key.seal([0; NONCE_BYTES], &[], buffer);
        derive_nonce(random_bytes, associated_data, &buffer[plaintext.len()..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::channel::{Channel, Sealed};
    use crate::relay_key::RelayPrivateKey;

    /// Two sealers with one seed stand for a process that is resumed twice from a snapshot.
    #[test]
    fn seals_what_a_device_opens_and_repeats_no_nonce_for_another_payload_or_context() {
        let relay_key = RelayPrivateKey::from_seed(1, &[1; 32]);
        let rng = &mut StdRng::seed_from_u64(1);
        let channel = Channel::initiate(&relay_key.get_public_key(), rng).unwrap();
        let secret = ChannelSecret::derive(channel.get_header(), &relay_key).unwrap();
        let seal = |context, payload: &Vec<u8>| {
            let mut output = vec![7];
            let nonce = Sealer::new([1; 32]).seal_into(&secret, context, payload, &mut output);
            let (prefix, sealed): (u8, Sealed) = codec::decode(&output).unwrap();
            assert_eq!((prefix, sealed.nonce), (7, nonce));
            assert_eq!(channel.open(context, sealed).as_ref(), Ok(payload));
            nonce
        };
        for payload_bytes in [1, MAX_HASHED_BYTES - 1, MAX_HASHED_BYTES, 1100] {
            let payload = vec![0; payload_bytes];
            let nonce = seal(Context::Write, &payload);
            assert_ne!(seal(Context::Subscribe, &payload), nonce);
            for index in 0..payload_bytes {
                let mut other = payload.clone();
                other[index] = 1;
                assert_ne!(seal(Context::Write, &other), nonce);
            }
        }
    }
}
