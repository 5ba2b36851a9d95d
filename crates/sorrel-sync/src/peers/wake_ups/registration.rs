//! The device's own push endpoint, and its ticket, which full statuses carry to the peers.

use rand::RngExt;
use serde::{Deserialize, Serialize};
use sorrel_wire::notifier::{
    MAX_TICKET_BYTES, NotifierOperation, NotifierOutcome, PushEndpoint, PushRejection, TicketId,
    WakeTicket,
};
use sorrel_wire::relay_key::RelayPublicKey;

use super::call::{Call, CallResult};
use super::ticket_slots::Publication;
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::storage::StorageResult;
use crate::base::time::{Backoff, Instant};
use crate::base::timers::Timer;
use crate::base::timing::{MIN_TICKET_RENEWAL_DELAY, NOTIFIER_BACKOFF};
use crate::roster::group::Group;
use crate::transport::context::Context;

/// How far the last change of the push endpoint has come.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum PushState {
    /// The device has no endpoint.
    #[default]
    Unset,
    /// The change waits for the notifier, and is retried across restarts.
    Pending,
    /// The notifier has accepted the endpoint.
    Registered,
    /// It has not. An earlier endpoint stays in use.
    Rejected(PushRejection),
}

#[derive(Default)]
pub(crate) struct Registration {
    stored: Cached<StoredRegistration>,
    /// This ID has got its first ticket of a notifier key or has removed its endpoint, and no ticket has been
    /// published since.
    is_publication_due: Cached<bool>,
    /// Boxed, because most devices never have one.
    call: Option<Box<(Call, Step)>>,
    publication: Option<Box<Publication>>,
    backoff: Backoff,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredRegistration {
    /// It replaces `active` once the notifier has accepted it.
    requested: Option<PushEndpoint>,
    rejection: Option<PushRejection>,
    active: Option<ActiveTicket>,
    /// The peers have yet to be sent the current ticket, or its absence.
    is_unannounced: bool,
    /// Earlier tickets that peers were given. Each took an answer of the notifier, so they are few.
    obsolete: Vec<(RelayPublicKey, TicketId)>,
}

#[derive(Serialize, Deserialize)]
struct ActiveTicket {
    endpoint: PushEndpoint,
    ticket: WakeTicket,
    /// `None` in a copy, which must not revoke its original's tickets.
    id: Option<TicketId>,
    /// A removed member has the ticket.
    is_exposed: bool,
    renew_at: Instant,
}

enum Step {
    GetKey,
    Register(RelayPublicKey, PushEndpoint, TicketId),
    Revoke(TicketId),
}

impl Registration {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.is_publication_due
            .transfer_state(database, Singleton::DuePublication, direction)?;
        self.stored
            .transfer_state(database, Singleton::PushRegistration, direction)
    }

    pub fn get_ticket(&self) -> Option<&WakeTicket> {
        Some(&self.stored.active.as_ref()?.ticket)
    }

    pub fn get_state(&self) -> PushState {
        let stored = &*self.stored;
        match (&stored.requested, stored.rejection, &stored.active) {
            (Some(_), ..) => PushState::Pending,
            (None, Some(reason), _) => PushState::Rejected(reason),
            (None, None, Some(_)) => PushState::Registered,
            (None, None, None) if stored.obsolete.is_empty() => PushState::Unset,
            (None, None, None) => PushState::Pending,
        }
    }

    pub fn has_endpoint(&self) -> bool {
        self.stored.requested.is_some() || self.stored.active.is_some()
    }

    pub fn has_obsolete_ticket(&self) -> bool {
        !self.stored.obsolete.is_empty()
    }

    /// Returns whether a request is in flight, and is no retry.
    pub fn is_busy(&self) -> bool {
        self.call.is_some() && !self.backoff.has_failed() || self.is_publishing()
    }

    /// Publishes the current ticket for restored peers, if it is the first of its key or succeeds an obsolete or revoked one.
    pub fn publish_ticket(&mut self, group: &Group, context: &mut Context) -> StorageResult {
        let Some(ticket) = self.find_successor_ticket() else {
            self.publication = None;
            return Ok(());
        };
        let ticket = ticket.clone();
        let publication = match self.publication.take() {
            Some(publication) if publication.ticket == ticket => publication,
            _ => Publication::new(group.own_id, group.epoch, ticket, context)?.into(),
        };
        let publication = self.publication.insert(publication);
        publication.poll(context)?;
        if publication.has_ended() && *self.is_publication_due {
            *self.is_publication_due = false;
        }
        Ok(())
    }

    pub fn set_endpoint(&mut self, endpoint: Option<PushEndpoint>) {
        self.backoff = Backoff::default();
        if endpoint.is_none() && self.stored.active.is_some() {
            *self.is_publication_due = true;
            self.replace_ticket(None);
        }
        let stored = &mut *self.stored;
        let active_endpoint = stored.active.as_ref().map(|active| &active.endpoint);
        stored.requested = endpoint.filter(|endpoint| Some(endpoint) != active_endpoint);
        stored.rejection = None;
    }

    /// Makes a new ticket due, after which the current one is revoked.
    pub fn record_removal(&mut self) {
        if let Some(active) = &mut self.stored.active {
            active.is_exposed = true;
        }
    }

    /// Makes the renewal of the ticket due.
    pub fn request_renewal(&mut self, now: Instant) {
        if let Some(active) = &mut self.stored.active {
            active.renew_at = now;
        }
    }

    /// Makes a ticket of its own due for a copy.
    pub fn continue_as_copy(&mut self) {
        self.call = None;
        self.stored.obsolete.clear();
        if let Some(active) = &mut self.stored.active {
            (active.id, active.is_exposed) = (None, true);
        }
    }

    /// Applies the notifier's answer. Returns whether every peer must get a full status.
    pub fn poll_call(&mut self, context: &mut Context) -> bool {
        if let Some(result) = self.call.as_ref().and_then(|call| call.0.poll(context))
            && let Some(call) = self.call.take()
            && self.apply_result(call.1, result, context).is_none()
        {
            context.record_failure(&mut self.backoff, NOTIFIER_BACKOFF);
        }
        self.stored.is_unannounced && std::mem::take(&mut self.stored.is_unannounced)
    }

    /// Sends the request that is due. A ticket is revoked only if `has_announced` says that its
    /// successor is in the peers' mailboxes, and after one attempt of [`Self::publish_ticket`].
    pub fn send_request(&mut self, has_announced: bool, context: &mut Context) {
        if let Some(active) = &self.stored.active
            && active.renew_at > context.timers.get_now()
        {
            context.timers.start_at(Timer::WakeUp, active.renew_at);
        }
        if self.call.is_some()
            || !self.backoff.is_ready(&context.timers)
            || !context.session.can_call_notifier()
        {
            return;
        }
        if let Some(&(key, id)) = self.stored.obsolete.first()
            && has_announced
            && !self.is_publishing()
        {
            let call = Call::start(&key, &NotifierOperation::Revoke(id), context);
            self.call = call.map(|call| Box::new((call, Step::Revoke(id))));
        } else if self.find_due_endpoint(context).is_some() {
            self.call = Some(Box::new((Call::request_key(context), Step::GetKey)));
        }
    }

    /// Returns the current ticket while an earlier one is not yet revoked, or its publication is due.
    fn find_successor_ticket(&self) -> Option<&WakeTicket> {
        self.get_ticket().filter(|ticket| {
            (self.has_obsolete_ticket() || *self.is_publication_due)
                && ticket.ciphertext.len() <= MAX_TICKET_BYTES
        })
    }

    fn is_publishing(&self) -> bool {
        self.publication.as_ref().is_some_and(|publication| {
            publication.is_busy() && Some(&publication.ticket) == self.find_successor_ticket()
        })
    }

    /// Returns `None` after a failure.
    fn apply_result(
        &mut self,
        step: Step,
        result: CallResult,
        context: &mut Context,
    ) -> Option<()> {
        let due_endpoint = self.find_due_endpoint(context).cloned();
        match (step, result) {
            (Step::Revoke(id), result) if !result.is_retryable() => {
                self.stored.obsolete.retain(|obsolete| obsolete.1 != id);
            }
            (Step::Revoke(_), _) => return None,
            // The app, or another process, has made the request needless.
            (Step::GetKey, _) if due_endpoint.is_none() => {}
            (Step::Register(_, endpoint, _), _) if due_endpoint.as_ref() != Some(&endpoint) => {}
            (Step::GetKey, CallResult::Key(signed_key)) => {
                let key = signed_key.verify(context.session.channels.get_pinned_key())?;
                return self.send_registration(key, due_endpoint?, context);
            }
            (
                Step::Register(notifier_key, endpoint, id),
                CallResult::Answered(NotifierOutcome::Registered {
                    ciphertext,
                    renew_after,
                }),
            ) => {
                let previous = self.stored.active.as_ref();
                let is_exposed = previous.is_some_and(|old| old.id == Some(id) && old.is_exposed);
                if previous
                    .is_none_or(|old| old.id.is_none() || old.ticket.notifier_key != notifier_key)
                {
                    *self.is_publication_due = true;
                }
                self.stored.requested = None;
                self.replace_ticket(Some(ActiveTicket {
                    endpoint,
                    ticket: WakeTicket {
                        notifier_key,
                        ciphertext,
                    },
                    id: Some(id),
                    is_exposed,
                    renew_at: context.timers.get_now() + renew_after.max(MIN_TICKET_RENEWAL_DELAY),
                }));
            }
            (_, CallResult::Answered(NotifierOutcome::Rejected(reason)))
                if self.stored.requested.is_some() =>
            {
                (self.stored.requested, self.stored.rejection) = (None, Some(reason));
            }
            _ => return None,
        }
        self.backoff = Backoff::default();
        Some(())
    }

    /// A renewal keeps the ticket's ID, so that one revocation covers the earlier tickets too.
    fn send_registration(
        &mut self,
        key: RelayPublicKey,
        endpoint: PushEndpoint,
        context: &mut Context,
    ) -> Option<()> {
        let renewed = (self.stored.active.as_ref())
            .filter(|active| active.endpoint == endpoint && !active.is_exposed);
        let ticket_id = renewed
            .and_then(|active| active.id)
            .unwrap_or_else(|| TicketId(context.rng.random()));
        let step = Step::Register(key, endpoint.clone(), ticket_id);
        let operation = NotifierOperation::Register {
            endpoint,
            ticket_id,
        };
        self.call = Some(Box::new((Call::start(&key, &operation, context)?, step)));
        Some(())
    }

    fn find_due_endpoint(&self, context: &Context) -> Option<&PushEndpoint> {
        let due = (self.stored.active.as_ref())
            .filter(|active| active.is_exposed || active.renew_at <= context.timers.get_now());
        (self.stored.requested.as_ref()).or(due.map(|active| &active.endpoint))
    }

    fn replace_ticket(&mut self, next: Option<ActiveTicket>) {
        let stored = &mut *self.stored;
        let next_id = next.as_ref().and_then(|next| next.id);
        stored.is_unannounced |= stored.active.is_some() || next.is_some();
        if let Some(previous) = std::mem::replace(&mut stored.active, next)
            && let Some(id) = previous.id.filter(|id| Some(*id) != next_id)
        {
            stored.obsolete.push((previous.ticket.notifier_key, id));
        }
    }
}
