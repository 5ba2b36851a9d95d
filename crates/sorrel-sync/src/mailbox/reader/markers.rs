//! Markers, by which a device notices that another copy of its storage has sent blobs.
//!
//! A device that only sends acks nothing, and no blob waits for a token in its own mailbox. Instead its
//! uploads to one peer leave a token in that peer's mailbox, which costs no further request. No blob is
//! `sent` without that upload. So the loss of the last confirmed marker also shows that the relay has lost blobs.

use sorrel_wire::ReaderToken;
use sorrel_wire::mailbox::{TokenUpdate, WriteOperation, WriteResponse};

use super::Source;
use super::checkpoint::CheckpointState;
use super::tokens::{TokenSession, TokenSet};
use crate::base::identity::{DeviceId, Identity};
use crate::base::storage::StorageResult;
use crate::roster::{Epoch, Roster};
use crate::transport::context::Context;
use crate::transport::request::Requests;
use crate::transport::session::Address;

/// The markers of one epoch. Each process reads them once, for each requested sync, and when the
/// epoch is over. Nothing waits for a [repeated read](Self::repeat_read).
pub(super) struct Markers {
    pub source: Source,
    /// The peer whose mailbox has them. `None` in a group of one.
    peer: Option<(DeviceId, Address, TokenSet)>,
    read: Option<Requests>,
    is_checked: bool,
    /// The last own record that precedes the session's token.
    marked_seq: Option<u64>,
    /// The counter of the last marker that was confirmed before the read.
    expected_counter: Option<u32>,
    /// That counter, if the read has found neither it nor a higher one.
    pub lost_counter: Option<u32>,
    /// The relay has answered a repeated read.
    pub is_rechecked: bool,
}

impl Markers {
    pub fn new(
        source: Source,
        owner: &Identity,
        roster: &Roster,
        checkpoint: &CheckpointState,
        context: &mut Context,
    ) -> StorageResult<Self> {
        let mut markers = Self {
            source,
            peer: None,
            read: None,
            is_checked: true,
            marked_seq: None,
            expected_counter: checkpoint.get_marker_counter(source.epoch),
            lost_counter: None,
            is_rechecked: false,
        };
        // The next member in ID order, so that each mailbox has the markers of one device.
        let member_ids = roster.iterate_members_of(source.epoch).map(|(id, _)| id);
        let peer_ids = member_ids.filter(|&id| id != source.owner_id);
        if let Some(peer_id) = peer_ids.min_by_key(|&id| (id < source.owner_id, id)) {
            let epoch = Epoch::load(source.epoch, &mut context.database)?;
            let address = roster.derive_address(&epoch, peer_id);
            let should_seal = source.is_final;
            let mut read = Requests::new(&address, WriteOperation::ReadMarkers { should_seal });
            read.poll(context);
            let token_set = TokenSet::new(owner, &address.mailbox_id);
            markers.peer = Some((peer_id, address, token_set));
            (markers.read, markers.is_checked) = (Some(read), false);
        }
        Ok(markers)
    }

    /// Reads them again after an interruption, in which the relay may have lost the last confirmed one.
    pub fn repeat_read(&mut self, checkpoint: &CheckpointState, context: &mut Context) {
        if let Some((_, address, _)) = self.peer.as_ref().filter(|_| self.read.is_none()) {
            let operation = WriteOperation::ReadMarkers { should_seal: false };
            self.read
                .insert(Requests::new(address, operation))
                .poll(context);
            self.expected_counter = checkpoint.get_marker_counter(self.source.epoch);
        }
    }

    /// Returns whether they have been read, and none is foreign.
    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    /// Returns whether the relay has failed to read them.
    pub fn is_unavailable(&self) -> bool {
        !self.is_checked && self.read.as_ref().is_some_and(Requests::has_failed)
    }

    /// Returns whether their read is open and has not failed.
    pub fn is_pending(&self) -> bool {
        !self.is_checked && self.read.as_ref().is_some_and(|read| !read.has_failed())
    }

    /// Returns whether a new subscription must repeat the read. Its answer may have been `Sealed`, and the
    /// session forgets an earlier connection's seal if the next slot is empty.
    pub fn needs_new_read(&self) -> bool {
        !self.is_checked && !self.is_unavailable()
    }

    /// Returns whether the relay has reported a foreign marker since the last commit.
    pub fn find_foreign(&mut self, context: &mut Context) -> StorageResult<bool> {
        let mut tokens = context.session.take_markers();
        if let Some(mut responses) = self.read.as_mut().and_then(|read| read.poll(context)) {
            self.read = None;
            // Otherwise the mailbox is sealed, and the final read follows.
            if let Some(WriteResponse::Markers(markers)) = responses.pop() {
                let counters = markers.iter().map(|&marker| self.decode_counter(marker));
                let max_counter = counters.max().flatten();
                self.lost_counter = self
                    .expected_counter
                    .filter(|&counter| max_counter < Some(counter));
                tokens.extend(markers);
                self.is_rechecked = std::mem::replace(&mut self.is_checked, true);
            }
        }
        match &mut self.peer {
            Some((.., token_set)) => token_set.find_foreign(tokens, &mut context.database),
            None => Ok(false),
        }
    }

    /// Returns the counter of `marker`, unless that is of another epoch or identity.
    pub fn decode_counter(&self, marker: ReaderToken) -> Option<u32> {
        let (.., token_set) = self.peer.as_ref()?;
        token_set.decode_counter(marker)
    }

    /// Returns the marker for an upload to `peer_id` of own records through `head_seq`, if it needs one.
    pub fn issue_marker(
        &mut self,
        peer_id: DeviceId,
        head_seq: u64,
        session: &mut TokenSession,
        context: &mut Context,
    ) -> StorageResult<Option<TokenUpdate>> {
        let Some((.., token_set)) = self.peer.as_mut().filter(|peer| peer.0 == peer_id) else {
            return Ok(None);
        };
        if self.marked_seq.replace(head_seq) != Some(head_seq) {
            token_set.advance_session(session, context)?;
        }
        Ok(Some(token_set.replace_tokens(session)))
    }
}
