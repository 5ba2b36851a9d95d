//! Decides whether a member may follow the first entry of another device.
//!
//! That author may have been removed without this device's knowledge. A member that knows of the removal,
//! and that the entry lacks, cannot join the entry's log, and would start another in the next free slot. So
//! this device first *endorses* the entry: it proposes the same epoch 0 in that slot. The slot's loser then
//! joins the log of its winner.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::first_entry::FirstEpoch;
use super::roster::Roster as OldRoster;
use crate::base::identity::DeviceId;
use crate::base::limits::MAX_GROUP_DEVICES;

/// Most slots that are read after the candidate's. A removed device can fill any number.
const MAX_LATER_SLOT_COUNT: u32 = 2 * MAX_GROUP_DEVICES as u32;

/// The first entry of a member, while a later one may supersede it.
#[derive(Serialize, Deserialize)]
pub(super) struct Candidate {
    pub epoch: FirstEpoch,
    /// The attempt number of its slot.
    attempt: u32,
    /// The devices that the entry or one of its endorsements lists as removed.
    removed_ids: BTreeSet<DeviceId>,
}

/// What the entry of a member in a later slot means for the [`Candidate`].
pub(super) enum Verdict {
    /// It is this device's endorsement.
    Endorsed,
    /// It starts another log with this device, because the candidate's author was removed.
    Superseded,
    Unchanged,
}

impl Candidate {
    pub fn new(epoch: FirstEpoch, attempt: u32) -> Self {
        Self {
            removed_ids: epoch.removed_ids.iter().copied().collect(),
            epoch,
            attempt,
        }
    }

    pub fn exceeds_slot_limit(&self, attempt: u32) -> bool {
        attempt > self.attempt + MAX_LATER_SLOT_COUNT
    }

    pub fn record_removal(&mut self, device_id: DeviceId) {
        self.removed_ids.insert(device_id);
    }

    /// `old_roster` has the author of `later` as a member.
    pub fn judge_later_entry(
        &mut self,
        later: &FirstEpoch,
        own_id: DeviceId,
        old_roster: &OldRoster,
    ) -> Verdict {
        if later.get_secret() == self.epoch.get_secret() {
            self.removed_ids.extend(&later.removed_ids);
            return match later.author == own_id {
                true => Verdict::Endorsed,
                false => Verdict::Unchanged,
            };
        }
        let is_superseded = later.welcome.is_some()
            && later.removed_ids.contains(&self.epoch.author)
            && !self.may_be_removed(later.author, old_roster);
        match is_superseded {
            true => Verdict::Superseded,
            false => Verdict::Unchanged,
        }
    }

    /// Returns whether the candidate's members may have removed `device_id`, or one of the adders that lead
    /// from it to them.
    fn may_be_removed(&self, device_id: DeviceId, old_roster: &OldRoster) -> bool {
        let additions = old_roster.list_additions(device_id);
        let adder_ids = additions.iter().map(|addition| addition.author);
        let mut ids = [device_id].into_iter().chain(adder_ids);
        let is_removed = |id: &DeviceId| self.removed_ids.contains(id);
        let known_id = ids.find(|id| is_removed(id) || self.epoch.members.contains_key(id));
        !self.epoch.has_all_removals || known_id.is_none_or(|id| is_removed(&id))
    }
}
