//! The slots in which a device publishes its first ticket, and the successor of one that it revokes.
//!
//! A status carries them too, but a restored backup cannot read a status that its original
//! has acked. Each epoch has a sequence of slots per member, which only that epoch's members can find.

use std::ops::RangeInclusive;

use sorrel_wire::mailbox::{WriteOperation, WriteResponse};
use sorrel_wire::notifier::{MAX_TICKET_BYTES, WakeTicket};

use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::roster::{Epoch, Slot};
use crate::transport::context::Context;
use crate::transport::request::Requests;

/// Most slots per member and epoch. It bounds the requests if a faulty member fills them.
const MAX_SLOT_COUNT: u32 = 256;

/// Claims the first free slot of `owner_id` in `epoch` for `ticket`, unless an earlier one has it.
pub(super) struct Publication {
    pub ticket: WakeTicket,
    /// `None` once the publication has ended.
    request: Option<SlotRequest>,
}

/// Reads the slots of a peer, newest epoch first, to find its last published ticket.
pub(super) struct Lookup {
    /// The ticket that the notifier has rejected, if this device has one.
    pub invalid_ticket: Option<WakeTicket>,
    /// The newest ticket in the slots that were read.
    pub found_ticket: Option<WakeTicket>,
    first_epoch: u64,
    request: SlotRequest,
}

#[derive(Clone, Copy)]
struct SlotId {
    owner_id: DeviceId,
    epoch: u64,
    index: u32,
}

struct SlotRequest {
    id: SlotId,
    slot: Slot,
    requests: Requests,
}

enum SlotContent {
    Empty,
    /// `None` for a value that is no valid ticket.
    Value(Option<WakeTicket>),
}

impl Publication {
    pub fn new(
        owner_id: DeviceId,
        epoch: u64,
        ticket: WakeTicket,
        context: &mut Context,
    ) -> StorageResult<Self> {
        let request = SlotRequest::new(SlotId::new(owner_id, epoch), Some(&ticket), context)?;
        Ok(Self {
            ticket,
            request: Some(request),
        })
    }

    pub fn has_ended(&self) -> bool {
        self.request.is_none()
    }

    /// Returns whether a claim is unanswered, and the relay has neither failed nor refused it.
    pub fn is_busy(&self) -> bool {
        (self.request.as_ref()).is_some_and(|request| !request.requests.has_failed())
    }

    pub fn poll(&mut self, context: &mut Context) -> StorageResult {
        while let Some(request) = &mut self.request
            && let Some(content) = request.poll(context)
        {
            let is_published =
                matches!(content, SlotContent::Value(Some(ticket)) if ticket == self.ticket);
            let next_id = request.id.find_successor().filter(|_| !is_published);
            self.request = next_id
                .map(|id| SlotRequest::new(id, Some(&self.ticket), context))
                .transpose()?;
        }
        Ok(())
    }
}

impl Lookup {
    pub fn new(
        owner_id: DeviceId,
        epochs: &RangeInclusive<u64>,
        invalid_ticket: Option<WakeTicket>,
        context: &mut Context,
    ) -> StorageResult<Self> {
        Ok(Self {
            invalid_ticket,
            found_ticket: None,
            first_epoch: *epochs.start(),
            request: SlotRequest::new(SlotId::new(owner_id, *epochs.end()), None, context)?,
        })
    }

    pub fn has_failed(&self) -> bool {
        self.request.requests.has_failed()
    }

    /// Returns whether `found_ticket` is final.
    pub fn poll(&mut self, context: &mut Context) -> StorageResult<bool> {
        while let Some(content) = self.request.poll(context) {
            let id = self.request.id;
            let next_id = match content {
                SlotContent::Value(ticket) => {
                    self.found_ticket = ticket.or(self.found_ticket.take());
                    id.find_successor()
                }
                SlotContent::Empty => (self.found_ticket.is_none() && id.epoch > self.first_epoch)
                    .then(|| SlotId::new(id.owner_id, id.epoch - 1)),
            };
            let Some(next_id) = next_id else {
                return Ok(true);
            };
            self.request = SlotRequest::new(next_id, None, context)?;
        }
        Ok(false)
    }
}

impl SlotId {
    /// Returns the first slot of `owner_id` in `epoch`.
    fn new(owner_id: DeviceId, epoch: u64) -> Self {
        Self {
            owner_id,
            epoch,
            index: 0,
        }
    }

    fn find_successor(self) -> Option<Self> {
        let index = self.index + 1;
        (index < MAX_SLOT_COUNT).then_some(Self { index, ..self })
    }
}

impl SlotRequest {
    /// Claims the slot for `ticket`, or reads it if `ticket` is `None`.
    fn new(id: SlotId, ticket: Option<&WakeTicket>, context: &mut Context) -> StorageResult<Self> {
        let epoch = Epoch::load(id.epoch, &mut context.database)?;
        let slot = epoch.get_ticket_slot(id.owner_id, id.index);
        let operation = ticket.map_or(WriteOperation::ReadSlot, |ticket| {
            WriteOperation::ClaimSlot(slot.seal(ticket))
        });
        let requests = Requests::new(&slot.get_address(), operation);
        Ok(Self { id, slot, requests })
    }

    fn poll(&mut self, context: &mut Context) -> Option<SlotContent> {
        let Some(WriteResponse::Slot(Some(value))) = self.requests.poll(context)?.pop() else {
            return Some(SlotContent::Empty);
        };
        let is_valid = |ticket: &WakeTicket| ticket.ciphertext.len() <= MAX_TICKET_BYTES;
        Some(SlotContent::Value(self.slot.open(&value).filter(is_valid)))
    }
}
