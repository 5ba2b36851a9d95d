//! Computes one ID of a body's key from its tag and the other ID.
//!
//! Each ID is one block of the associated data, and AES-GCM's tag is an affine function of that. The
//! result is not authenticated: a damaged body or a wrong other ID gives a pseudorandom one.

use sorrel_wire::aead::{AeadKey, Nonce, TAG_BYTES};
use sorrel_wire::{CELL_BYTES, CellId, MailboxId};

use super::Run;
use super::format::{BODY_BYTES, Section, create_body_context, create_nonce};
use crate::{ReadMode, StoreError};

/// The part of a body's tag that depends on its key.
#[derive(Clone, Copy)]
pub(super) struct KeyTag(u128);

pub(super) struct IdSolver<'a> {
    run: &'a Run,
    key: &'a AeadKey,
    mailbox_map: LinearMap,
    cell_map: LinearMap,
}

/// The linear map over GF(2) from one ID to its part of a [`KeyTag`].
struct LinearMap {
    /// The image of each bit.
    columns: [u128; 128],
    /// Pairs of an image and its ID. The image at index `i` has `i` as its highest bit.
    basis: [(u128, u128); 128],
}

impl<'a> IdSolver<'a> {
    pub fn new(run: &'a Run) -> Self {
        let key = run.shard_body_key.as_deref().unwrap_or(&run.key);
        let compute_sample_tag = |mailbox_id, cell_id| {
            let body_context = create_body_context(&MailboxId(mailbox_id), &CellId(cell_id));
            compute_tag(key, Nonce::default(), body_context, &[0; CELL_BYTES])
        };
        Self {
            run,
            key,
            mailbox_map: LinearMap::new(|id| compute_sample_tag(id, [0; 16])),
            cell_map: LinearMap::new(|id| compute_sample_tag([0; 16], id)),
        }
    }

    /// Returns `None` if part of the body is zeroed.
    pub fn read_key_tag(&self, body_index: u32) -> Result<Option<KeyTag>, StoreError> {
        let mut buffer = vec![0; self.run.descriptor.get_body_bytes()];
        let offset = self.run.descriptor.get_body_offset(body_index);
        (self.run).read_bytes(&mut buffer, offset, ReadMode::Blocking)?;
        // Only version 1 stores the nonce.
        let (nonce, sealed_body) = buffer.split_at(buffer.len() - BODY_BYTES);
        let nonce = (nonce.try_into()).unwrap_or(create_nonce(Section::Bodies, body_index));
        let body = decrypt_unverified(self.key, nonce, sealed_body.to_vec());
        let key_tag = get_tag(sealed_body) ^ compute_tag(self.key, nonce, [[0; 16]; 2], &body);
        let is_zeroed = sealed_body.as_chunks().0.contains(&[0; TAG_BYTES]);
        Ok((!is_zeroed).then_some(KeyTag(key_tag)))
    }

    pub fn solve_mailbox_id(&self, key_tag: KeyTag, cell_id: CellId) -> MailboxId {
        let image = key_tag.0 ^ self.cell_map.compute_image(cell_id.0);
        MailboxId(self.mailbox_map.compute_preimage(image))
    }

    pub fn solve_cell_id(&self, key_tag: KeyTag, mailbox_id: MailboxId) -> CellId {
        let image = key_tag.0 ^ self.mailbox_map.compute_image(mailbox_id.0);
        CellId(self.cell_map.compute_preimage(image))
    }
}

impl LinearMap {
    /// Takes the linear part of `affine_map`.
    fn new(affine_map: impl Fn([u8; 16]) -> u128) -> Self {
        let constant = affine_map([0; 16]);
        let mut map = Self {
            columns: std::array::from_fn(|index| {
                affine_map((1u128 << index).to_be_bytes()) ^ constant
            }),
            basis: [(0, 0); 128],
        };
        for (index, image) in map.columns.into_iter().enumerate() {
            let row = map.reduce_row((image, 1 << index));
            if let Some(bit_index) = row.0.checked_ilog2() {
                map.basis[bit_index as usize] = row;
            }
        }
        map
    }

    fn compute_image(&self, id: [u8; 16]) -> u128 {
        let bit_indexes = (0..128).filter(|index| u128::from_be_bytes(id) >> index & 1 == 1);
        bit_indexes.fold(0, |image, index| image ^ self.columns[index])
    }

    fn compute_preimage(&self, image: u128) -> [u8; 16] {
        self.reduce_row((image, 0)).1.to_be_bytes()
    }

    /// Gaussian elimination.
    fn reduce_row(&self, mut row: (u128, u128)) -> (u128, u128) {
        for (bit_index, (image, id)) in self.basis.iter().enumerate().rev() {
            if row.0 >> bit_index & 1 == 1 {
                row = (row.0 ^ image, row.1 ^ id);
            }
        }
        row
    }
}

/// Removes the tag of `ciphertext` without checking it. Each damaged byte gives one wrong byte.
pub(super) fn decrypt_unverified(key: &AeadKey, nonce: Nonce, mut ciphertext: Vec<u8>) -> Vec<u8> {
    // Encryption is an XOR with the key stream, so it also decrypts.
    key.seal(nonce, &[], &mut ciphertext);
    ciphertext.truncate(ciphertext.len() - TAG_BYTES);
    ciphertext
}

/// It repeats `nonce`, so the result must never be stored or sent.
fn compute_tag(key: &AeadKey, nonce: Nonce, body_context: [[u8; 16]; 2], body: &[u8]) -> u128 {
    let mut sealed_body = [0; BODY_BYTES];
    key.seal_into(nonce, body_context.as_flattened(), body, &mut sealed_body);
    get_tag(&sealed_body)
}

fn get_tag(sealed_body: &[u8]) -> u128 {
    u128::from_be_bytes(*sealed_body.last_chunk().expect("a body ends with its tag"))
}
