//! The format of a cell: `nonce (12) || hint (4) || AES-256-GCM(fragment || report || zeros)`.
//!
//! The nonce is random and the hint is a keyed hash of it, so to the relay every cell is uniformly
//! random, and no two copies of a blob have anything in common.

mod shared_run;

use bytes::{Buf, BufMut, Bytes};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use sorrel_wire::aead::{AeadKey, NONCE_BYTES, Nonce, TAG_BYTES, derive_nonce};
use sorrel_wire::{CELL_BYTES, Cell, CellId};

pub(crate) use self::shared_run::{RunSeed, SharedRun, apply_content_cipher};
use crate::base::identity::{DeviceId, Secret};

const FORMAT_VERSION: u8 = 2;
const HINT_BYTES: usize = 4;
const PREFIX_BYTES: usize = NONCE_BYTES + HINT_BYTES;

/// Version, kind, message ID, index, count, data length and report length.
const HEADER_BYTES: usize = 1 + 1 + 8 + 2 + 2 + 2 + 2;

/// Room for message data and a report in one cell.
pub(crate) const FRAGMENT_BYTES: usize = CELL_BYTES - PREFIX_BYTES - HEADER_BYTES - TAG_BYTES;

/// Most fragments of one message: the largest blob and its header fit.
pub(crate) const MAX_FRAGMENT_COUNT: usize = 18_000;

/// Most fragments of a status, which is decoded in memory.
pub(crate) const MAX_STATUS_FRAGMENT_COUNT: usize = 4096;

/// The type of the message that a fragment belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum MessageKind {
    /// One record and its blob, from the device that has it in its outbox.
    Original = 0,
    /// A [`Status`](crate::message::Status).
    Status = 1,
    /// Records and their blobs, from any holder.
    Transfer = 2,
}

/// Says which part of which message a cell carries.
#[derive(Debug, Clone, Copy)]
pub(crate) struct FragmentHeader {
    pub kind: MessageKind,
    pub message_id: u64,
    pub index: u16,
    pub count: u16,
}

/// The plaintext of a cell.
pub(crate) struct Fragment {
    pub header: FragmentHeader,
    pub data: Bytes,
    /// An encoded [`Report`](crate::message::Report), or nothing.
    pub report: Bytes,
}

/// The keys for one direction of a link.
#[derive(Clone)]
pub(crate) struct CellKey {
    cipher_key: Secret,
    hint_key: Secret,
}

/// A [`CellKey`] that is expanded for sealing many cells.
pub(crate) struct CellSealer {
    key: CellKey,
    cipher: AeadKey,
    /// Differs from [`FORMAT_VERSION`] only in a simulated forgery.
    pub version: u8,
}

impl CellKey {
    /// Derives the key of the cells that `recipient` receives under `link_secret`.
    pub fn new(link_secret: &Secret, recipient: DeviceId) -> Self {
        Self {
            cipher_key: link_secret.derive("cell cipher key", &recipient.0),
            hint_key: link_secret.derive("cell hint key", &recipient.0),
        }
    }

    /// Decrypts `cell` if it was sealed under this key.
    pub fn open(&self, cell: &Cell) -> Option<Bytes> {
        let (nonce, remainder) = cell.body.as_ref().split_first_chunk()?;
        let (hint, ciphertext) = remainder.split_first_chunk()?;
        if *hint != self.compute_hint(nonce) {
            return None;
        }
        let mut buffer = ciphertext.to_vec();
        let cipher = AeadKey::new(&self.cipher_key.0);
        let plaintext_bytes = cipher.open(*nonce, &cell.id.0, &mut buffer).ok()?.len();
        buffer.truncate(plaintext_bytes);
        Some(buffer.into())
    }

    fn compute_hint(&self, nonce: &Nonce) -> [u8; HINT_BYTES] {
        let hash = blake3::keyed_hash(&self.hint_key.0, nonce);
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

impl CellSealer {
    pub fn new(key: CellKey) -> Self {
        let cipher = AeadKey::new(&key.cipher_key.0);
        Self {
            key,
            cipher,
            version: FORMAT_VERSION,
        }
    }

    /// Builds a cell. The slices of `data` and `report` together have at most [`FRAGMENT_BYTES`].
    pub fn seal(
        &self,
        id: CellId,
        header: FragmentHeader,
        data: &[&[u8]],
        report: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Cell {
        let data_bytes: usize = data.iter().map(|slice| slice.len()).sum();
        assert!(data_bytes + report.len() <= FRAGMENT_BYTES);
        let mut buffer = Vec::with_capacity(CELL_BYTES);
        buffer.resize(PREFIX_BYTES, 0);
        buffer.put_slice(&[self.version, header.kind as u8]);
        buffer.put_u64(header.message_id);
        for field in [
            header.index,
            header.count,
            data_bytes as u16,
            report.len() as u16,
        ] {
            buffer.put_u16(field);
        }
        for slice in data {
            buffer.put_slice(slice);
        }
        buffer.put_slice(report);
        let nonce = derive_nonce(rng.random(), &id.0, &buffer[PREFIX_BYTES..]);
        buffer[..NONCE_BYTES].copy_from_slice(&nonce);
        buffer[NONCE_BYTES..PREFIX_BYTES].copy_from_slice(&self.key.compute_hint(&nonce));
        buffer.resize(CELL_BYTES, 0);
        self.cipher.seal(nonce, &id.0, &mut buffer[PREFIX_BYTES..]);
        let body = Bytes::from(buffer).try_into();
        Cell {
            id,
            body: body.expect("the buffer has CELL_BYTES"),
        }
    }
}

impl Fragment {
    /// Parses the output of [`CellKey::open`]. Returns `None` for an unknown version or kind, or an
    /// inconsistent header.
    pub fn parse(plaintext: Bytes) -> Option<Self> {
        Self::parse_version(plaintext, FORMAT_VERSION)
    }

    /// Parses a cell of either form. The data of a shared cell is its encrypted body and its seed.
    pub fn parse_any(plaintext: Bytes) -> Option<Self> {
        let mut fragment = Self::parse(plaintext.clone())?;
        if plaintext.len() == HEADER_BYTES + FRAGMENT_BYTES + size_of::<RunSeed>() {
            fragment.data = plaintext.slice(HEADER_BYTES..);
        }
        Some(fragment)
    }

    /// Version 1 has the same header. Its kinds are records, status and roster bootstrap.
    pub fn parse_version(mut plaintext: Bytes, version: u8) -> Option<Self> {
        let mut fields = plaintext.get(..HEADER_BYTES)?;
        let kind = match (fields.get_u8() == version, fields.get_u8()) {
            (true, 0) => MessageKind::Original,
            (true, 1) => MessageKind::Status,
            (true, 2) => MessageKind::Transfer,
            _ => return None,
        };
        let header = FragmentHeader {
            kind,
            message_id: fields.get_u64(),
            index: fields.get_u16(),
            count: fields.get_u16(),
        };
        let (data_bytes, report_bytes) = (fields.get_u16().into(), fields.get_u16().into());
        plaintext.advance(HEADER_BYTES);
        let max_count = match kind {
            MessageKind::Original | MessageKind::Transfer => MAX_FRAGMENT_COUNT,
            MessageKind::Status => MAX_STATUS_FRAGMENT_COUNT,
        };
        let is_consistent = header.index < header.count
            && usize::from(header.count) <= max_count
            && data_bytes + report_bytes <= plaintext.len().min(FRAGMENT_BYTES);
        is_consistent.then(|| Self {
            header,
            data: plaintext.split_to(data_bytes),
            report: plaintext.split_to(report_bytes),
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    fn seal_cell(key: &CellKey, index: u16) -> Cell {
        let header = FragmentHeader {
            kind: MessageKind::Original,
            message_id: 9,
            index,
            count: 2,
        };
        let rng = &mut StdRng::seed_from_u64(1);
        CellSealer::new(key.clone()).seal(CellId([1; 16]), header, &[b"no", b"te"], b"ack", rng)
    }

    #[test]
    fn repeated_generator_repeats_no_nonce_for_another_cell() {
        let key = CellKey::new(&Secret([3; 32]), DeviceId([1; 16]));

        let [first, second] = [0, 1].map(|index| seal_cell(&key, index).body);

        assert_ne!(
            first.as_ref()[..NONCE_BYTES],
            second.as_ref()[..NONCE_BYTES]
        );
    }

    #[test]
    fn opens_cell_only_in_its_direction_and_under_its_id() {
        let [key, reverse_key] =
            [1, 2].map(|id| CellKey::new(&Secret([3; 32]), DeviceId([id; 16])));
        let mut cell = seal_cell(&key, 1);

        let fragment = Fragment::parse(key.open(&cell).unwrap()).unwrap();
        assert_eq!([fragment.data, fragment.report], [&b"note"[..], b"ack"]);
        assert!(reverse_key.open(&cell).is_none());
        cell.id = CellId([2; 16]);
        assert!(key.open(&cell).is_none());
    }

    #[test]
    fn rejects_unknown_version_and_index_beyond_count() {
        let key = CellKey::new(&Secret([3; 32]), DeviceId([1; 16]));
        assert!(Fragment::parse(key.open(&seal_cell(&key, 2)).unwrap()).is_none());

        let mut plaintext = key.open(&seal_cell(&key, 1)).unwrap().to_vec();
        plaintext[0] = FORMAT_VERSION + 1;
        assert!(Fragment::parse(plaintext.into()).is_none());
    }

    #[test]
    fn accepts_largest_fragment_count_only_for_records() {
        let key = CellKey::new(&Secret([3; 32]), DeviceId([1; 16]));
        let sealer = CellSealer::new(key.clone());
        let is_accepted = |kind| {
            let header = FragmentHeader {
                kind,
                message_id: 9,
                index: 0,
                count: MAX_FRAGMENT_COUNT as u16,
            };
            let rng = &mut StdRng::seed_from_u64(1);
            let cell = sealer.seal(CellId([1; 16]), header, &[], &[], rng);
            Fragment::parse(key.open(&cell).unwrap()).is_some()
        };
        assert!(is_accepted(MessageKind::Original) && is_accepted(MessageKind::Transfer));
        assert!(!is_accepted(MessageKind::Status));
    }
}
