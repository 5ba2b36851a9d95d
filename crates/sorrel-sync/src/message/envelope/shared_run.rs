//! The end-to-end encryption of a shared run: consecutive full fragments that are uploaded once.
//!
//! Its cells carry as much as any other, so they have the same IDs and are interchangeable with those.

use bytes::{BufMut, Bytes};
use rand::{CryptoRng, RngExt};
use sorrel_wire::aead::SivKey;
use sorrel_wire::aead::{Nonce, TAG_BYTES};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::WriteRequest;
use sorrel_wire::shared::{
    MaskKey, SHARED_BODY_BYTES, SHARED_PREFIX_BYTES, SharedBodies, SharedWriteRequest,
    apply_key_stream, compute_body_digest,
};
use sorrel_wire::{Cell, CellId, MailboxId};

use super::{
    CellKey, CellSealer, FORMAT_VERSION, FRAGMENT_BYTES, FragmentHeader, HINT_BYTES, MessageKind,
};
use crate::base::record::PayloadSalt;

const SHARED_FORMAT_VERSION: u8 = 3;

/// Version, kind and offset in the run, message ID, index and count.
const FIELD_BYTES: usize = 1 + 1 + 8 + 2 + 2;

const _: () = assert!(FRAGMENT_BYTES == SHARED_BODY_BYTES);

/// Half of the content key's input. The other half is the record's salt.
pub(crate) type RunSeed = [u8; 16];

/// The part of a run that is the same for all recipients. The sender never stores it.
pub(crate) struct SharedRun {
    seed: zeroize::Zeroizing<RunSeed>,
    header: FragmentHeader,
    bodies: Bytes,
}

impl SharedRun {
    /// Encrypts `data`, whose first fragment has `header`.
    pub fn encrypt_fragments(
        header: FragmentHeader,
        salt: &PayloadSalt,
        data: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Self {
        // If the generator repeats, the seed repeats only together with the bodies.
        let (random_bytes, fields) = (rng.random::<[u8; 32]>(), encode_fields(header, 0));
        let seed = derive_bytes("run seed", &[&random_bytes, salt, &fields, data]);
        let mut bodies = data.to_vec();
        apply_content_cipher(&seed, salt, header.index.into(), &mut bodies);
        let (seed, bodies) = (seed.into(), bodies.into());
        Self {
            seed,
            header,
            bodies,
        }
    }
}

impl CellSealer {
    /// Adds `run` to the append `request`.
    pub fn seal_run(
        &self,
        run: &SharedRun,
        request: WriteRequest,
        mailbox_id: &MailboxId,
        cell_ids: impl Iterator<Item = CellId>,
    ) -> (SharedWriteRequest, SharedBodies) {
        let [gateway_key, node_key] = self.key.derive_mask_keys(mailbox_id, &run.seed[..]);
        let mut bodies = run.bodies.to_vec();
        apply_key_stream(&gateway_key.0, 0, &mut bodies);
        let body_digest = compute_body_digest(&bodies);
        apply_key_stream(&node_key.0, 0, &mut bodies);
        let (cipher, mut entries) = (self.key.derive_header_cipher(), Vec::new());
        for (offset, (ref id, body)) in (0..).zip(cell_ids.zip(bodies.chunks(FRAGMENT_BYTES))) {
            let fields = encode_fields(run.header, offset);
            let mut header = [&fields, &run.seed[..], &[0; TAG_BYTES]].concat();
            let associated_data = build_associated_data(mailbox_id, id, body);
            cipher.seal(build_nonce(id), &associated_data, &mut header);
            for part in [&id.0[..], &self.key.compute_shared_hint(id), &header] {
                entries.put_slice(part);
            }
        }
        let request = SharedWriteRequest {
            request,
            node_key,
            body_digest,
            entries: entries.into(),
        };
        let shared = SharedBodies {
            bodies: run.bodies.clone(),
            mask_key: Some(gateway_key),
            is_last_use: true,
        };
        (request, shared)
    }
}

impl CellKey {
    /// Like [`Self::open`]. The result has an ordinary header, the encrypted body and the seed.
    pub fn open_shared_cell(&self, cell: &Cell, mailbox_id: &MailboxId) -> Option<Bytes> {
        let (prefix, body) = cell.body.as_ref().split_at(SHARED_PREFIX_BYTES);
        (prefix[..HINT_BYTES] == self.compute_shared_hint(&cell.id)).then_some(())?;
        let (cipher, mut header) = (self.derive_header_cipher(), prefix[HINT_BYTES..].to_vec());
        let associated_data = build_associated_data(mailbox_id, &cell.id, body);
        let header = cipher
            .open(build_nonce(&cell.id), &associated_data, &mut header)
            .ok()?;
        let (fields, seed) = header.split_first_chunk::<FIELD_BYTES>()?;
        let (kind, offset) = (fields[1] >> 6, usize::from(fields[1] & 63));
        let is_valid = fields[0] == SHARED_FORMAT_VERSION
            && kind == MessageKind::Original as u8
            && fields[10..12] != [0, 0];
        is_valid.then_some(())?;
        let mut body = body.to_vec();
        for key in self.derive_mask_keys(mailbox_id, seed) {
            apply_key_stream(&key.0, offset * FRAGMENT_BYTES, &mut body);
        }
        let lengths = [(FRAGMENT_BYTES as u16).to_be_bytes(), [0, 0]].concat();
        Some(
            [&[FORMAT_VERSION, kind], &fields[2..], &lengths, &body, seed]
                .concat()
                .into(),
        )
    }

    fn compute_shared_hint(&self, id: &CellId) -> [u8; HINT_BYTES] {
        derive_bytes("shared hint", &[&self.hint_key.0, &id.0])
    }

    fn derive_header_cipher(&self) -> SivKey {
        SivKey::new(&derive_bytes("shared header key", &[&self.cipher_key.0]))
    }

    fn derive_mask_keys(&self, mailbox_id: &MailboxId, seed: &[u8]) -> [MaskKey; 2] {
        ["gateway mask key", "node mask key"].map(|label| {
            MaskKey(derive_bytes(
                label,
                &[&self.cipher_key.0, &mailbox_id.0, seed],
            ))
        })
    }
}

/// Encrypts or decrypts the fragments in `data`, the first of which has `index`.
pub(crate) fn apply_content_cipher(
    seed: &RunSeed,
    salt: &PayloadSalt,
    index: usize,
    data: &mut [u8],
) {
    let key = derive_bytes("run content key", &[seed, salt]);
    apply_key_stream(&key, index * FRAGMENT_BYTES, data);
}

fn encode_fields(first: FragmentHeader, offset: u8) -> [u8; FIELD_BYTES] {
    let mut fields = [0; FIELD_BYTES];
    let mut writer = &mut fields[..];
    writer.put_slice(&[SHARED_FORMAT_VERSION, (first.kind as u8) << 6 | offset]);
    writer.put_u64(first.message_id);
    writer.put_u16(first.index + u16::from(offset));
    writer.put_u16(first.count);
    fields
}

/// The mask keys depend on the mailbox, so a cell that a node has moved would decrypt to garbage.
fn build_associated_data(mailbox_id: &MailboxId, id: &CellId, body: &[u8]) -> Vec<u8> {
    [&mailbox_id.0, &id.0, body].concat()
}

/// A retry repeats the nonce, which AES-GCM-SIV tolerates.
fn build_nonce(id: &CellId) -> Nonce {
    *id.0.first_chunk().expect("a cell ID has 16 bytes")
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use sorrel_fixtures::Fixtures;
    use sorrel_wire::mailbox::WriteOperation;
    use sorrel_wire::{WriteKey, codec};

    use super::*;
    use crate::base::identity::{DeviceId, Secret};
    use crate::message::envelope::Fragment;

    fn create_key(link: u8) -> CellKey {
        CellKey::new(&Secret([link; 32]), DeviceId([1; 16]))
    }

    fn seal_request(
        rng_seed: u64,
        byte: u8,
        link: u8,
        mailbox: u8,
    ) -> (SharedWriteRequest, SharedBodies) {
        seal_request_with_write_key(rng_seed, byte, link, mailbox, WriteKey([mailbox; 32]))
    }

    fn seal_request_with_write_key(
        rng_seed: u64,
        byte: u8,
        link: u8,
        mailbox: u8,
        write_key: WriteKey,
    ) -> (SharedWriteRequest, SharedBodies) {
        let header = FragmentHeader {
            kind: MessageKind::Original,
            message_id: 1,
            index: 64,
            count: 200,
        };
        let (data, rng) = (
            vec![byte; 64 * FRAGMENT_BYTES],
            &mut StdRng::seed_from_u64(rng_seed),
        );
        let run = SharedRun::encrypt_fragments(header, &[5; 16], &data, rng);
        let operation = WriteOperation::Update {
            append: vec![],
            release: vec![],
        };
        let request = WriteRequest {
            write_key,
            operation,
        };
        let cell_ids = (0..64).map(|index| CellId(derive_bytes("test", &[&[mailbox, index]])));
        CellSealer::new(create_key(link)).seal_run(
            &run,
            request,
            &MailboxId([mailbox; 16]),
            cell_ids,
        )
    }

    fn build_cells((request, shared): (SharedWriteRequest, SharedBodies)) -> Vec<Cell> {
        match request
            .assemble_cells(&shared.apply_mask().bodies)
            .unwrap()
            .operation
        {
            WriteOperation::Update { append, .. } => append,
            _ => unreachable!(),
        }
    }

    #[test]
    fn opens_each_cell_of_each_attempt_alone() {
        assert_cells_open((0..2).flat_map(|rng_seed| build_cells(seal_request(rng_seed, 7, 1, 1))));
    }

    #[test]
    fn opens_stored_version_3_cells() {
        let bytes = Fixtures::new("shared-cells", SHARED_FORMAT_VERSION.into())
            .read_file("cells.bin", || {
                codec::encode(&build_cells(seal_request(1, 7, 1, 1))[..3])
            });
        let cells: Vec<Cell> = codec::decode(&bytes).unwrap();
        assert_eq!(cells.len(), 3);
        assert_cells_open(cells.into_iter());
    }

    /// The cells are no function of the write key, so it cannot group them by run.
    #[test]
    fn write_key_reveals_no_run_length() {
        let write = seal_request(1, 7, 1, 1);
        let mut other_write = seal_request_with_write_key(1, 7, 1, 1, WriteKey([200; 32]));
        assert_eq!(build_cells(write.clone()), build_cells(other_write.clone()));
        other_write.0.request.write_key = write.0.request.write_key.clone();
        assert_eq!(write, other_write);
    }

    fn assert_cells_open(cells: impl Iterator<Item = Cell>) {
        for cell in cells {
            let plaintext = create_key(1).open_shared_cell(&cell, &MailboxId([1; 16]));
            let fragment = Fragment::parse_any(plaintext.unwrap()).unwrap();
            let (body, seed) = fragment.data.split_last_chunk().unwrap();
            let mut body = body.to_vec();
            apply_content_cipher(seed, &[5; 16], fragment.header.index.into(), &mut body);
            assert_eq!(body, [7; FRAGMENT_BYTES]);
        }
    }

    #[test]
    fn recipient_rejects_every_changed_bit_of_a_cell_and_its_id() {
        let cell = build_cells(seal_request(1, 7, 1, 1)).remove(3);
        for bit_index in 0..1040 * 8 {
            let mut bytes = [&cell.id.0[..], cell.body.as_ref()].concat();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            let body = Bytes::from(bytes.split_off(16)).try_into().unwrap();
            let cell = Cell {
                id: CellId(bytes.try_into().unwrap()),
                body,
            };
            assert!(
                create_key(1)
                    .open_shared_cell(&cell, &MailboxId([1; 16]))
                    .is_none()
            );
        }
    }

    #[test]
    fn recipient_rejects_a_cell_from_another_mailbox() {
        let cell = build_cells(seal_request(1, 7, 1, 1)).remove(3);
        let plaintext = create_key(1).open_shared_cell(&cell, &MailboxId([2; 16]));
        assert_eq!(plaintext, None);
    }

    #[test]
    fn node_rejects_changed_bodies() {
        let (request, shared) = seal_request(1, 7, 1, 1);
        let masked = shared.apply_mask().bodies;
        for index in (0..masked.len()).step_by(61) {
            let mut changed = masked.to_vec();
            changed[index] ^= 1;
            assert!(request.clone().assemble_cells(&changed).is_none());
        }
        for bodies in [&shared.bodies[..], &masked[FRAGMENT_BYTES..], &[]] {
            assert!(request.clone().assemble_cells(bodies).is_none());
        }
    }

    /// Covers 49 recipients, a retry, and a repeated generator with other data or another mailbox.
    #[test]
    fn requests_and_cells_have_no_8_bytes_in_common() {
        let recipients = (1..=49).map(|link| (1, 0, link, link));
        let mut windows = HashSet::new();
        for (rng_seed, byte, link, mailbox) in
            recipients.chain([(2, 0, 1, 1), (1, 1, 1, 1), (1, 0, 1, 99)])
        {
            let write = seal_request(rng_seed, byte, link, mailbox);
            let (masked, cells) = (write.1.apply_mask().bodies, build_cells(write));
            // Like the cell ID, the hint is equal in all attempts for one mailbox.
            let stored = cells.iter().map(|cell| &cell.body.as_ref()[HINT_BYTES..]);
            for window in stored
                .chain([&masked[..]])
                .flat_map(|bytes| bytes.windows(8))
            {
                assert!(windows.insert(u64::from_le_bytes(window.try_into().unwrap())));
            }
        }
    }
}
