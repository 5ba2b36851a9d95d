//! The idempotency keys of the blobs that this client has accepted, until they are delivered.
//!
//! A deletion erases a blob's key from the storage, and an app may still wait for its events by that key.

use std::collections::BTreeMap;

use sorrel_sync::{DeviceId, Event};

use crate::ClientEvent;

/// Beyond this, the oldest keys are forgotten. A dormant member delays every `Delivered`.
const MAX_KEY_COUNT: usize = 65_536;

#[derive(Default)]
pub(super) struct AcceptedKeys(BTreeMap<(u64, DeviceId), String>);

impl AcceptedKeys {
    /// Records the key of a new blob, or gives `event` the key that the storage has erased.
    pub fn apply_event(&mut self, event: &mut ClientEvent) {
        match event {
            ClientEvent::Accepted {
                key: Some(key),
                receipt,
            } if !receipt.is_repeat => {
                if self.0.len() == MAX_KEY_COUNT {
                    self.0.pop_first();
                }
                self.0.insert((receipt.seq, receipt.sender), key.clone());
            }
            ClientEvent::Device(Event::Sent {
                sender,
                seq,
                key: key @ None,
            }) => {
                *key = self.0.get(&(*seq, *sender)).cloned();
            }
            ClientEvent::Device(Event::Delivered { sender, seq, key }) => {
                *key = self.0.remove(&(*seq, *sender)).or(key.take());
            }
            _ => {}
        }
    }
}
