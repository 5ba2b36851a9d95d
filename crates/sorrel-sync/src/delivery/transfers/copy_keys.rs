//! The keys from which the cell IDs and the release keys of a record's copies follow.

use sorrel_wire::codec;

use crate::base::identities::Identities;
use crate::base::identity::{Identity, Secret};
use crate::base::record::RecordId;
use crate::base::shares::Dealer;
use crate::delivery::outbox::derive_original_keys;
use crate::history::{History, StoredRecord};
use crate::message::encode_record;
use crate::transport::outgoing::MessageKeys;

/// Returns the keys of the copies of `record` in the redeposit with the number `redeposit`, or of its originals.
///
/// An original whose secret is unknown has no keys: its cells stay until the owner reads them.
pub(crate) fn derive_copy_keys(
    record: &StoredRecord,
    redeposit: Option<u64>,
    identities: &Identities,
    history: &History,
) -> Vec<MessageKeys> {
    let identities = identities.get_all().iter();
    if let Some(number) = redeposit {
        return identities
            .map(|identity| derive_redeposit_keys(identity, number, record, history))
            .collect();
    }
    // The author's identity, and each later one, may have uploaded it.
    let dealers = identities.skip_while(|identity| identity.device_id != record.id.author);
    let secrets =
        dealers.map(|identity| Dealer::new(identity, record.id.position.hash).get_secret());
    let secrets = secrets.chain(record.secret.clone());
    secrets
        .map(|secret| derive_original_keys(record, history, secret))
        .collect()
}

/// Returns the keys of the message with which the redeposit `number` carries `record`.
pub(crate) fn derive_redeposit_keys(
    identity: &Identity,
    number: u64,
    record: &StoredRecord,
    history: &History,
) -> MessageKeys {
    let batch_bytes = encode_record(record.header, None, None).len();
    let secret = derive_redeposit_secret(identity, number, record.id);
    MessageKeys::new(secret, batch_bytes + history.count_content_bytes(record))
}

pub(super) fn derive_redeposit_secret(identity: &Identity, number: u64, id: RecordId) -> Secret {
    identity.derive_secret("redeposit", &codec::encode(&(number, id)))
}
