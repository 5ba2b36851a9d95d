//! The bytes of a segment and of a cursor.
//!
//! ```text
//! segment = version (1) || encapsulated key (1,120) || nonce (12) || encrypted (CBOR || zeros) || tag (16)
//! cursor  = version (1) || segment ID (16) || nonce (12) || encrypted (CBOR || zeros) || tag (16)
//! ```

use bytes::Bytes;
use data_encoding::HEXLOWER;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use rand::{CryptoRng, RngExt};
use sorrel_wire::aead::{AeadKey, NONCE_BYTES, TAG_BYTES, derive_nonce};

use super::keys::ENCAPSULATED_KEY_BYTES;
use super::{ArchiveKey, RecoveryKey};
use crate::base::encoding::{Encoding, Tagged, positional};
use crate::base::error::ArchiveError;
use crate::base::identity::{DeviceId, PublicIdentity};
use crate::base::record::RecordId;

/// Largest [`Segment::data`].
pub const MAX_SEGMENT_BYTES: usize = 32 << 20;

/// The extension of each [`Segment::name`].
pub const SEGMENT_EXTENSION: &str = "sorrel-segment";

const FORMAT_VERSION: u8 = 1;

/// The least unit of padding. Above 16 units it doubles with the size, so it adds at most a sixteenth.
const MIN_PADDING_UNIT_BYTES: usize = 4096;

pub(super) type SegmentId = [u8; 16];

/// One file of an archive.
#[derive(Debug, Clone)]
pub struct Segment {
    /// A file name that no other segment has.
    pub name: String,
    /// The ciphertext.
    pub data: Bytes,
    /// Store it once `data` is stored, and pass it to the next export.
    pub cursor: ArchiveCursor,
    /// It is the last segment, and the device lacks no blob that is not deleted. If this export began without a
    /// cursor, the device's older segments are then needless. It is false unless the device has been `synced`
    /// since it was opened, and always on a restored backup.
    pub is_complete: bool,
}

/// Says which records are exported. It is encrypted, so it may be stored beside the segments.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ArchiveCursor(pub Vec<u8>);

#[derive(Encode, Decode)]
pub(crate) struct SegmentContent {
    #[cbor(n(0), with = "minicbor::bytes")]
    pub id: SegmentId,
    /// The segment whose cursor this one continues.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub previous_id: Option<SegmentId>,
    #[cbor(n(2), with = "positional")]
    pub public_identities: Vec<PublicIdentity>,
    /// The authors whose streams may fork.
    #[n(3)]
    pub copied_ids: Vec<DeviceId>,
    /// The first record of each copy, and its predecessor.
    #[cbor(n(4), with = "positional")]
    pub predecessors: Vec<(RecordId, RecordId)>,
    /// The last record of each branch that this segment or an earlier one has passed, pruned ones included.
    #[cbor(n(5), with = "positional")]
    pub heads: Vec<RecordId>,
    /// Each is encoded like a transfer.
    #[n(6)]
    pub messages: Vec<ByteVec>,
}

#[derive(Default, Encode, Decode)]
pub(crate) struct CursorContent {
    /// As in [`SegmentContent::heads`].
    #[cbor(n(0), with = "positional")]
    pub heads: Vec<RecordId>,
    /// The exported deletions that have taken effect, and are not in their streams.
    #[cbor(n(1), with = "positional")]
    pub deletion_ids: Vec<RecordId>,
    /// The ID that the exporting device had. Release 0.4.0 has written its first ID.
    #[cbor(n(2), with = "positional")]
    pub exporter_id: Option<DeviceId>,
    /// The exporter's own deletions that `heads` have passed, and that were not `sent`.
    #[cbor(n(3), with = "positional")]
    pub unsent_ids: Option<Vec<RecordId>>,
    /// The records of release 0.1.0 whose blobs may still arrive, although `heads` have passed them.
    #[n(4)]
    pub unproven_count: Option<u64>,
}

impl SegmentContent {
    pub(super) fn seal(
        self,
        key: &ArchiveKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Bytes, ArchiveError> {
        let plaintext = pad_plaintext(Tagged::encode(&self));
        drop(self);
        let (segment_key, encapsulated_key) = key.encapsulate_key(rng)?;
        Ok(seal_bytes(&segment_key, &encapsulated_key, &plaintext, rng).into())
    }

    pub(super) fn open(key: &RecoveryKey, mut data: Vec<u8>) -> Result<Self, ArchiveError> {
        if let Some(&version) = data.first().filter(|&&version| version != FORMAT_VERSION) {
            return Err(ArchiveError::SegmentVersion { version });
        }
        let segment_key =
            (data.get(1..=ENCAPSULATED_KEY_BYTES)).and_then(|bytes| key.decapsulate_key(bytes));
        let plaintext =
            segment_key.and_then(|key| open_bytes(&key, ENCAPSULATED_KEY_BYTES, &mut data));
        (plaintext.and_then(|plaintext| Tagged::decode(plaintext).ok()))
            .ok_or(ArchiveError::UnreadableSegment)
    }
}

impl ArchiveCursor {
    /// Returns the name of the last segment that it covers, which must stay in the archive.
    pub fn get_segment_name(&self) -> Option<String> {
        self.get_segment_id().map(format_segment_name)
    }

    /// Returns whether it is intact, and was exported with `key`.
    pub fn is_readable(&self, key: &ArchiveKey) -> bool {
        self.open(key).is_ok()
    }

    /// Like [`Self::get_segment_name`], if it is [readable](Self::is_readable) and a restore must have that
    /// segment. The guide of release 0.4.0 has let users remove the segment of a cursor.
    pub fn get_required_segment_name(&self, key: &ArchiveKey) -> Option<String> {
        // That release has not written the field.
        (self.open(key).ok()?.unsent_ids).and_then(|_| self.get_segment_name())
    }

    pub(super) fn get_segment_id(&self) -> Option<SegmentId> {
        self.0.get(1..)?.first_chunk().copied()
    }

    pub(super) fn seal(
        id: SegmentId,
        content: &CursorContent,
        key: &ArchiveKey,
        rng: &mut impl CryptoRng,
    ) -> Self {
        Self(seal_bytes(
            &key.derive_cursor_key(),
            &id,
            &pad_plaintext(Tagged::encode(content)),
            rng,
        ))
    }

    pub(super) fn open(&self, key: &ArchiveKey) -> Result<CursorContent, ArchiveError> {
        let mut bytes = self.0.clone();
        let plaintext = open_bytes(&key.derive_cursor_key(), size_of::<SegmentId>(), &mut bytes);
        (plaintext.and_then(|plaintext| Tagged::decode(plaintext).ok()))
            .ok_or(ArchiveError::UnreadableCursor)
    }
}

pub(super) fn format_segment_name(id: SegmentId) -> String {
    format!("{}.{SEGMENT_EXTENSION}", HEXLOWER.encode(&id))
}

fn pad_plaintext(mut plaintext: Vec<u8>) -> Vec<u8> {
    let unit_bytes = (plaintext.len().next_power_of_two() / 32).max(MIN_PADDING_UNIT_BYTES);
    plaintext.resize(plaintext.len().next_multiple_of(unit_bytes), 0);
    plaintext
}

/// The version and `header` are the associated data.
fn seal_bytes(key: &AeadKey, header: &[u8], plaintext: &[u8], rng: &mut impl CryptoRng) -> Vec<u8> {
    let associated_data = [&[FORMAT_VERSION], header].concat();
    let nonce = derive_nonce(rng.random(), &associated_data, plaintext);
    let mut bytes = [&associated_data, &nonce[..], plaintext, &[0; TAG_BYTES]].concat();
    key.seal(
        nonce,
        &associated_data,
        &mut bytes[associated_data.len() + NONCE_BYTES..],
    );
    bytes
}

fn open_bytes<'a>(key: &AeadKey, header_bytes: usize, bytes: &'a mut [u8]) -> Option<&'a [u8]> {
    let (associated_data, rest) = bytes.split_at_mut_checked(1 + header_bytes)?;
    let (nonce, ciphertext) = rest.split_first_chunk_mut()?;
    Some(key.open(*nonce, associated_data, ciphertext).ok()?)
}
