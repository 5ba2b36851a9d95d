//! Write-once slots, with the states that an interrupted consensus round leaves behind.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use sorrel_wire::MailboxId;
use sorrel_wire::slot::SlotValue;

#[derive(Clone, Default)]
pub struct Slots {
    slots: BTreeMap<MailboxId, Slot>,
    /// The values that lost slots have had.
    lost_values: Vec<(MailboxId, SlotValue)>,
}

#[derive(Clone, Default)]
struct Slot {
    /// The values of failed claims. Any later round may choose one of them.
    proposals: Vec<SlotValue>,
    chosen_value: Option<SlotValue>,
}

impl Slots {
    /// Records a claim that has reached only a minority of the replicas.
    pub fn propose_value(&mut self, slot_id: MailboxId, value: SlotValue) {
        self.slots.entry(slot_id).or_default().proposals.push(value);
    }

    /// Returns the value that the slot has from now on.
    pub fn claim_slot(
        &mut self,
        slot_id: MailboxId,
        value: SlotValue,
        rng: &mut impl Rng,
    ) -> Option<SlotValue> {
        self.propose_value(slot_id, value);
        self.slots.get_mut(&slot_id)?.choose_value(rng)
    }

    pub fn lose_slots(&mut self, mut is_lost: impl FnMut(MailboxId) -> bool) {
        let lost_slots = self.slots.extract_if(.., |&slot_id, _| is_lost(slot_id));
        (self.lost_values)
            .extend(lost_slots.filter_map(|(id, slot)| Some((id, slot.chosen_value?))));
    }

    /// Returns whether a slot has had two values.
    pub fn has_conflict(&self) -> bool {
        let current = self.slots.iter();
        let current = current.filter_map(|(id, slot)| Some((id, slot.chosen_value.as_ref()?)));
        let lost = self.lost_values.iter().map(|(id, value)| (id, value));
        let mut values = BTreeMap::new();
        (current.chain(lost))
            .any(|(id, value)| values.insert(id, value).is_some_and(|other| other != value))
    }

    /// A read may miss the proposals, or complete the round of one.
    pub fn read_slot(&mut self, slot_id: MailboxId, rng: &mut impl Rng) -> Option<SlotValue> {
        let slot = self.slots.get_mut(&slot_id)?;
        match slot.chosen_value.is_some() || rng.random() {
            true => slot.choose_value(rng),
            false => None,
        }
    }
}

impl Slot {
    fn choose_value(&mut self, rng: &mut impl Rng) -> Option<SlotValue> {
        let proposals = std::mem::take(&mut self.proposals);
        if self.chosen_value.is_none() {
            self.chosen_value = proposals.choose(rng).cloned();
        }
        self.chosen_value.clone()
    }
}
