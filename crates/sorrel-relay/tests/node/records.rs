//! Requests and observations that the tests of slots, seals and tokens share.

use std::time::Duration;

use bytes::Bytes;
use sorrel_relay::map::MapChange;
use sorrel_relay::message::{Operation, PeerMessage, SlotOperation};
use sorrel_relay::{GatewayEvent, GatewayRequest, Input, MailboxSubscription};
use sorrel_store::{Record, Store};
use sorrel_wire::frame::{NodeId, Tag};
use sorrel_wire::mailbox::{Ack, MAX_CREDIT_CELLS, Push, TokenUpdate, WriteResponse};
use sorrel_wire::slot::{SLOT_BYTES, SlotValue};
use sorrel_wire::{CellId, MailboxId, ReaderToken, codec};

use crate::cluster::*;

pub const SLOT: MailboxId = MailboxId([1; 16]);
pub const SEALED: WriteResult = Ok(WriteResponse::Sealed);

/// Long enough for a request and its answer, and shorter than a tick.
pub const ROUND_TRIP: Duration = Duration::from_millis(10);

pub fn build_value(byte: u8) -> SlotValue {
    Bytes::from(vec![byte; SLOT_BYTES]).try_into().unwrap()
}

pub fn build_claim(byte: u8) -> Operation {
    Operation::Slot(SlotOperation::Claim(build_value(byte)))
}

pub fn build_slot_result(byte: Option<u8>) -> WriteResult {
    Ok(WriteResponse::Slot(byte.map(build_value)))
}

pub fn build_tokens(bytes: impl IntoIterator<Item = u8>) -> Vec<ReaderToken> {
    Vec::from_iter(bytes.into_iter().map(|byte| ReaderToken([byte; 16])))
}

pub fn build_token_update(byte: u8, replaced: impl IntoIterator<Item = u8>) -> TokenUpdate {
    TokenUpdate {
        token: ReaderToken([byte; 16]),
        replaced: build_tokens(replaced).into(),
    }
}

/// Returns whether `message` starts a step of anti-entropy or of a move's copy.
pub fn is_repair(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::SyncRequest(request) if !request.is_quorum_read)
}

impl Cluster {
    pub fn write(&mut self, index: u32, id: MailboxId, operation: Operation) -> WriteResult {
        let tag = self.start_write(index, id, operation);
        self.finish_write(tag)
    }

    pub fn read_slot(&mut self, index: u32) -> WriteResult {
        self.write(index, SLOT, Operation::Slot(SlotOperation::Read))
    }

    pub fn find_record(&mut self, index: u32, id: MailboxId) -> Option<Record> {
        let store = self.get_node(index).get_store_mut();
        store.get_record(&id).unwrap()
    }

    pub fn set_manual_sync(&mut self, index: u32, is_manual: bool) {
        (self.get_node(index).get_store_mut()).set_manual_sync(is_manual);
    }

    /// Adds node `to` and waits until it has replaced node `from`.
    pub fn replace_replica(&mut self, from: u32, to: u32) {
        self.add_node(to);
        let (shard, from, to) = (SHARD, NodeId(from), NodeId(to));
        self.commit_change(&MapChange::StartMove { shard, from, to });
        self.wait_until(|cluster| cluster.map.get_shard(shard).is_stable());
        self.run_for(SECOND);
    }

    /// Delivers the recorded messages from `source` to `target` that match, as a slow link would.
    pub fn deliver_recorded(
        &mut self,
        source: u32,
        target: u32,
        is_match: fn(&PeerMessage) -> bool,
    ) {
        let recorded = self.recorded.as_mut().unwrap();
        let matching = recorded.extract_if(.., |(from, to, bytes)| {
            (*from, *to) == (source, target) && is_match(&codec::decode(bytes).unwrap())
        });
        let messages = Vec::from_iter(matching.map(|(.., bytes)| codec::decode(&bytes).unwrap()));
        assert!(!messages.is_empty(), "source={source} target={target}");
        for message in messages {
            let (now, input) = (self.now, Input::Peer(NodeId(source), message));
            self.get_node(target).handle_input(now, input).unwrap();
        }
        let now = self.now;
        self.get_node(target).flush(now).unwrap();
        // Makes the next step collect the node's actions.
        self.send_request(target, GatewayRequest::Ping);
        self.run_for(ROUND_TRIP);
    }

    pub fn subscribe_with_seal(&mut self, index: u32) -> Tag {
        let request = MailboxSubscription {
            should_seal: true,
            ..build_subscription(MAILBOX, MAX_CREDIT_CELLS)
        };
        self.open_subscription(index, request)
    }

    /// Subscribes to [`MAILBOX`] and waits for `caught_up`.
    #[track_caller]
    pub fn catch_up(&mut self, index: u32) -> Tag {
        let tag = self.subscribe(index, MAILBOX, MAX_CREDIT_CELLS);
        self.wait_until(|cluster| cluster.is_caught_up(tag));
        tag
    }

    pub fn ack_with_token(
        &mut self,
        index: u32,
        tag: Tag,
        cell_ids: Vec<CellId>,
        update: TokenUpdate,
    ) {
        let ack = Ack {
            credit_cells: cell_ids.len() as u32,
            cell_ids,
            token_update: Some(update),
        };
        self.send_request(index, GatewayRequest::Ack(tag, ack));
        self.run_for(ROUND_TRIP);
    }

    pub fn list_pushes(&self, tag: Tag) -> Vec<&Push> {
        let pushes = self
            .list_events(tag)
            .iter()
            .filter_map(|event| match event {
                GatewayEvent::Push(_, push) => Some(push),
                _ => None,
            });
        pushes.collect()
    }

    /// Returns the tokens in the order of their pushes.
    pub fn list_reported_tokens(&self, tag: Tag) -> Vec<ReaderToken> {
        let pushes = self.list_pushes(tag).into_iter();
        pushes.flat_map(|push| push.tokens.clone()).collect()
    }
}
