//! Versioned values in the store's metadata.

use serde::Serialize;
use serde::de::DeserializeOwned;
use sorrel_store::{LogPosition, Store, StoreError};
use sorrel_wire::codec;

const FORMAT_VERSION: u8 = 1;

pub fn load_value<T: DeserializeOwned>(
    store: &dyn Store,
    key: &str,
) -> Result<Option<T>, StoreError> {
    let Some(bytes) = store.get_metadata(key.as_bytes()) else {
        return Ok(None);
    };
    match codec::decode(bytes) {
        Ok((FORMAT_VERSION, value)) => Ok(Some(value)),
        _ => Err(StoreError::Incompatible {
            detail: format!("metadata key={key} is not in format_version={FORMAT_VERSION}"),
        }),
    }
}

pub fn save_value<T: Serialize>(
    store: &mut dyn Store,
    key: &str,
    value: &T,
) -> Result<LogPosition, StoreError> {
    let bytes = codec::encode(&(FORMAT_VERSION, value));
    store.set_metadata(key.as_bytes(), Some(&bytes))
}
