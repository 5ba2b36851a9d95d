//! The end of a group whose log has forked after the relay lost a slot.

use std::collections::BTreeMap;

use sorrel_sync::SyncState;

use super::{DeviceHandle, Oracle, Violation};

impl Oracle {
    /// Requires that all devices in the group report the fork, unless only one branch is left and none
    /// does. `states` has the state of every running process.
    pub fn check_fork_reports(
        &mut self,
        states: &[(DeviceHandle, SyncState)],
    ) -> Result<(), Violation> {
        let is_in_group = |(_, state): &&(DeviceHandle, SyncState)| {
            !matches!(state, SyncState::Removed | SyncState::NotInGroup)
        };
        let (mut mailbox_ids, mut has_evidence) = (BTreeMap::new(), false);
        for (device, state) in states.iter().filter(is_in_group) {
            has_evidence |= *state == SyncState::Forked;
            let mailboxes = self.inspect(*device).list_mailbox_ids();
            for (epoch, owner_id, mailbox_id) in mailboxes.expect("the disk is intact") {
                let previous_id = mailbox_ids.insert((epoch, owner_id), mailbox_id);
                has_evidence |= previous_id.is_some_and(|id| id != mailbox_id);
            }
        }
        let mut states = states.iter().filter(is_in_group);
        match states.find(|(_, state)| has_evidence && *state != SyncState::Forked) {
            Some((device, state)) => Err(Violation::Unsettled {
                device: *device,
                state: format!("{state:?} on a forked log"),
            }),
            None => Ok(()),
        }
    }
}
