//! Lets a copy recognize a send that its original has made after the backup.
//!
//! Only the original stores that idempotency key. But the payload hash of its record follows from the
//! author's secret, the key and the bytes, so the copy indexes the records of its earlier IDs by that hash.

use sorrel_wire::codec;
use sorrel_wire::keys::derive_bytes;

use crate::components::Components;
use crate::database::{Database, Key, Table};
use crate::history::ArrivedRecord;
use crate::identities::Identities;
use crate::identity::Identity;
use crate::record::{BlobId, PayloadHash, compute_payload_hash, derive_keyed_salt};
use crate::storage::StorageResult;

/// Indexes those of `records` that an earlier ID of this storage has signed.
pub(crate) fn index_records(
    records: &[ArrivedRecord],
    identities: &Identities,
    database: &mut Database,
) -> StorageResult {
    for identity in iterate_earlier_identities(identities) {
        let (sender, author_key) = (identity.device_id, &identity.public_identity.verifying_key);
        for (record, _) in records {
            if record.id.author == sender && record.header.verify(&record.payload_hash, author_key)
            {
                let seq = record.id.position.seq;
                database.put(
                    derive_payload_key(identity, &record.payload_hash),
                    &BlobId { sender, seq },
                )?;
            }
        }
    }
    Ok(())
}

/// Returns the blob that an earlier ID has sent with `key` and `data`, if every member has acknowledged it.
///
/// The outbox does not upload that blob, so it could not make any other one `sent`. A record on a later
/// branch is ignored, because its [`BlobId`] may name another blob of this storage.
///
/// Once a later ID has sent a blob, the two histories differ. A restored counter may then yield the same
/// `key` and `data` for a new send, which must follow that blob.
pub(crate) fn find_delivered_blob(
    components: &Components,
    key: &str,
    data: &[u8],
    database: &mut Database,
) -> StorageResult<Option<BlobId>> {
    let history = &components.history;
    let pairs = components.outbox.get_streams().windows(2).rev();
    for pair in pairs.take_while(|pair| pair[1].get_head_seq(history) == 0) {
        let (own_stream, branch_id) = (&pair[0], pair[0].get_branch_id());
        let Some(identity) = components
            .identities
            .find_newest(|id| id == own_stream.sender)
        else {
            continue;
        };
        let acknowledged_seq = own_stream.find_acknowledged_seq(history);
        let seqs = own_stream.get_head_seq(history) + 1
            ..=acknowledged_seq.min(history.get_head_seq(branch_id));
        if seqs.is_empty() {
            continue;
        }
        let payload_hash = compute_payload_hash(&derive_keyed_salt(identity, key, data), data);
        let stream = history.get_stream_of(branch_id);
        if let Some(id) = database.get::<BlobId>(derive_payload_key(identity, &payload_hash))?
            && seqs.contains(&id.seq)
            && stream.read_record(0, id.seq, database)?.payload_hash == payload_hash
        {
            return Ok(Some(id));
        }
    }
    Ok(None)
}

/// Records that the app has a receipt for the original's blob `id`.
pub(crate) fn record_repeat(id: BlobId, database: &mut Database) -> StorageResult {
    database.put(derive_repeat_key(id), &id)
}

pub(crate) fn is_repeated(id: BlobId, database: &mut Database) -> StorageResult<bool> {
    Ok(database.get(derive_repeat_key(id))? == Some(id))
}

fn iterate_earlier_identities(identities: &Identities) -> impl Iterator<Item = &Identity> {
    identities.get_all().iter().rev().skip(1)
}

/// The hash is keyed, because storage keys may be visible in an encrypted store.
fn derive_payload_key(author: &Identity, payload_hash: &PayloadHash) -> Key {
    let secret = author.derive_secret("original send", payload_hash);
    Key::new(Table::SendKey).with_bytes(&derive_bytes::<16>("original send index", &[&secret.0]))
}

fn derive_repeat_key(id: BlobId) -> Key {
    let hash = derive_bytes::<16>("repeated send index", &[&codec::encode(&id)]);
    Key::new(Table::SendKey).with_bytes(&hash)
}
