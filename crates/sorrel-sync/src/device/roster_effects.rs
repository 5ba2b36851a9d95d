//! The effects of a roster change on peers, streams and the device's own mailbox.

use std::time::Duration;

use rand::RngExt;

use super::Device;
use crate::database::Cached;
use crate::identity::{DeviceId, Secret};
use crate::link::Link;
use crate::message::MailboxAddress;
use crate::peer::{Custody, Obligation, Outbox, Peer, Repair, RosterNotice, Standing};
use crate::roster::Membership;
use crate::state::JoinProgress;
use crate::storage::Storage;
use crate::stream::Marks;

impl<S: Storage> Device<S> {
    /// Creates a link to each newly admitted device, so that its cells can be decrypted.
    pub(super) fn create_peers(&mut self) {
        for (peer_id, membership) in self.state.roster.iterate_devices() {
            let is_new =
                peer_id != self.identity.device_id && !self.state.peers.contains_key(&peer_id);
            if let Some(card) = self.state.roster.get_card(peer_id)
                && is_new
                && membership != Membership::Void
            {
                // A card with an invalid key makes a member that cannot be reached.
                let secret = self.identity.derive_shared_secret(card);
                let link = Link::new(secret.unwrap_or_else(|| Secret(self.rng.random())));
                let write_key = card.home_write_key.clone();
                let mailbox = MailboxAddress {
                    generation: 0,
                    write_key,
                };
                self.state.peers.insert(
                    peer_id,
                    Cached::new(Peer::new(link, mailbox, self.timers.now)),
                );
                self.keyring.clear();
            }
        }
    }

    /// Brings peers and streams in line with the roster. The group hears of the change at once if
    /// `is_urgent`; otherwise its author is telling everyone, and this device only follows up.
    pub(super) fn apply_roster_change(&mut self, is_urgent: bool) {
        self.create_peers();
        let is_joining = self.state.iterate_recipients().next().is_none()
            && self.state.core.progress == JoinProgress::AwaitingHeads;
        let mut has_removal = false;
        for peer_id in self.state.peers.keys().copied().collect::<Vec<_>>() {
            match (
                self.state.roster.is_member(peer_id),
                self.state.peers[&peer_id].standing,
            ) {
                (true, Standing::Member | Standing::Leaving)
                | (false, Standing::Removed { .. } | Standing::Retired) => {}
                (true, _) => self.admit_peer(peer_id),
                (false, _) => {
                    self.expel_peer(peer_id);
                    has_removal = true;
                }
            }
        }
        let has_removal = has_removal && !is_joining && self.is_member();
        if has_removal {
            self.move_mailbox();
        }
        for peer_id in self.state.list_recipient_ids() {
            if has_removal {
                let peer = self.state.get_peer_mut(peer_id);
                peer.link.require_rekey();
                peer.exchange.roster_notice = RosterNotice::Unsent;
            }
            let delay = if is_urgent {
                Duration::ZERO
            } else {
                self.draw_ack_delay()
            };
            self.schedule_status(peer_id, delay);
        }
        self.update_cutoffs();
        self.cancel_control_requests();
        self.keyring.clear();
        self.schedule_urgent_review();
        self.is_idle = false;
    }

    fn admit_peer(&mut self, peer_id: DeviceId) {
        let (own_id, sent_seq) = (self.get_own_branch_id(), self.state.core.sent_seq);
        let earlier_ids = self.state.list_recipient_ids();
        for id in self.state.list_branch_ids() {
            // History has no copies in the new member's mailbox, as if they had been released. Own
            // records without a second holder are the exception: if this device were lost, the new
            // member could not read the later blobs that are reported sent to it.
            let branch = self.state.get_branch_mut(id);
            let history_seq = match id == own_id {
                true => (earlier_ids.iter())
                    .map(|&member_id| branch.get_marks(member_id).acknowledged)
                    .fold(0, u64::max)
                    .min(sent_seq),
                false => {
                    branch.find_least_mark(earlier_ids.iter().copied(), |marks| marks.acknowledged)
                }
            };
            let marks = branch.marks.entry(peer_id).or_default();
            marks.released = marks.released.max(history_seq);
            (marks.released_here, marks.final_seq) = (marks.released, None);
        }
        let generation = self.state.core.mailboxes.generation;
        let peer = self.state.get_peer_mut(peer_id);
        // It may not know this device yet, and its adder may not have known of a removal.
        peer.exchange.roster_notice = RosterNotice::Unsent;
        // A peer whose removal turned out void may still write to the mailbox that it last heard of.
        if std::mem::replace(&mut peer.standing, Standing::Member) == Standing::New {
            peer.exchange.announced_generation = generation;
        }
        peer.outbox.owed_after_seq = sent_seq;
        peer.exchange.history_seq.get_or_insert(sent_seq);
        (peer.exchange.poll, peer.exchange.full) = (Obligation::Unsent, Obligation::Unsent);
    }

    fn expel_peer(&mut self, peer_id: DeviceId) {
        let since = self.timers.now;
        let peer = self.state.get_peer_mut(peer_id);
        let was_member = peer.standing != Standing::New;
        peer.standing = Standing::Removed { since };
        (peer.outbox, peer.repair) = (Outbox::default(), Repair::default());
        peer.custody = Custody {
            has_redeposit: peer.custody.has_redeposit,
            ..Custody::default()
        };
        peer.exchange.is_home_copy_due = false;
        for id in self
            .state
            .list_branch_ids()
            .into_iter()
            .filter(|_| was_member)
        {
            let branch = self.state.get_branch_mut(id);
            let marks = Marks {
                final_seq: Some(branch.head.seq),
                ..branch.get_marks(peer_id)
            };
            branch.marks.insert(peer_id, marks);
        }
    }
}
