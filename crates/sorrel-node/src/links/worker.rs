//! A thread that serves a [`LinkTable`] for the node's thread.

use std::io;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::task::Waker;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use sorrel_net::event_loop::EventLoop;
use sorrel_relay::Input;

use super::codecs::LinkCodec;
use super::offload::read_thread_cpu_time;
use super::table::{LinkCommand, LinkTable, Window};

/// The worker reads nothing while the node has not taken this much input. The rest waits in the
/// sockets, where the links take turns and their senders notice it.
const MAX_QUEUED_COST: usize = 2 << 20;

/// The cost of an input besides its bytes.
const INPUT_COST: usize = 2 << 10;

/// The node's thread blocks while this many batches of commands wait. The worker never blocks on it.
const MAX_BATCH_COUNT: usize = 16;

/// Fewer commands wait for the next write.
const MIN_BATCH_COMMAND_COUNT: usize = 64;

/// The worker polls at most this often unless the node wakes it, and reads at most this long before
/// it takes commands again.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

const IDLE_INTERVAL: Duration = Duration::from_secs(1);

pub type ReadWindow<C> = (Window<C>, Vec<Input>);

/// The end of the node's thread.
pub struct WorkerHandle<C: LinkCodec> {
    thread: JoinHandle<LinkTable<C>>,
    waker: Waker,
    batches: mpsc::SyncSender<Batch<C>>,
    commands: Vec<LinkCommand<C>>,
    windows: mpsc::Receiver<ReadWindow<C>>,
    counters: Arc<Counters>,
}

struct Batch<C: LinkCodec> {
    commands: Vec<LinkCommand<C>>,
    /// As for [`LinkTable::write_links`].
    is_due: bool,
}

#[derive(Default)]
struct Counters {
    queued_cost: AtomicUsize,
    /// The links in the last write that was due.
    written_count: AtomicUsize,
    cpu_time_us: AtomicU64,
}

struct Worker<C: LinkCodec> {
    event_loop: EventLoop,
    node_waker: Waker,
    batches: mpsc::Receiver<Batch<C>>,
    windows: mpsc::Sender<ReadWindow<C>>,
    counters: Arc<Counters>,
}

impl<C: LinkCodec> WorkerHandle<C> {
    /// Takes `table` from `node_loop`, unless it fails.
    pub fn start(name: &str, table: &mut LinkTable<C>, node_loop: &EventLoop) -> io::Result<Self> {
        let (batch_sender, batches) = mpsc::sync_channel(MAX_BATCH_COUNT);
        let (windows, window_receiver) = mpsc::channel();
        let (table_sender, tables) = mpsc::channel();
        let (event_loop, counters) = (EventLoop::new()?, Arc::<Counters>::default());
        let waker = event_loop.create_waker();
        let worker = Worker {
            event_loop,
            node_waker: node_loop.create_waker(),
            batches,
            windows,
            counters: Arc::clone(&counters),
        };
        let run = move || worker.run(tables.recv().expect("the table follows the start"));
        let thread = std::thread::Builder::new().name(name.into()).spawn(run)?;
        table.deregister_sockets(node_loop);
        (table_sender.send(std::mem::take(table))).expect("the thread waits for the table");
        Ok(Self {
            thread,
            waker,
            batches: batch_sender,
            commands: Vec::new(),
            windows: window_receiver,
            counters,
        })
    }

    /// Returns the table after every command has been applied, and the windows that were not taken.
    pub fn stop(mut self) -> (LinkTable<C>, impl Iterator<Item = ReadWindow<C>>) {
        self.send_batch(false);
        drop(self.batches);
        self.waker.wake();
        let table = self.thread.join().expect("a link thread does not panic");
        (table, self.windows.into_iter())
    }

    pub fn push_command(&mut self, command: LinkCommand<C>) {
        self.commands.push(command);
    }

    /// Like [`LinkTable::write_links`], but returns the number of links in an earlier write.
    pub fn write_links(&mut self, is_due: bool) -> usize {
        let is_flushed = matches!(self.commands.last(), Some(LinkCommand::Flush(_)));
        if is_due || is_flushed || self.commands.len() >= MIN_BATCH_COMMAND_COUNT {
            self.send_batch(is_due);
        }
        self.counters.written_count.load(Relaxed)
    }

    pub fn take_window(&mut self) -> Option<ReadWindow<C>> {
        let (window, inputs) = self.windows.try_recv().ok()?;
        let cost = compute_cost(&window);
        let old_cost = self.counters.queued_cost.fetch_sub(cost, Relaxed);
        if old_cost >= MAX_QUEUED_COST / 2 && old_cost - cost < MAX_QUEUED_COST / 2 {
            self.waker.wake_by_ref();
        }
        Some((window, inputs))
    }

    pub fn take_cpu_time(&self) -> Duration {
        Duration::from_micros(self.counters.cpu_time_us.swap(0, Relaxed))
    }

    fn send_batch(&mut self, is_due: bool) {
        let next_commands = Vec::with_capacity(self.commands.len());
        let commands = std::mem::replace(&mut self.commands, next_commands);
        (self.batches.send(Batch { commands, is_due })).expect("a link thread does not panic");
        self.waker.wake_by_ref();
    }
}

impl<C: LinkCodec> Worker<C> {
    fn run(mut self, mut table: LinkTable<C>) -> LinkTable<C> {
        table.register_sockets(&self.event_loop);
        let (mut edges, mut deadline, mut cpu_time_us) = (Vec::new(), Instant::now(), 0);
        loop {
            (self.event_loop.poll(deadline, &mut edges)).expect("a poll of its own loop succeeds");
            edges.iter().for_each(|edge| table.handle_edge(*edge));
            let started_at = Instant::now();
            if !self.apply_batches(&mut table) {
                return table;
            }
            self.read_windows(&mut table);
            table.write_links(false);
            let total_us = read_thread_cpu_time().as_micros() as u64;
            let added_us = total_us - std::mem::replace(&mut cpu_time_us, total_us);
            self.counters.cpu_time_us.fetch_add(added_us, Relaxed);
            if !table.has_ready_link() || self.is_queue_full() {
                self.event_loop.wait_for_wake(started_at + POLL_INTERVAL);
            }
            deadline = started_at + IDLE_INTERVAL * u32::from(!table.has_ready_link());
        }
    }

    /// Returns false once the node has taken the table back.
    fn apply_batches(&mut self, table: &mut LinkTable<C>) -> bool {
        let mut is_due = false;
        for _ in 0..=MAX_BATCH_COUNT {
            let batch = match self.batches.try_recv() {
                Ok(batch) => batch,
                Err(mpsc::TryRecvError::Empty) => break,
                Err(mpsc::TryRecvError::Disconnected) => return false,
            };
            for command in batch.commands {
                table.apply_command(&self.event_loop, command);
            }
            is_due |= batch.is_due;
        }
        let written_count = table.write_links(is_due);
        if is_due {
            self.counters.written_count.store(written_count, Relaxed);
        }
        true
    }

    fn read_windows(&mut self, table: &mut LinkTable<C>) {
        let (deadline, mut has_sent) = (Instant::now() + POLL_INTERVAL, false);
        let mut inputs = Vec::new();
        while !self.is_queue_full()
            && let Some(window) = table.read_window(&mut inputs)
        {
            if window.input_count > 0 || window.is_last {
                (self.counters.queued_cost).fetch_add(compute_cost(&window), Relaxed);
                // It fails only if the node has panicked.
                let _ = self
                    .windows
                    .send((window, Vec::from_iter(inputs.drain(..))));
                has_sent = true;
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        if has_sent {
            self.node_waker.wake_by_ref();
        }
    }

    fn is_queue_full(&self) -> bool {
        self.counters.queued_cost.load(Relaxed) >= MAX_QUEUED_COST
    }
}

fn compute_cost<C: LinkCodec>(window: &Window<C>) -> usize {
    window.byte_count + window.input_count * INPUT_COST
}
