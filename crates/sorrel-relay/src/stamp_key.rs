//! The key with which nodes seal the [`PositionStamp`]s that gateways keep for them.

use sorrel_wire::aead::{NONCE_BYTES, Nonce, SivKey, TAG_BYTES};
use sorrel_wire::codec;
use sorrel_wire::frame::SealedStamp;

use crate::message::PositionStamp;

const SEALED_STAMP_BYTES: usize = 88;

/// A gateway that could read a stamp would see which nodes have stored a write. One that could forge
/// stamps would make all nodes record a loss.
pub(crate) struct StampKey(SivKey);

impl StampKey {
    pub fn new(key: &[u8; 32]) -> Self {
        Self(SivKey::new(key))
    }

    /// The length is fixed, so with a random `nonce` the result hides whether `stamp` has changed.
    pub fn seal_stamp(&self, stamp: &PositionStamp, nonce: Nonce) -> SealedStamp {
        let mut plaintext = codec::encode(stamp);
        let padded_bytes = SEALED_STAMP_BYTES - NONCE_BYTES - TAG_BYTES;
        assert!(plaintext.len() <= padded_bytes, "every stamp fits");
        plaintext.resize(padded_bytes, 0);
        let mut sealed = vec![0; SEALED_STAMP_BYTES];
        (self.0).seal_into(nonce, &[], &plaintext, &mut sealed[NONCE_BYTES..]);
        sealed[..NONCE_BYTES].copy_from_slice(&nonce);
        SealedStamp(sealed)
    }

    /// Returns `None` if no node of this cluster has sealed it.
    pub fn open_stamp(&self, mut sealed: SealedStamp) -> Option<PositionStamp> {
        let (nonce, ciphertext) = sealed.0.split_first_chunk_mut()?;
        let plaintext = self.0.open(*nonce, &[], ciphertext).ok()?;
        codec::decode_next(&mut &*plaintext).ok()
    }
}

#[cfg(test)]
mod tests {
    use sorrel_store::LogPosition;
    use sorrel_wire::frame::NodeId;

    use super::*;
    use crate::map::{History, Incarnation, MapVersion};
    use crate::message::DiskHistory;

    #[test]
    fn longest_stamp_opens_only_unmodified_and_under_its_key() {
        let stamp = PositionStamp {
            node_id: NodeId(u32::MAX),
            map_history: Some(History::Declared(u32::MAX)),
            map_version: MapVersion(u64::MAX),
            loss_number: u32::MAX,
            disk_history: DiskHistory {
                incarnation: Incarnation(u64::MAX),
                boot_id: u64::MAX,
                position: LogPosition(u64::MAX),
            },
        };
        let key = StampKey::new(&[1; 32]);

        let sealed = key.seal_stamp(&stamp, [1; NONCE_BYTES]);

        assert_eq!(key.open_stamp(sealed.clone()), Some(stamp));
        assert_eq!(StampKey::new(&[2; 32]).open_stamp(sealed.clone()), None);
        for index in 0..SEALED_STAMP_BYTES {
            let mut modified = sealed.clone();
            modified.0[index] ^= 1;
            assert_eq!(key.open_stamp(modified), None);
            let truncated = SealedStamp(sealed.0[..index].to_vec());
            assert_eq!(key.open_stamp(truncated), None);
        }
    }
}
