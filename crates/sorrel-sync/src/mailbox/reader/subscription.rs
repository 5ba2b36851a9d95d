//! One subscription: the check of its tokens, its acks and its credit.
//!
//! A cell is acked after the commit that stores what it carries, so a crash in between causes a
//! redelivery and no loss. An ack costs a gateway and three replicas more than the cell's push, so
//! live cells wait briefly to share one (`journal/decisions/gateway-threads-and-batching.md`).

use std::collections::BTreeSet;

use sorrel_wire::frame::Tag;
use sorrel_wire::loss::LossNotice;
use sorrel_wire::mailbox::{Ack, MAX_BATCH_IDS, SubscribeRequest, TokenUpdate};
use sorrel_wire::{Cell, CellId, ReadAuthorization, WriteKey};

use super::credit_window::CreditWindow;
use super::tokens::{TokenSession, TokenSet};
use crate::base::identity::Identity;
use crate::base::storage::StorageResult;
use crate::base::timers::Timer;
use crate::transport::context::Context;

pub(crate) struct Subscription {
    tag: Tag,
    token_set: TokenSet,
    /// The mailbox's write key, if the subscription is ordered.
    ordering_key: Option<WriteKey>,
    /// Whether the first push had tokens, once it has arrived.
    had_tokens: Option<bool>,
    /// A push that is not empty has arrived. The first such push has the loss notice, if there is one.
    is_checked: bool,
    loss_notice: Option<LossNotice>,
    is_caught_up: bool,
    /// It is a [status pass](crate::transport::status_pass).
    pub is_status_pass: bool,
    cell_count: usize,
    unacked_ids: Vec<CellId>,
    credit: CreditWindow,
}

/// What one commit takes from a subscription.
pub(crate) enum Delivery {
    Cells(Vec<Cell>),
    /// Another copy of this storage has used the mailbox. Nothing may be acked any more.
    ForeignToken,
}

impl Subscription {
    /// With `should_seal`, the drain is final.
    pub fn open(
        owner: &Identity,
        authorization: ReadAuthorization,
        epoch: Option<u64>,
        should_seal: bool,
        context: &mut Context,
    ) -> Self {
        let write_key = authorization.derive_write_key();
        let mailbox_id = write_key.derive_mailbox_id();
        let ordering_key = authorization.get_position().map(|_| write_key);
        let now = context.timers.get_now();
        let mut credit = CreditWindow::new(context.session.slow_link.is_download_slow);
        let request = SubscribeRequest {
            authorization,
            credit_cells: credit.take_grant(now),
            should_seal,
        };
        Self {
            tag: context
                .session
                .subscribe(&request, epoch, now, &mut context.rng),
            token_set: TokenSet::new(owner, &mailbox_id),
            ordering_key,
            had_tokens: None,
            is_checked: false,
            loss_notice: None,
            is_caught_up: false,
            is_status_pass: false,
            cell_count: 0,
            unacked_ids: Vec::new(),
            credit,
        }
    }

    pub fn is_open(&self, context: &Context) -> bool {
        context.session.is_subscribed(self.tag)
    }

    /// Returns the key that ranks the cells of an ordered subscription, and `None` for any other.
    pub fn get_ordering_key(&self) -> Option<&WriteKey> {
        self.ordering_key.as_ref()
    }

    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    pub fn get_loss_notice(&self) -> Option<LossNotice> {
        self.loss_notice
    }

    pub fn had_tokens(&self) -> bool {
        self.had_tokens == Some(true)
    }

    /// Returns the highest counter of the own tokens that the relay has reported.
    pub fn get_max_counter(&self) -> Option<u32> {
        self.token_set.get_max_counter()
    }

    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up && !self.is_status_pass
    }

    pub fn has_read_statuses(&self) -> bool {
        self.is_caught_up && self.is_status_pass
    }

    pub fn count_cells(&self) -> usize {
        self.cell_count
    }

    /// Takes the pushes since the last commit. Without `tokens`, the mailbox belongs to an earlier
    /// identity, whose original may be alive: it is read and never acked.
    pub fn receive(
        &mut self,
        tokens: Option<&mut TokenSession>,
        context: &mut Context,
    ) -> StorageResult<Delivery> {
        let (mut cells, is_backlog) = (Vec::new(), !self.is_caught_up);
        for push in context.session.take_pushes(self.tag) {
            self.loss_notice = self.loss_notice.or(push.loss_notice);
            self.is_checked |= push.is_caught_up
                || !push.tokens.is_empty()
                || !push.cells.is_empty()
                || push.loss_notice.is_some();
            let (database, has_tokens) = (&mut context.database, !push.tokens.is_empty());
            if tokens.is_some() && self.token_set.find_foreign(push.tokens, database)? {
                return Ok(Delivery::ForeignToken);
            }
            self.had_tokens.get_or_insert(has_tokens);
            self.is_caught_up |= push.is_caught_up;
            cells.extend(push.cells);
        }
        if cells.is_empty() {
            return Ok(Delivery::Cells(cells));
        }
        self.cell_count += cells.len();
        let round_trip_time = context.session.get_round_trip_time();
        (self.credit).record_cells(cells.len(), round_trip_time, context.timers.get_now());
        if self.credit.finish_slow_start() {
            context.session.slow_link.is_download_slow = false;
        }
        if let Some(tokens) = tokens.filter(|_| !context.status_pass.drops_records()) {
            self.token_set.advance_session(tokens, context)?;
            // The ack's token follows every upload so far.
            context.timers.stop(Timer::UploadToken);
            self.unacked_ids.extend(cells.iter().map(|cell| cell.id));
        }
        // An app that has come online only to drain a backlog may disconnect at once.
        let is_urgent =
            is_backlog || !(1..self.credit.get_ack_threshold()).contains(&self.unacked_ids.len());
        let delay = context.timing.get_relay_ack_delay() * u32::from(!is_urgent);
        context.timers.start(Timer::RelayAck, delay);
        Ok(Delivery::Cells(cells))
    }

    /// Leaves cells of this commit on the relay, so the subscription never counts as a drain.
    pub fn skip_cells(&mut self, cell_ids: &BTreeSet<CellId>) {
        self.is_status_pass = true;
        self.unacked_ids.retain(|id| !cell_ids.contains(id));
    }

    /// Acks the cells so far, and renews the credit.
    pub fn send_acks(&mut self, tokens: &TokenSession, context: &mut Context) {
        context.timers.stop(Timer::RelayAck);
        let mut credit_cells = self.credit.take_grant(context.timers.get_now());
        let unacked_ids = std::mem::take(&mut self.unacked_ids);
        let mut batches = unacked_ids.chunks(MAX_BATCH_IDS).peekable();
        while credit_cells > 0 || batches.peek().is_some() {
            let batch = batches.next();
            let ack = Ack {
                cell_ids: batch.unwrap_or_default().to_vec(),
                credit_cells: std::mem::take(&mut credit_cells),
                token_update: batch.map(|_| self.token_set.replace_tokens(tokens)),
            };
            context.session.send_ack(self.tag, &ack, &mut context.rng);
        }
    }

    pub fn has_unacked_cells(&self) -> bool {
        !self.unacked_ids.is_empty()
    }

    /// Returns a token that names the open transaction, and its counter.
    pub fn issue_token(
        &mut self,
        tokens: &mut TokenSession,
        context: &mut Context,
    ) -> StorageResult<(TokenUpdate, u32)> {
        self.token_set.advance_session(tokens, context)?;
        Ok((self.token_set.replace_tokens(tokens), tokens.get_counter()))
    }
}
