//! Synthetic clients. Unlike devices, they never repeat a confirmed write, and use every operation
//! on any mailbox. Each request has a connection of its own.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use sorrel_wire::aead::Nonce;
use sorrel_wire::budget::BudgetClass;
use sorrel_wire::channel::{Channel, Context};
use sorrel_wire::frame::{DeviceFrame, Failure, Tag, UpstreamBody, UpstreamFrame};
use sorrel_wire::mailbox::{
    Ack, MAX_READER_TOKENS, Push, SubscribeRequest, TokenUpdate, WriteOperation, WriteRequest,
    WriteResponse,
};
use sorrel_wire::signature::SigningKey;
use sorrel_wire::slot::{SLOT_BYTES, SlotValue};
use sorrel_wire::{
    CELL_BYTES, Cell, CellId, MailboxId, ReadAuthorization, ReadKey, ReadProof, ReaderToken,
    ReleaseKey, WriteKey, WriteSecret, codec,
};

use super::cluster::Cluster;
use super::decoder::Observation;
use super::gateway::{ClientEvent, ClientId, GatewayInput, Route};
use super::oracle::{CellIndex, MailboxIndex};
use super::world::World;

/// Below the size of a large backlog, so that scans stop and resume.
const CREDIT_CELLS: u32 = 100;

/// The answer to a write. A lost connection is [`Failure::Unavailable`].
pub type WriteOutcome = Result<WriteResponse, Failure>;

/// What a subscriber does with the cells that it receives. It always returns their credit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReadMode {
    /// It acks them.
    Consume,
    /// It leaves them in the mailbox, so that they stay owed.
    Observe,
    /// The same, and the subscription seals the mailbox.
    Seal,
}

/// What a subscriber has seen.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SubscriptionState {
    /// It has not failed or been closed.
    pub is_open: bool,
    /// It has reported `caught_up`.
    pub is_caught_up: bool,
    /// The cells that it has pushed.
    pub pushed_cells: BTreeSet<CellIndex>,
}

pub(super) struct Clients {
    /// Their mailboxes, in the order of creation.
    pub mailboxes: Vec<MailboxIndex>,
    pub outcomes: BTreeMap<Tag, WriteOutcome>,
    pub subscriptions: BTreeMap<Tag, SubscriptionState>,
    credentials: BTreeMap<MailboxIndex, (ReadAuthorization, Channel)>,
    release_keys: BTreeMap<CellIndex, ReleaseKey>,
    /// The open requests. A write has no reader.
    requests: BTreeMap<Tag, (Route, Option<Reader>)>,
    request_count: u64,
    rng: ChaCha8Rng,
}

struct Reader {
    mailbox: MailboxIndex,
    mode: ReadMode,
    request_nonce: Nonce,
    /// The tokens that its next acks replace.
    replaceable_tokens: Vec<ReaderToken>,
}

impl Clients {
    pub fn new(world: &mut World) -> Self {
        Self {
            mailboxes: Vec::new(),
            outcomes: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
            credentials: BTreeMap::new(),
            release_keys: BTreeMap::new(),
            requests: BTreeMap::new(),
            request_count: 0,
            rng: ChaCha8Rng::from_rng(&mut world.rng),
        }
    }
}

impl Cluster {
    /// Every fourth mailbox is read with a proof, which costs more time to verify than a key.
    pub(super) fn create_mailbox(&mut self) -> MailboxIndex {
        let rng = &mut self.clients.rng;
        let authorization = if self.clients.mailboxes.len() % 4 == 1 {
            let key = SigningKey::from_seed(&rng.random());
            let write_secret = WriteSecret(rng.random());
            ReadAuthorization::Proof(ReadProof {
                reader_key: key.get_verifying_key(),
                signature: key.sign(&write_secret.derive_proof_digest()),
                write_secret,
            })
        } else {
            ReadAuthorization::Key(ReadKey(rng.random()))
        };
        let channel = Channel::initiate(&self.world.keys.private_key.get_public_key(), rng);
        let channel = channel.expect("the relay key is valid");
        let mailbox = self.oracle.index_mailbox(&authorization.derive_write_key());
        (self.clients.credentials).insert(mailbox, (authorization, channel));
        self.clients.mailboxes.push(mailbox);
        mailbox
    }

    /// Creates cells for `mailbox` without sending them.
    pub fn create_cells(&mut self, mailbox: MailboxIndex, cell_count: usize) -> Vec<CellIndex> {
        let mailbox_id = self.oracle.mailboxes[mailbox.0].id;
        let cells = (0..cell_count).map(|_| {
            let key = ReleaseKey(self.clients.rng.random());
            let index = (self.oracle).index_cell(mailbox, key.derive_cell_id(&mailbox_id));
            self.clients.release_keys.insert(index, key);
            index
        });
        cells.collect()
    }

    pub(super) fn build_cells(&self, cells: &[CellIndex]) -> Vec<Cell> {
        let build_cell = |index: &CellIndex| {
            let id = self.oracle.cells[index.0].id;
            let body = Bytes::from(id.0.repeat(CELL_BYTES / id.0.len()));
            let body = body.try_into().expect("the body has CELL_BYTES bytes");
            Cell { id, body }
        };
        cells.iter().map(build_cell).collect()
    }

    pub(super) fn build_update(
        &self,
        append: &[CellIndex],
        release: &[CellIndex],
    ) -> WriteOperation {
        let release = release.iter().map(|index| self.clients.release_keys[index]);
        WriteOperation::Update {
            append: self.build_cells(append),
            release: release.collect(),
        }
    }

    pub(super) fn build_probe(&self, cells: &[CellIndex]) -> WriteOperation {
        let cell_ids = self.list_cell_ids(cells);
        WriteOperation::Probe { cell_ids }
    }

    pub(super) fn build_inspection(&self, cells: &[CellIndex]) -> WriteOperation {
        let cell_ids = self.list_cell_ids(cells);
        WriteOperation::Inspect { cell_ids }
    }

    fn list_cell_ids(&self, cells: &[CellIndex]) -> Vec<CellId> {
        Vec::from_iter(cells.iter().map(|index| self.oracle.cells[index.0].id))
    }

    /// Returns an update with a new token.
    pub(super) fn create_token(&mut self, replaced: Vec<ReaderToken>) -> TokenUpdate {
        let token = ReaderToken(self.clients.rng.random());
        TokenUpdate {
            token,
            replaced: replaced.into(),
        }
    }

    /// Appends a new cell. Its marker replaces the last confirmed one.
    pub(super) fn create_marked_append(&mut self, mailbox: MailboxIndex) -> WriteOperation {
        let last_marker = self.oracle.mailboxes[mailbox.0].confirmed_markers.last();
        let marker = self.create_token(Vec::from_iter(last_marker.map(|(token, _)| *token)));
        let cells = self.create_cells(mailbox, 1);
        let append = self.build_cells(&cells);
        WriteOperation::MarkedAppend { append, marker }
    }

    /// Claims a slot with a new value.
    pub(super) fn create_claim(&mut self) -> WriteOperation {
        let pattern: [u8; 16] = self.clients.rng.random();
        let value = SlotValue::try_from(Bytes::from(pattern.repeat(SLOT_BYTES / pattern.len())));
        WriteOperation::ClaimSlot(value.expect("the value has SLOT_BYTES bytes"))
    }

    pub(super) fn start_write(
        &mut self,
        route: Route,
        mailbox: MailboxIndex,
        operation: WriteOperation,
        is_reserved: bool,
    ) -> Tag {
        let class = match is_reserved && operation.is_allowed_in(BudgetClass::Reserved) {
            true => BudgetClass::Reserved,
            false => operation.select_class(),
        };
        let request = WriteRequest {
            write_key: self.oracle.mailboxes[mailbox.0].write_key.clone(),
            operation,
        };
        let credentials = &self.clients.credentials;
        let (_, channel) = (credentials.get(&mailbox)).unwrap_or(&credentials[&MailboxIndex(0)]);
        let sealed = channel.seal(Context::Write, &request, &mut self.clients.rng);
        self.start_request(
            route,
            UpstreamBody::from_write(class, channel.get_header(), sealed),
            None,
        )
    }

    /// Starts a write to any mailbox or slot, through the first gateway.
    pub(crate) fn inject_write(&mut self, write_key: &WriteKey, operation: WriteOperation) {
        let mailbox = self.oracle.index_mailbox(write_key);
        self.start_write(Route::Gateway(0), mailbox, operation, false);
    }

    /// Returns the key of a mailbox that a request has named.
    pub(crate) fn find_write_key(&self, mailbox_id: MailboxId) -> Option<WriteKey> {
        let mut mailboxes = self.oracle.mailboxes.iter();
        Some(
            mailboxes
                .find(|mailbox| mailbox.id == mailbox_id)?
                .write_key
                .clone(),
        )
    }

    /// Opens a subscription. Through [`Route::Node`], a redirect ends it.
    pub fn open_subscription(
        &mut self,
        route: impl Into<Route>,
        mailbox: MailboxIndex,
        mode: ReadMode,
    ) -> Tag {
        let (authorization, channel) = &self.clients.credentials[&mailbox];
        let request = SubscribeRequest {
            authorization: authorization.clone(),
            credit_cells: CREDIT_CELLS,
            should_seal: mode == ReadMode::Seal,
        };
        let sealed = channel.seal(Context::Subscribe, &request, &mut self.clients.rng);
        let reader = Reader {
            mailbox,
            mode,
            request_nonce: sealed.nonce,
            replaceable_tokens: Vec::new(),
        };
        let body = UpstreamBody::from_subscribe(request.should_seal, channel.get_header(), sealed);
        self.start_request(route.into(), body, Some(reader))
    }

    /// Does nothing if the subscription has ended.
    pub(super) fn close_subscription(&mut self, tag: Tag) {
        self.send_body(tag, UpstreamBody::Unsubscribe);
        self.finish_request(tag, Err(Failure::Unavailable));
    }

    /// Stops the traffic, and closes the connections of all synthetic clients.
    pub(crate) fn disconnect_clients(&mut self) {
        self.stop_traffic();
        for tag in self.list_open_requests() {
            self.finish_request(tag, Err(Failure::Unavailable));
        }
    }

    pub(super) fn ping_gateways(&mut self) {
        for tag in self.list_open_requests() {
            self.send_frame(tag, &DeviceFrame::Ping);
        }
    }

    pub(super) fn handle_client_event(&mut self, tag: Tag, event: ClientEvent) {
        let outcome = match event {
            ClientEvent::Observed(_, Observation::Push(push)) => {
                return self.handle_push(tag, push);
            }
            ClientEvent::Observed(_, Observation::Response { response, .. }) => Ok(response),
            ClientEvent::Observed(_, Observation::End(failure)) => Err(failure),
            ClientEvent::Closed => Err(Failure::Unavailable),
            ClientEvent::Observed(..) | ClientEvent::Frame(_) => return,
        };
        self.finish_request(tag, outcome);
    }

    fn list_open_requests(&self) -> Vec<Tag> {
        self.clients.requests.keys().copied().collect()
    }

    fn start_request(&mut self, route: Route, body: UpstreamBody, reader: Option<Reader>) -> Tag {
        self.clients.request_count += 1;
        let tag = Tag(self.clients.request_count);
        if reader.is_some() {
            self.clients.subscriptions.entry(tag).or_default().is_open = true;
        }
        self.clients.requests.insert(tag, (route, reader));
        self.send_to_gateway(route, GatewayInput::Connect(ClientId::Synthetic(tag)));
        self.send_body(tag, body);
        tag
    }

    fn finish_request(&mut self, tag: Tag, outcome: WriteOutcome) {
        let Some((route, reader)) = self.clients.requests.remove(&tag) else {
            return;
        };
        self.send_to_gateway(route, GatewayInput::Disconnect(ClientId::Synthetic(tag)));
        if reader.is_some() {
            self.clients.subscriptions.entry(tag).or_default().is_open = false;
        } else {
            self.world.statistics.failed_writes += u64::from(outcome.is_err());
            self.clients.outcomes.insert(tag, outcome);
        }
    }

    fn handle_push(&mut self, tag: Tag, push: Push) {
        let Some((_, Some(reader))) = self.clients.requests.get_mut(&tag) else {
            return;
        };
        let state = self.clients.subscriptions.entry(tag).or_default();
        state.is_caught_up |= push.is_caught_up;
        let cell_ids = push.cells.iter().map(|cell| cell.id);
        let cells = (cell_ids.clone()).map(|id| self.oracle.index_cell(reader.mailbox, id));
        state.pushed_cells.extend(cells);
        reader.replaceable_tokens.extend(push.tokens);
        if push.cells.is_empty() {
            return;
        }
        let mut ack = Ack {
            cell_ids: Vec::new(),
            credit_cells: push.cells.len() as u32,
            token_update: None,
        };
        if reader.mode == ReadMode::Consume {
            let (tokens, token) = (
                &mut reader.replaceable_tokens,
                ReaderToken(self.clients.rng.random()),
            );
            let replaced = tokens.split_off(tokens.len().saturating_sub(MAX_READER_TOKENS));
            tokens.push(token);
            ack.cell_ids.extend(cell_ids);
            ack.token_update = Some(TokenUpdate {
                token,
                replaced: replaced.into(),
            });
        }
        let (_, channel) = &self.clients.credentials[&reader.mailbox];
        let request_nonce = reader.request_nonce;
        let sealed = channel.seal(Context::Ack { request_nonce }, &ack, &mut self.clients.rng);
        self.send_body(tag, UpstreamBody::Ack(sealed));
    }

    fn send_body(&mut self, tag: Tag, body: UpstreamBody) {
        self.send_frame(tag, &DeviceFrame::Forward(UpstreamFrame { tag, body }));
    }

    fn send_frame(&mut self, tag: Tag, frame: &DeviceFrame) {
        if let Some(&(route, _)) = self.clients.requests.get(&tag) {
            let message = codec::encode(frame).into();
            self.send_to_gateway(
                route,
                GatewayInput::Message(ClientId::Synthetic(tag), message),
            );
        }
    }
}
