//! The writes that begin an epoch, in a form that reveals no epoch's secret.
//!
//! A welcome passes the latest ones on. After relay data loss, the new member can then repeat the entries
//! from before it joined, although every device that had read them is gone.

use serde::{Deserialize, Serialize};
use sorrel_wire::mailbox::WriteOperation;
use sorrel_wire::slot::SlotValue;
use sorrel_wire::{WriteKey, codec};

use super::{ChangeId, Entry, Epoch, Roster, Slot};
use crate::base::database::{Database, Singleton};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::transport::request::Requests;
use crate::transport::session::Address;

#[derive(Serialize, Deserialize)]
pub(crate) struct Transition {
    /// The slots of the attempts before the entry's, whose values were invalid.
    invalid_slots: Vec<Slot>,
    slot: Slot,
    entry: Entry,
    /// The mailboxes of the previous epoch.
    write_keys: Vec<WriteKey>,
}

impl Transition {
    pub fn get_author(&self) -> DeviceId {
        self.entry.body.author
    }

    pub fn get_change_id(&self) -> ChangeId {
        self.entry.body.change_id
    }

    /// Returns the claim of each attempt's slot, and the value that the last one must have.
    pub fn build_claims(&self) -> (Requests, SlotValue) {
        let (mut requests, value) = (Requests::default(), self.slot.seal(&self.entry));
        for slot in &self.invalid_slots {
            requests.push(
                &slot.get_address(),
                WriteOperation::ClaimSlot(slot.seal(&())),
            );
        }
        let claim = WriteOperation::ClaimSlot(value.clone());
        requests.push(&self.slot.get_address(), claim);
        (requests, value)
    }

    /// Returns the read of the entry's slot, and the value that it must have.
    pub fn build_read(&self) -> (Requests, SlotValue) {
        let requests = Requests::new(&self.slot.get_address(), WriteOperation::ReadSlot);
        (requests, self.slot.seal(&self.entry))
    }

    pub fn build_seals(self) -> Requests {
        let mut requests = Requests::default();
        for write_key in self.write_keys {
            requests.push(&Address::new(write_key, None), WriteOperation::Seal);
        }
        requests
    }
}

impl Roster {
    /// Returns the oldest epoch whose beginning this device may be able to repeat.
    pub fn find_first_transition(&self, database: &mut Database) -> StorageResult<u64> {
        let inherited_count = load_inherited(database)?.len() as u64;
        // Without an inherited transition, it still repeats its own welcome.
        Ok((self.get_first_epoch() + 1)
            .saturating_sub(inherited_count.max(1))
            .max(1))
    }

    /// Returns the writes that began the epoch `number`, if this device knows them.
    pub fn load_transition(
        &self,
        number: u64,
        database: &mut Database,
    ) -> StorageResult<Option<Transition>> {
        if let Some(index) = self.get_first_epoch().checked_sub(number) {
            return Ok(load_inherited(database)?.into_iter().nth(index as usize));
        }
        let previous = Epoch::load(number - 1, database)?;
        let entry = Epoch::load(number, database)?.entry;
        Ok(entry.map(|(attempt, entry)| Transition {
            invalid_slots: (0..attempt).map(|index| previous.get_slot(index)).collect(),
            slot: previous.get_slot(attempt),
            entry,
            write_keys: (self.iterate_members_of(previous.number))
                .map(|(device_id, _)| self.derive_address(&previous, device_id).write_key)
                .collect(),
        }))
    }

    /// Lists the transitions from the epoch `number` backwards, as far as they fit `max_bytes`.
    pub(super) fn list_transitions(
        &self,
        number: u64,
        mut max_bytes: usize,
        database: &mut Database,
    ) -> StorageResult<Vec<Transition>> {
        let mut transitions = Vec::new();
        for number in (1..=number).rev() {
            let Some(transition) = self.load_transition(number, database)? else {
                break;
            };
            match max_bytes.checked_sub(codec::get_encoded_size(&transition)) {
                Some(remaining_bytes) => max_bytes = remaining_bytes,
                None => break,
            }
            transitions.push(transition);
        }
        Ok(transitions)
    }
}

/// Stores the transitions of a welcome: that of the device's first epoch, and then the earlier ones.
pub(crate) fn store_inherited(
    transitions: &Vec<Transition>,
    database: &mut Database,
) -> StorageResult {
    database.put(Singleton::InheritedTransitions.into(), transitions)
}

fn load_inherited(database: &mut Database) -> StorageResult<Vec<Transition>> {
    let transitions = database.get(Singleton::InheritedTransitions.into())?;
    Ok(transitions.unwrap_or_default())
}
