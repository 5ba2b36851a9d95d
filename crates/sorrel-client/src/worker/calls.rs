//! What a [`Client`](crate::Client) asks of its worker.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use sorrel_sync::{SendOptions, SendReceipt};
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot, watch};

use super::{Worker, WriteAdmitter};
use crate::ClientError;

/// Most calls that wait for the worker, and most calls in one commit. Further callers wait.
pub(crate) const CALL_QUEUE_CAPACITY: usize = 1024;

pub(crate) type Reply<T> = oneshot::Sender<Result<T, ClientError>>;

/// Runs between commits, and replies by itself.
pub(crate) type Read = Box<dyn FnOnce(&mut Worker) + Send>;

/// Runs inside the transaction, or gets the reason why there is none. Returns what to do once the
/// result of the commit is known.
pub(crate) type Operation = Box<dyn FnOnce(Result<&mut Worker, ClientError>) -> Completion + Send>;
pub(crate) type Completion = Box<dyn FnOnce(Result<(), ClientError>)>;

pub(crate) enum Call {
    Read(Read),
    Write(Write),
    Close,
}

/// A call that is part of a commit.
pub(crate) enum Write {
    Operation(Operation),
    Send {
        options: SendOptions,
        data: Bytes,
        reply: SendReply,
        queued_bytes: OwnedSemaphorePermit,
    },
}

/// The first error of a batch of sends. Its later sends fail too, so that a repetition keeps the order.
pub(crate) type BatchError = Arc<OnceLock<ClientError>>;

pub(crate) struct SendReply {
    pub sender: Reply<SendReceipt>,
    pub batch_error: Option<BatchError>,
}

impl SendReply {
    pub(super) fn get_batch_error(&self) -> Option<ClientError> {
        self.batch_error.as_ref()?.get().cloned()
    }

    pub(super) fn send_result(self, result: Result<SendReceipt, ClientError>) {
        if let (Err(error), Some(batch_error)) = (&result, self.batch_error) {
            batch_error.get_or_init(|| error.clone());
        }
        let _ = self.sender.send(result);
    }
}

/// It has a queue of its own, so that it overtakes calls, which may be waiting for the write lock
/// or for the resumption itself.
pub(crate) enum Control {
    Suspend { reply: oneshot::Sender<()> },
    Resume,
}

/// The worker's ends of the channels.
pub(crate) struct Receivers {
    pub calls: mpsc::Receiver<Call>,
    pub writes: WriteAdmitter,
    pub controls: mpsc::Receiver<Control>,
    /// Counts the running calls that need a connection.
    pub leases: watch::Receiver<usize>,
}

/// The calls that the worker has taken from the queue and has not run.
#[derive(Default)]
pub(super) struct CallBatch {
    pub reads: Vec<Read>,
    pub writes: Vec<Write>,
    pub is_closing: bool,
}

impl CallBatch {
    /// `None` means that every client handle was dropped.
    pub fn push_call(&mut self, call: Option<Call>) {
        match call {
            Some(Call::Read(read)) => self.reads.push(read),
            Some(Call::Write(write)) => self.writes.push(write),
            Some(Call::Close) | None => self.is_closing = true,
        }
    }

    /// Takes the queued calls. All are taken before any runs, because each can wake a blocked caller,
    /// who would otherwise refill one slot and block again.
    pub fn take_calls(&mut self, receivers: &mut Receivers) {
        while !self.is_closing && self.reads.len() + self.writes.len() < CALL_QUEUE_CAPACITY {
            match receivers.calls.try_recv() {
                Err(TryRecvError::Empty) => break,
                call => self.push_call(call.ok()),
            }
        }
        receivers.writes.admit_writes();
    }
}

impl Write {
    pub(super) fn fail(self, error: ClientError) {
        match self {
            Self::Operation(operation) => operation(Err(error.clone()))(Err(error)),
            Self::Send { reply, .. } => reply.send_result(Err(error)),
        }
    }
}
