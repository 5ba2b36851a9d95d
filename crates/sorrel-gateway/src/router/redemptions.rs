//! Redeems credit tokens. The write to the [ledger](crate::credit_ledger) counts as one of the
//! connection's own, so it shares their queue, batches and retries.

use std::sync::Arc;
use std::time::Instant;

use rand::RngExt;
use sorrel_net::device::CloseReason;
use sorrel_wire::aead::Nonce;
use sorrel_wire::budget::BudgetClass;
use sorrel_wire::channel::{Channel, Context};
use sorrel_wire::credit::{Redemption, RedemptionResult};
use sorrel_wire::frame::{DownstreamBody, GatewayFrame, Tag};
use sorrel_wire::mailbox::{WriteRequest, WriteResponse};

use super::Router;
use super::connections::{ConnectionId, Origin};
use crate::credit_ledger::Claim;

/// The device tag of a ledger write. A device must not use it.
pub(super) const LEDGER_TAG: Tag = Tag(1 << 63);

pub(super) struct OpenRedemption {
    claim: Claim,
    /// Known while the cleanup is open.
    result: Option<RedemptionResult>,
    channel: Arc<Channel>,
    request_nonce: Nonce,
}

impl Router {
    pub(super) fn build_terms_frame(&self) -> GatewayFrame {
        let policy = self.credit_policy.as_ref();
        GatewayFrame::CreditTerms(policy.map(|policy| policy.terms.clone().into()))
    }

    pub(super) fn start_redemption(
        &mut self,
        id: ConnectionId,
        redemption: &Redemption,
        now: Instant,
    ) -> Result<(), CloseReason> {
        let connection = self.connections.get_mut(id);
        if connection.redemption.is_some() {
            return Err(CloseReason::Malformed);
        }
        // A reload may have ended the requirement while the frame was in transit.
        let (Some(policy), Ok(pause)) = (
            &self.credit_policy,
            connection.budget.charge_redemption(now),
        ) else {
            self.answer_redemption(id, RedemptionResult::Unavailable, now);
            return Ok(());
        };
        connection.paused_until = connection.paused_until.max(now + pause);
        match policy.verify_redemption(redemption, self.rng.random()) {
            Some(claim) => {
                let request = claim.build_request();
                self.write_ledger(id, claim, None, &request, now);
            }
            None => self.answer_redemption(id, RedemptionResult::Rejected, now),
        }
        Ok(())
    }

    /// Takes the one answer to a write with [`LEDGER_TAG`].
    pub(super) fn handle_ledger_answer(
        &mut self,
        id: ConnectionId,
        body: DownstreamBody,
        now: Instant,
    ) {
        let connection = self.connections.get_mut(id);
        let open = connection
            .redemption
            .take()
            .expect("a ledger write has a redemption");
        let request_nonce = open.request_nonce;
        let response = match body {
            DownstreamBody::Response(sealed) => open
                .channel
                .open(Context::Response { request_nonce }, sealed)
                .ok(),
            _ => None,
        };
        let (result, cleanup) = match (open.result, response, &self.credit_policy) {
            (Some(result), ..) => (result, None),
            (None, Some(WriteResponse::Marked { markers, .. }), Some(policy)) => {
                open.claim.decide(markers, &policy.terms)
            }
            _ => (RedemptionResult::Unavailable, None),
        };
        if let Some(request) = cleanup {
            return self.write_ledger(id, open.claim, Some(result), &request, now);
        }
        if result == RedemptionResult::Granted {
            connection.budget.add_credit(open.claim.count_bytes());
            self.metrics
                .granted_credit_bytes
                .inc_by(open.claim.count_bytes());
        }
        self.answer_redemption(id, result, now);
    }

    fn write_ledger(
        &mut self,
        id: ConnectionId,
        claim: Claim,
        result: Option<RedemptionResult>,
        request: &WriteRequest,
        now: Instant,
    ) {
        let Some(channel) = self.prepare_ledger_channel() else {
            return self.answer_redemption(id, RedemptionResult::Unavailable, now);
        };
        let (header, sealed) = (
            channel.get_header(),
            channel.seal(Context::Write, request, &mut self.rng),
        );
        self.connections.get_mut(id).redemption = Some(Box::new(OpenRedemption {
            claim,
            result,
            channel,
            request_nonce: sealed.nonce,
        }));
        let origin = Origin {
            connection_id: id,
            device_tag: LEDGER_TAG,
        };
        self.start_write(origin, header, (sealed, None), BudgetClass::Reserved, now);
    }

    /// All connections of the worker share it, so it tells a node nothing about any of them.
    fn prepare_ledger_channel(&mut self) -> Option<Arc<Channel>> {
        let key = self.relay_key.get_unverified_key();
        let channel = (self.ledger_channel.take())
            .filter(|channel| channel.get_header().key_epoch == key.key_epoch)
            .or_else(|| Channel::initiate(&key, &mut self.rng).ok().map(Arc::new));
        self.ledger_channel.clone_from(&channel);
        channel
    }

    fn answer_redemption(&mut self, id: ConnectionId, result: RedemptionResult, now: Instant) {
        self.metrics.redemptions.increment(match result {
            RedemptionResult::Granted => "granted",
            RedemptionResult::Spent { .. } => "spent",
            RedemptionResult::Rejected => "rejected",
            RedemptionResult::Unavailable => "unavailable",
        });
        (self.connections).send_frame(id, &GatewayFrame::Redeemed(result), now);
    }
}
