//! The messages of answers that their requester may not have read, for their release.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sorrel_wire::mailbox::RefusalReason;

use super::{Answer, Label, Transfers};
use crate::base::identity::DeviceId;
use crate::base::timers::{Timer, Timers};
use crate::message::RecordRange;
use crate::transport::outgoing::MessageKeys;

/// Most messages of an answer that stay releasable: four times a default mailbox.
const MAX_RELEASABLE_COUNT: usize = 1024;

/// An answer in the mailbox of an earlier epoch.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnreadAnswer {
    pub owner_id: DeviceId,
    pub epoch: u64,
    pub ranges: Vec<RecordRange>,
    pub messages: Vec<MessageKeys>,
}

impl Transfers {
    /// Forgets the requests of `previous_epoch`, and keeps the keys of their answers. A peer repeats its
    /// request after its drains. A push continues if its recipient satisfies `is_peer`.
    pub fn enter_epoch(&mut self, previous_epoch: u64, is_peer: impl Fn(DeviceId) -> bool) {
        self.partial_messages.clear();
        self.attachments.clear();
        for (owner_id, mut answer) in std::mem::take(&mut *self.answers) {
            if !answer.messages.is_empty() {
                self.retired_answers.push(UnreadAnswer {
                    owner_id,
                    epoch: previous_epoch,
                    ranges: answer.list_served_ranges(),
                    messages: std::mem::take(&mut answer.messages).into(),
                });
            }
            if answer.is_unfinished_push() && is_peer(owner_id) {
                self.answers.insert(owner_id, answer);
            }
        }
    }

    pub fn get_retired_answers(&self) -> &[UnreadAnswer] {
        &self.retired_answers
    }

    pub fn take_retired_answer(&mut self, index: usize) -> UnreadAnswer {
        self.retired_answers.remove(index)
    }

    /// Takes the retired answers for the devices that satisfy `is_removed`.
    pub fn take_answers_of_removed(
        &mut self,
        is_removed: impl Fn(DeviceId) -> bool,
    ) -> Vec<UnreadAnswer> {
        let answers = self
            .retired_answers
            .extract_if(.., |answer| is_removed(answer.owner_id));
        answers.collect()
    }

    /// Returns the ranges of the current answer for `peer_id`, if it has messages and has put that mailbox
    /// under pressure, or if `is_under_pressure`.
    pub fn list_filling_ranges(
        &self,
        peer_id: DeviceId,
        is_under_pressure: bool,
    ) -> Option<Vec<RecordRange>> {
        let answer = self.answers.get(&peer_id)?;
        let is_filling = is_under_pressure || answer.progress.has_filled_mailbox;
        let is_releasable = !answer.progress.has_attachment_range()
            && answer.messages.len() > self.count_attachment_messages(peer_id);
        (is_filling && is_releasable).then(|| answer.list_served_ranges())
    }

    /// Returns whether the answer for `peer_id` has met pressure or the quota, and has a complete message.
    /// The repair then advances even if a new epoch ends this answer.
    pub fn has_filling_answer(&self, peer_id: DeviceId) -> bool {
        let is_refused = self.refusals.get(&peer_id) == Some(&RefusalReason::MailboxQuota);
        let answer = self.answers.get(&peer_id);
        answer.is_some_and(|answer| is_refused || answer.progress.has_filled_mailbox)
            && self.count_confirmed_messages(peer_id) > 0
    }

    /// Returns the number of confirmed messages of the answer for `peer_id` that are not released.
    pub fn count_confirmed_messages(&self, peer_id: DeviceId) -> usize {
        let labels = self
            .uploads
            .get(&peer_id)
            .into_iter()
            .flat_map(|upload| upload.iterate_labels());
        let queued_count = labels
            .filter(|label| matches!(label, Label::Answer { .. }))
            .count()
            // A partly uploaded message may be unloaded.
            .max(self.partial_messages.contains_key(&peer_id).into());
        let answer = self.answers.get(&peer_id);
        answer.map_or(0, |answer| {
            answer.messages.len().saturating_sub(queued_count)
        })
    }

    /// Ends the answer for `peer_id`, and takes all but its first `kept_count` messages and its attachments for
    /// their release.
    pub fn truncate_answer(
        &mut self,
        peer_id: DeviceId,
        kept_count: usize,
        timers: &mut Timers,
    ) -> Vec<MessageKeys> {
        let kept_count = kept_count.max(self.count_attachment_messages(peer_id));
        let Some(answer) = self.answers.get_mut(&peer_id) else {
            return Vec::new();
        };
        answer.progress.has_filled_mailbox = false;
        if !answer.progress.ranges.is_empty() {
            answer.progress.ranges.clear();
            self.uploads.remove(&peer_id);
            self.partial_messages.remove(&peer_id);
            timers.start(Timer::Status(peer_id), Duration::ZERO);
        }
        answer.messages.split_off(kept_count).into()
    }
}

impl Answer {
    /// Stores the keys of a message before its upload, which a full mailbox may never let finish.
    pub(super) fn record_message(&mut self, keys: &MessageKeys) {
        if !self.messages.contains(keys) {
            self.messages.push_back(keys.clone());
        }
        if self.messages.len() > MAX_RELEASABLE_COUNT {
            self.messages.pop_front();
        }
    }

    fn list_served_ranges(&self) -> Vec<RecordRange> {
        let lacked = self.lacked.as_deref().unwrap_or_default();
        let ranges = self.request.ranges.iter().copied();
        Vec::from_iter(
            ranges.filter(|range| lacked.iter().all(|lacked| lacked.id != range.get_last_id())),
        )
    }
}
