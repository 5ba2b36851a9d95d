//! The waits of a server thread that owns its sockets: for their readiness, for the end of a tick,
//! and for other threads. The caller writes the loop.
//!
//! A wake-up or a packet costs more than a request, so a busy thread handles its input in ticks. It
//! polls, does the work, writes once to each socket, and sleeps for the rest of the tick. An idle
//! thread blocks in its poll and answers at once, and a saturated one never sleeps.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::task::{Wake, Waker};
use std::thread::Thread;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use crate::tls::TlsSocket;

/// Further events wait for the next poll.
const MAX_EVENTS_PER_POLL: usize = 4096;

const WAKER_TOKEN: Token = Token(usize::MAX);

/// It can move to another thread until its first [`Self::wait_for_wake`].
pub struct EventLoop {
    poll: Poll,
    events: Events,
    signal: Arc<Signal>,
}

/// An edge in the state of a socket. Pass it to [`TlsSocket::handle_readiness`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Readiness {
    /// That of [`EventLoop::register`].
    pub token: usize,
    /// Input, its end or an error has arrived.
    pub is_readable: bool,
    /// The send buffer has room.
    pub is_writable: bool,
    /// No further edge may follow, so a short read does not show that the input is used up.
    pub is_closed: bool,
}

/// Passes values to an event loop. The queue is unbounded, so the sender needs a bound of its own.
pub struct QueueSender<T> {
    sender: mpsc::Sender<T>,
    waker: Waker,
}

/// A wake makes a system call only if the thread is in a wait that it ends.
struct Signal {
    is_raised: AtomicBool,
    is_polling: AtomicBool,
    is_parked: AtomicBool,
    poll_waker: mio::Waker,
    thread: OnceLock<Thread>,
}

impl EventLoop {
    /// Creates one without sockets.
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let signal = Signal {
            is_raised: false.into(),
            is_polling: false.into(),
            is_parked: false.into(),
            poll_waker: mio::Waker::new(poll.registry(), WAKER_TOKEN)?,
            thread: OnceLock::new(),
        };
        Ok(Self {
            poll,
            events: Events::with_capacity(MAX_EVENTS_PER_POLL),
            signal: Arc::new(signal),
        })
    }

    /// Reports the edges of `socket` until it is dropped. The first event has its current state.
    pub fn register(&self, socket: &TlsSocket, token: usize) -> io::Result<()> {
        let source = &mut SourceFd(&socket.get_stream().as_raw_fd());
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll
            .registry()
            .register(source, Token(token), interest)
    }

    /// Needed only for a socket that moves to another loop.
    pub fn deregister(&self, socket: &TlsSocket) -> io::Result<()> {
        (self.poll.registry()).deregister(&mut SourceFd(&socket.get_stream().as_raw_fd()))
    }

    /// Returns a waker that ends the current or next [`Self::poll`] and [`Self::wait_for_wake`].
    pub fn create_waker(&self) -> Waker {
        Arc::clone(&self.signal).into()
    }

    /// Returns a queue whose sender wakes this loop. Empty it after each poll.
    pub fn create_queue<T>(&self) -> (QueueSender<T>, mpsc::Receiver<T>) {
        let ((sender, receiver), waker) = (mpsc::channel(), self.create_waker());
        (QueueSender { sender, waker }, receiver)
    }

    /// Blocks until an event, a wake, or `deadline`, rounded up to a millisecond. Replaces `ready`.
    pub fn poll(&mut self, deadline: Instant, ready: &mut Vec<Readiness>) -> io::Result<()> {
        let signal = &self.signal;
        let timeout = deadline.saturating_duration_since(Instant::now());
        signal.is_polling.store(!timeout.is_zero(), SeqCst);
        let timeout = match signal.is_raised.load(SeqCst) {
            true => Duration::ZERO,
            false => timeout,
        };
        let result = self.poll.poll(&mut self.events, Some(timeout));
        signal.is_polling.store(false, SeqCst);
        // The read orders the caller's checks after the writes that the wake has announced.
        signal.is_raised.swap(false, SeqCst);
        ready.clear();
        let events = (self.events.iter()).filter(|event| event.token() != WAKER_TOKEN);
        ready.extend(events.map(|event| {
            let is_closed = event.is_read_closed() || event.is_error();
            Readiness {
                token: event.token().0,
                is_readable: event.is_readable() || is_closed,
                is_writable: event.is_writable() || event.is_error(),
                is_closed,
            }
        }));
        match result {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    /// Sleeps for the rest of a tick. Neither sockets nor wakes end it.
    pub fn sleep_until(&self, deadline: Instant) {
        std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
    }

    /// Sleeps until `deadline`, unless or until there is a wake after the last poll.
    pub fn wait_for_wake(&self, deadline: Instant) {
        let signal = &self.signal;
        signal.thread.get_or_init(std::thread::current);
        signal.is_parked.store(true, SeqCst);
        while !signal.is_raised.load(SeqCst)
            && let Some(duration) = deadline.checked_duration_since(Instant::now())
        {
            std::thread::park_timeout(duration);
        }
        signal.is_parked.store(false, SeqCst);
    }
}

impl<T> QueueSender<T> {
    /// Returns `value` if the receiver is gone.
    pub fn send(&self, value: T) -> Result<(), T> {
        self.sender.send(value).map_err(|error| error.0)?;
        self.waker.wake_by_ref();
        Ok(())
    }
}

impl<T> Clone for QueueSender<T> {
    fn clone(&self) -> Self {
        Self {
            sender: self.sender.clone(),
            waker: self.waker.clone(),
        }
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.is_raised.swap(true, SeqCst) {
            return;
        }
        if self.is_polling.load(SeqCst) {
            (self.poll_waker.wake()).expect("a write to the loop's own descriptor succeeds");
        } else if self.is_parked.load(SeqCst) {
            self.thread.get().expect("it is set first").unpark();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_wake_is_lost_in_either_wait() {
        let mut event_loop = EventLoop::new().unwrap();
        let (sender, receiver) = event_loop.create_queue();
        let (answer_sender, answers) = mpsc::channel();
        std::thread::spawn(move || {
            (0..).try_for_each(|index| sender.send(index).ok().and(answers.recv().ok()))
        });
        let deadline = Instant::now() + Duration::from_secs(120);
        for expected in 0..5_000 {
            let value = loop {
                if expected % 2 == 0 {
                    event_loop.wait_for_wake(deadline);
                }
                event_loop.poll(deadline, &mut Vec::new()).unwrap();
                assert!(Instant::now() < deadline);
                if let Ok(value) = receiver.try_recv() {
                    break value;
                }
            };
            assert_eq!(value, expected);
            answer_sender.send(()).unwrap();
        }
    }

    #[test]
    fn wake_does_not_end_the_sleep_of_a_tick() {
        let event_loop = EventLoop::new().unwrap();
        let deadline = Instant::now() + Duration::from_millis(50);
        event_loop.create_waker().wake();
        event_loop.sleep_until(deadline);
        assert!(Instant::now() >= deadline);
    }
}
