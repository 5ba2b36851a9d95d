//! A *pack* is one blob with many small items, which share its signature and its cells.
//!
//! It is [`MAGIC`], its index in its call, and then each item after its length. The index makes the packs of
//! one call differ, because equal bytes under one key would count as a repeated send.

use bytes::{Buf, Bytes};
use sorrel_wire::codec;

/// Size above which a pack takes no further item. The relay pushes blobs of this size before larger ones.
const MAX_PACK_BYTES: usize = 24_000;

/// It is not UTF-8, so no text starts with it. The last byte is the format version.
const MAGIC: [u8; 5] = *b"\xffSPK\x01";

/// Why [`unpack_blob`] has failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum UnpackError {
    /// The blob does not start like a pack.
    #[error("the blob is not a pack")]
    NotPacked,
    /// The pack has several items, and is larger than any such pack of `send_packed`.
    #[error(
        "a pack of several items has pack_bytes={pack_bytes}, expected at most {MAX_PACK_BYTES}"
    )]
    TooLarge {
        /// The size of the blob.
        pack_bytes: usize,
    },
    /// An item exceeds the blob.
    #[error("the pack is truncated at item_index={item_index}")]
    Truncated {
        /// Counts from 0.
        item_index: usize,
    },
}

/// Returns the items of a blob from [`Device::send_packed`](crate::Device::send_packed), in order.
pub fn unpack_blob(mut data: Bytes) -> Result<Vec<Bytes>, UnpackError> {
    let pack_bytes = data.len();
    let mut unread = data.strip_prefix(&MAGIC).ok_or(UnpackError::NotPacked)?;
    codec::decode_next::<u32>(&mut unread).map_err(|_| UnpackError::NotPacked)?;
    data.advance(data.len() - unread.len());
    let mut items = Vec::new();
    while !data.is_empty() {
        // Otherwise each of 16 million zeros would be an item.
        if !items.is_empty() && pack_bytes > MAX_PACK_BYTES {
            return Err(UnpackError::TooLarge { pack_bytes });
        }
        let (mut unread, item_index) = (&data[..], items.len());
        let item_bytes = codec::decode_next::<usize>(&mut unread).ok();
        let item_bytes = item_bytes.filter(|&item_bytes| item_bytes <= unread.len());
        let item_bytes = item_bytes.ok_or(UnpackError::Truncated { item_index })?;
        data.advance(data.len() - unread.len());
        items.push(data.split_to(item_bytes));
    }
    Ok(items)
}

/// An item that exceeds [`MAX_PACK_BYTES`] gets a pack of its own.
pub(crate) fn pack_items(items: &[Bytes]) -> Vec<Bytes> {
    let mut packs = Vec::<Vec<u8>>::new();
    for item in items {
        let entry_bytes = codec::get_encoded_size(item);
        if (packs.last()).is_none_or(|pack| pack.len() + entry_bytes > MAX_PACK_BYTES) {
            packs.push(codec::encode(&(MAGIC, packs.len())));
        }
        codec::encode_into(item, packs.last_mut().expect("a pack has room"));
    }
    packs.into_iter().map(Bytes::from).collect()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn unpacks_the_packed_items_in_order() {
        let rng = &mut StdRng::seed_from_u64(1);
        for max_bytes in [1, 200, 30_000] {
            let items = Vec::from_iter(
                (0..1000).map(|_| Bytes::from(vec![rng.random(); rng.random_range(0..max_bytes)])),
            );
            let mut unpacked = Vec::new();
            for pack in pack_items(&items) {
                let pack_items = unpack_blob(pack.clone()).unwrap();
                assert!(pack.len() <= MAX_PACK_BYTES || pack_items.len() == 1);
                unpacked.extend(pack_items);
            }
            assert_eq!(unpacked, items);
        }
    }

    #[test]
    fn rejects_several_items_above_the_size_of_a_pack() {
        let build_pack =
            |pack_bytes: usize| [&MAGIC[..], &vec![0; pack_bytes - MAGIC.len()]].concat();
        assert!(unpack_blob(build_pack(MAX_PACK_BYTES).into()).is_ok());
        let pack_bytes = MAX_PACK_BYTES + 1;
        assert_eq!(
            unpack_blob(build_pack(pack_bytes).into()),
            Err(UnpackError::TooLarge { pack_bytes })
        );
    }

    #[test]
    fn keeps_the_format_of_version_1() {
        let items = [Bytes::from("ab"), Bytes::new()];
        assert_eq!(pack_items(&items), [&b"\xffSPK\x01\0\x02ab\0"[..]]);
    }

    #[test]
    fn rejects_other_blobs_and_truncated_packs() {
        for (data, expected) in [
            (&b"note"[..], UnpackError::NotPacked),
            (b"\xffSPK\x01", UnpackError::NotPacked),
            (
                b"\xffSPK\x01\0\x03ab",
                UnpackError::Truncated { item_index: 0 },
            ),
            (
                b"\xffSPK\x01\0\0\xff",
                UnpackError::Truncated { item_index: 1 },
            ),
        ] {
            assert_eq!(unpack_blob(data.into()), Err(expected));
        }
    }
}
