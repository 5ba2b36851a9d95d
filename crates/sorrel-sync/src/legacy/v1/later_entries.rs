//! Reads the first slots that follow the one whose log this device has joined.
//!
//! The author of that log may have been removed in version 1, which only dormant members know. One of them
//! then starts another log, and this device would stay `synced` without that log's blobs.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sorrel_wire::mailbox::WriteOperation;

use super::backlog::Backlog;
use super::endorsement::{Candidate, Verdict};
use super::first_entry::{FirstEntry, UnverifiedEntry};
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::identity::{DeviceId, Identity, Secret};
use crate::base::storage::StorageResult;
use crate::roster::membership::get_slot_value;
use crate::roster::{Epoch, Roster};
use crate::transport::context::Context;
use crate::transport::request::Requests;

#[derive(Default)]
pub(crate) struct LaterEntries {
    /// `None` once no member of version 1 can start another log.
    watch: Cached<Option<Watch>>,
    step: Step,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Watch {
    /// It has the roster of version 1.
    pub(super) backlog: Backlog,
    pub(super) followed: Candidate,
    /// The attempt number of the first slot that is not judged yet.
    pub(super) attempt: u32,
    /// The members of version 1 that have neither answered in this log nor been removed from it.
    pub(super) silent_ids: BTreeSet<DeviceId>,
}

#[derive(Default)]
enum Step {
    #[default]
    Due,
    ReadSlot(Requests),
    ReadOverflow(Box<UnverifiedEntry>),
    /// A read since the last drain has found the slot empty.
    Checked,
}

impl LaterEntries {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        (self.watch).transfer_state(database, Singleton::LaterEntries, direction)
    }

    pub(super) fn start_watch(&mut self, watch: Watch) {
        *self.watch = Some(watch).filter(Watch::is_needed);
    }

    /// Returns whether the relay may have had an unread entry when the last drain ended.
    pub fn is_check_pending(&self) -> bool {
        self.watch.is_some() && !matches!(self.step, Step::Checked)
    }

    /// Records a full status of `holder_id` or of a copy of it, which therefore follows this log.
    pub fn record_answer(&mut self, holder_id: DeviceId) {
        if (self.watch.as_ref()).is_some_and(|watch| watch.silent_ids.contains(&holder_id)) {
            self.update_watch(|watch| {
                watch.silent_ids.remove(&holder_id);
            });
        }
    }

    /// Records that a member has removed `device_id` from this log, so its entries count for nothing.
    pub fn record_removal(&mut self, device_id: DeviceId) {
        self.update_watch(|watch| {
            watch.silent_ids.remove(&device_id);
            watch.followed.record_removal(device_id);
        });
    }

    /// Marks `roster` as forked, and returns true, if a member has started another log with this device.
    /// All mailboxes are drained, in this commit if `is_new_drain`.
    pub fn drive(
        &mut self,
        (identity, roster): (&Identity, &mut Roster),
        is_new_drain: bool,
        context: &mut Context,
    ) -> StorageResult<bool> {
        if is_new_drain {
            self.step = Step::Due;
        }
        while let Some(watch) = &*self.watch {
            let derive_slot = || FirstEntry::derive_slot(&watch.backlog, watch.attempt);
            let entry = match &mut self.step {
                Step::Checked => break,
                Step::Due => {
                    let address = derive_slot().get_address();
                    self.step = Step::ReadSlot(Requests::new(&address, WriteOperation::ReadSlot));
                    continue;
                }
                Step::ReadSlot(read) => {
                    let Some(mut responses) = read.poll(context) else {
                        break;
                    };
                    let Some(value) = responses.pop().and_then(get_slot_value) else {
                        self.step = Step::Checked;
                        break;
                    };
                    if let Some(entry) =
                        UnverifiedEntry::open(&value, &derive_slot(), &watch.backlog)
                    {
                        self.step = Step::ReadOverflow(Box::new(entry));
                        continue;
                    }
                    None
                }
                Step::ReadOverflow(entry) => {
                    if !entry.read_overflow(context) {
                        break;
                    }
                    Some(&**entry)
                }
            };
            let first_epoch = Epoch::load(roster.get_first_epoch(), &mut context.database)?;
            let own_secret = roster.create_welcome(&first_epoch).secret;
            let watch = self.watch.as_mut().expect("the loop has checked it");
            if entry.is_some_and(|entry| watch.is_superseded_by(entry, identity, &own_secret)) {
                *self.watch = None;
                roster.mark_forked();
                return Ok(true);
            }
            self.update_watch(|watch| watch.attempt += 1);
            self.step = Step::Due;
        }
        Ok(false)
    }

    fn update_watch(&mut self, update: impl FnOnce(&mut Watch)) {
        self.watch.take_if(|watch| {
            update(watch);
            !watch.is_needed()
        });
    }
}

impl Watch {
    fn is_needed(&self) -> bool {
        !self.silent_ids.is_empty() && !self.followed.exceeds_slot_limit(self.attempt)
    }

    /// `own_secret` is that of this device's first epoch.
    fn is_superseded_by(
        &mut self,
        entry: &UnverifiedEntry,
        identity: &Identity,
        own_secret: &Secret,
    ) -> bool {
        let (epoch, old_roster) = (entry.verify(identity, &self.backlog), &entry.old_roster);
        let Some(epoch) = epoch.filter(|epoch| old_roster.is_member(epoch.author)) else {
            return false;
        };
        // This entry's author has welcomed the device while it waited to be added to the earlier log.
        if self.followed.epoch.welcome.is_none() && epoch.get_secret() == Some(own_secret) {
            self.followed = Candidate::new(epoch, self.attempt);
            return false;
        }
        let verdict = (self.followed).judge_later_entry(&epoch, identity.device_id, old_roster);
        matches!(verdict, Verdict::Superseded)
    }
}
