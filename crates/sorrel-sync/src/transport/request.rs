//! Control requests, which are repeated until the relay answers them.

use sorrel_wire::ReleaseKey;
use sorrel_wire::budget::{BudgetClass, MAX_EXTRA_RELEASE_KEYS};
use sorrel_wire::frame::Tag;
use sorrel_wire::mailbox::{MAX_BATCH_IDS, RefusalReason, WriteOperation, WriteResponse};

use crate::base::time::Backoff;
use crate::base::timing::FAILURE_BACKOFF;
use crate::transport::context::{Context, WriteClass};
use crate::transport::session::{Address, Reply};

/// Independent, idempotent operations. They survive a reconnection, and end with their process.
#[derive(Default)]
pub(crate) struct Requests(Vec<Request>);

struct Request {
    address: Address,
    operation: WriteOperation,
    class: WriteClass,
    open_tag: Option<Tag>,
    backoff: Backoff,
    /// The relay has refused it even from its reserve.
    refusal: Option<RefusalReason>,
    response: Option<WriteResponse>,
}

impl Requests {
    pub fn new(address: &Address, operation: WriteOperation) -> Self {
        let mut requests = Self::default();
        requests.push(address, operation);
        requests
    }

    pub fn push(&mut self, address: &Address, mut operation: WriteOperation) {
        if let WriteOperation::Update { append, release } = &mut operation
            && !append.is_empty()
        {
            let key_count = release.len().min(append.len() + MAX_EXTRA_RELEASE_KEYS);
            self.push_releases(address, &release.split_off(key_count));
        }
        let class = if operation.select_class() == BudgetClass::Reserved {
            WriteClass::Reserved
        } else {
            WriteClass::Control
        };
        self.0.push(Request {
            address: address.clone(),
            operation,
            class,
            open_tag: None,
            backoff: Backoff::default(),
            refusal: None,
            response: None,
        });
    }

    pub fn push_releases(&mut self, address: &Address, keys: &[ReleaseKey]) {
        for chunk in keys.chunks(MAX_BATCH_IDS) {
            let (append, release) = (Vec::new(), chunk.to_vec());
            self.push(address, WriteOperation::Update { append, release });
        }
    }

    pub fn get_refusal(&self) -> Option<RefusalReason> {
        self.0.iter().find_map(|request| request.refusal)
    }

    /// Returns whether the relay has failed one of the unfinished requests.
    pub fn has_failed(&self) -> bool {
        self.0.iter().any(|request| request.backoff.has_failed())
    }

    /// Sends what is due. Returns the responses, in request order, once all have one. None of them is
    /// a refusal.
    pub fn poll(&mut self, context: &mut Context) -> Option<Vec<WriteResponse>> {
        for request in &mut self.0 {
            request.poll(context);
        }
        let is_complete = self.0.iter().all(|request| request.response.is_some());
        is_complete.then(|| {
            let requests = self.0.drain(..);
            requests.filter_map(|request| request.response).collect()
        })
    }
}

impl Request {
    fn poll(&mut self, context: &mut Context) {
        if let Some(tag) = self.open_tag {
            match context.session.take_reply(tag) {
                Reply::Pending => return,
                Reply::Lost => {}
                Reply::Failed | Reply::Malformed => {
                    context.record_failure(&mut self.backoff, FAILURE_BACKOFF)
                }
                Reply::Answered(WriteResponse::Refused(_))
                    if self.class == WriteClass::Control
                        && self.operation.is_allowed_in(BudgetClass::Reserved) =>
                {
                    self.class = WriteClass::Reserved;
                }
                Reply::Answered(WriteResponse::Refused(reason)) => {
                    self.refusal = Some(reason);
                    context.record_failure(&mut self.backoff, context.timing.get_refusal_backoff());
                }
                Reply::Answered(response) => {
                    self.refusal = None;
                    self.response = Some(response);
                }
            }
            self.open_tag = None;
        }
        if self.response.is_none()
            && self.backoff.is_ready(&context.timers)
            && context.session.can_send_control()
        {
            let operation = self.operation.clone();
            self.open_tag = Some(context.send_write(&self.address, operation, self.class));
        }
    }
}

/// Returns whether each of `responses` says that a majority has applied its request.
pub(crate) fn are_confirmed(responses: &[WriteResponse]) -> bool {
    let is_confirmed = |response| matches!(response, &WriteResponse::Confirmed { .. });
    responses.iter().all(is_confirmed)
}
