//! Markers, by which a device notices that another copy of its storage has sent blobs.
//!
//! A device that only sends acks nothing, and no blob waits for a token in its own mailbox. Instead its
//! uploads to one peer leave a token in that peer's mailbox, which costs no further request. No blob is
//! `sent` without that upload.

use sorrel_wire::mailbox::{TokenUpdate, WriteOperation, WriteResponse};

use super::Source;
use super::tokens::{TokenSession, TokenSet};
use crate::base::identity::{DeviceId, Identity};
use crate::base::storage::StorageResult;
use crate::roster::{Epoch, Roster};
use crate::transport::context::Context;
use crate::transport::request::Requests;

/// The markers of one epoch. Each process reads them once, for each requested sync, and when the
/// epoch is over.
pub(super) struct Markers {
    pub source: Source,
    /// The peer whose mailbox has them. `None` in a group of one.
    peer: Option<(DeviceId, TokenSet)>,
    read: Option<Requests>,
    is_checked: bool,
    /// The last own record that precedes the session's token.
    marked_seq: Option<u64>,
}

impl Markers {
    pub fn new(
        source: Source,
        owner: &Identity,
        roster: &Roster,
        context: &mut Context,
    ) -> StorageResult<Self> {
        let mut markers = Self {
            source,
            peer: None,
            read: None,
            is_checked: true,
            marked_seq: None,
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
            markers.peer = Some((peer_id, TokenSet::new(owner, &address.mailbox_id)));
            (markers.read, markers.is_checked) = (Some(read), false);
        }
        Ok(markers)
    }

    /// Returns whether they have been read, and none is foreign.
    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    /// Returns whether the relay has failed to read them.
    pub fn is_unavailable(&self) -> bool {
        self.read.as_ref().is_some_and(Requests::has_failed)
    }

    /// Returns whether their read is open and has not failed.
    pub fn is_pending(&self) -> bool {
        self.read.as_ref().is_some_and(|read| !read.has_failed())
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
                tokens.extend(markers);
                self.is_checked = true;
            }
        }
        match &mut self.peer {
            Some((_, token_set)) => token_set.find_foreign(tokens, &mut context.database),
            None => Ok(false),
        }
    }

    /// Returns the marker for an upload to `peer_id` of own records through `head_seq`, if it needs one.
    pub fn issue_marker(
        &mut self,
        peer_id: DeviceId,
        head_seq: u64,
        session: &mut TokenSession,
        context: &mut Context,
    ) -> StorageResult<Option<TokenUpdate>> {
        let Some((_, token_set)) = self.peer.as_mut().filter(|peer| peer.0 == peer_id) else {
            return Ok(None);
        };
        if self.marked_seq.replace(head_seq) != Some(head_seq) {
            token_set.advance_session(session, context)?;
        }
        Ok(Some(token_set.replace_tokens(session)))
    }
}
