//! The links of one kind as the node's thread sees them, whichever thread serves them.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use sorrel_net::event_loop::{EventLoop, Readiness};
use sorrel_relay::Input;

use super::codecs::LinkCodec;
use super::table::{LinkCommand, LinkTable, Window};
use super::worker::{ReadWindow, WorkerHandle};

/// Each link's inputs and outputs keep their order, also across a move. A window may still arrive
/// from a link that has been closed.
pub struct LinkGroup<C: LinkCodec> {
    /// Empty while there is a worker.
    table: LinkTable<C>,
    worker: Option<WorkerHandle<C>>,
    /// What a worker has read. It precedes any other input.
    windows: VecDeque<ReadWindow<C>>,
}

impl<C: LinkCodec> Default for LinkGroup<C> {
    fn default() -> Self {
        Self {
            table: LinkTable::default(),
            worker: None,
            windows: VecDeque::new(),
        }
    }
}

impl<C: LinkCodec> LinkGroup<C> {
    #[inline]
    pub fn apply_command(&mut self, event_loop: &EventLoop, command: LinkCommand<C>) {
        match &mut self.worker {
            Some(worker) => worker.push_command(command),
            None => self.table.apply_command(event_loop, command),
        }
    }

    pub fn handle_edge(&mut self, edge: Readiness) {
        self.table.handle_edge(edge);
    }

    /// Returns whether [`Self::read_window`] returns a window, which may be empty.
    pub fn poll_input(&mut self) -> bool {
        if self.windows.is_empty() {
            (self.windows).extend(self.worker.as_mut().and_then(WorkerHandle::take_window));
        }
        self.has_own_input()
    }

    /// Returns whether input waits that no edge or wake will announce.
    pub fn has_own_input(&self) -> bool {
        !self.windows.is_empty() || self.table.has_ready_link()
    }

    /// Appends the inputs of the next window to `inputs`.
    pub fn read_window(&mut self, inputs: &mut Vec<Input>) -> Option<Window<C>> {
        self.poll_input();
        let Some((window, mut window_inputs)) = self.windows.pop_front() else {
            return self.table.read_window(inputs);
        };
        inputs.append(&mut window_inputs);
        Some(window)
    }

    /// See [`LinkTable::write_links`].
    pub fn write_links(&mut self, is_due: bool) -> usize {
        match &mut self.worker {
            Some(worker) => worker.write_links(is_due),
            None => self.table.write_links(is_due),
        }
    }

    /// Returns the CPU time of the worker since the last call, if there is one.
    pub fn take_worker_time(&self) -> Option<Duration> {
        self.worker.as_ref().map(WorkerHandle::take_cpu_time)
    }

    /// Moves the links from `event_loop` to a thread called `name`, unless they have one.
    pub fn start_worker(&mut self, name: &str, event_loop: &EventLoop) -> io::Result<()> {
        if self.worker.is_none() {
            let worker = WorkerHandle::start(name, &mut self.table, event_loop)?;
            self.worker = Some(worker);
        }
        Ok(())
    }

    /// Moves the links back to `event_loop`. It blocks for at most two rounds of the worker.
    pub fn stop_worker(&mut self, event_loop: &EventLoop) {
        if let Some(worker) = self.worker.take() {
            let (table, windows) = worker.stop();
            self.table = table;
            self.table.register_sockets(event_loop);
            self.windows.extend(windows);
        }
    }

    #[cfg(test)]
    pub fn count_queued_inputs(&self) -> usize {
        self.windows.iter().map(|(_, inputs)| inputs.len()).sum()
    }

    pub fn close_links(&mut self, event_loop: &EventLoop) {
        self.stop_worker(event_loop);
        *self = Self::default();
    }
}
