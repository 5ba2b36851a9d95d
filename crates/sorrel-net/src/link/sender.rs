//! The send queue of a link on Tokio, and the task that drains it.
//!
//! Frames are encoded straight into one shared buffer. The writer task takes the whole buffer at
//! once, so every frame queued during a write shares the next TLS records and system call.

use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};

use serde::Serialize;
use tokio::io::{AsyncWriteExt, WriteHalf};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::{FrameBuffer, MAX_LINK_MESSAGE_BYTES};
use crate::tls::TlsStream;

/// The sending half of a link. Clones share one queue.
///
/// The queue takes frames while it holds less than its capacity, besides the batch being written.
#[derive(Clone)]
pub struct LinkSender(Arc<Queue>);

/// Why a frame was not queued.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The queue is at its capacity because the peer reads too slowly.
    #[error("the link's send queue is full")]
    Full,

    /// The link has ended.
    #[error("the link is closed")]
    Closed,

    /// The frame can never be sent.
    #[error("frame_bytes={frame_bytes} exceeds max_bytes={MAX_LINK_MESSAGE_BYTES}")]
    TooLarge {
        /// The length of the encoded frame.
        frame_bytes: usize,
    },
}

pub(super) struct Queue {
    batch: Mutex<Batch>,
    capacity_bytes: usize,
    not_empty: Notify,
    not_full: Notify,
    closed: CancellationToken,
}

#[derive(Default)]
struct Batch {
    frames: FrameBuffer,
    /// The writer task has been woken for `frames`.
    is_flush_requested: bool,
    /// Repeats [`Queue::closed`], which has a lock of its own.
    is_closed: bool,
}

impl LinkSender {
    /// Queues `frame` without waiting.
    pub fn try_send_frame<T: Serialize>(&self, frame: &T) -> Result<(), SendError> {
        let mut batch = self.0.lock_batch();
        batch.check_room(self.0.capacity_bytes)?;
        batch.frames.push_frame(frame)?;
        if !std::mem::replace(&mut batch.is_flush_requested, true) {
            self.0.not_empty.notify_one();
        }
        Ok(())
    }

    /// Queues `frame`, waiting while the queue is full. Cancel safe.
    pub async fn send_frame<T: Serialize>(&self, frame: &T) -> Result<(), SendError> {
        loop {
            match self.try_send_frame(frame) {
                Err(SendError::Full) => self.wait_for_room().await?,
                result => return result,
            }
        }
    }

    async fn wait_for_room(&self) -> Result<(), SendError> {
        loop {
            let not_full = pin!(self.0.not_full.notified());
            let result = self.0.lock_batch().check_room(self.0.capacity_bytes);
            match result {
                Err(SendError::Full) => not_full.await,
                result => return result,
            }
        }
    }

    /// Returns the number of bytes that the writer task has not taken yet.
    pub fn get_queued_bytes(&self) -> usize {
        self.0.lock_batch().frames.get_queued_bytes()
    }

    /// Ends the link at once and discards queued frames. The reader then returns an error.
    pub fn close(&self) {
        self.0.close();
    }

    /// Returns whether the link was closed, a write failed or the reader was dropped.
    pub fn is_closed(&self) -> bool {
        self.0.closed.is_cancelled()
    }
}

pub(super) fn create_queue(capacity_bytes: usize) -> (LinkSender, Arc<Queue>) {
    let queue = Arc::new(Queue {
        batch: Mutex::default(),
        capacity_bytes,
        not_empty: Notify::new(),
        not_full: Notify::new(),
        closed: CancellationToken::new(),
    });
    (LinkSender(Arc::clone(&queue)), queue)
}

impl Queue {
    pub(super) async fn run_writer(self: Arc<Self>, stream: WriteHalf<TlsStream>) {
        // The reader reports the end of the link, so the write error adds nothing.
        self.closed
            .run_until_cancelled(self.write_batches(stream))
            .await;
        self.close();
    }

    pub(super) fn close(&self) {
        self.lock_batch().is_closed = true;
        self.closed.cancel();
        self.not_full.notify_waiters();
    }

    pub(super) async fn wait_for_close(&self) {
        self.closed.cancelled().await;
    }

    async fn write_batches(&self, mut stream: WriteHalf<TlsStream>) -> io::Result<()> {
        let mut frames = FrameBuffer::default();
        loop {
            // The tasks that were runnable before this one have added their frames by then.
            self.not_empty.notified().await;
            {
                let mut batch = self.lock_batch();
                std::mem::swap(&mut batch.frames, &mut frames);
                batch.is_flush_requested = false;
            }
            self.not_full.notify_waiters();
            stream.write_all(frames.get_bytes()).await?;
            stream.flush().await?;
            frames.clear();
        }
    }

    fn lock_batch(&self) -> MutexGuard<'_, Batch> {
        self.batch.lock().expect("encoding a frame does not panic")
    }
}

impl Batch {
    fn check_room(&self, capacity_bytes: usize) -> Result<(), SendError> {
        if self.is_closed {
            Err(SendError::Closed)
        } else if self.frames.get_queued_bytes() >= capacity_bytes.max(1) {
            Err(SendError::Full)
        } else {
            Ok(())
        }
    }
}
