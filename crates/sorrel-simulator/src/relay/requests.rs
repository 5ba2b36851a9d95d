//! Client requests for scripted scenarios.

use sorrel_wire::frame::{NodeId, Tag};
use sorrel_wire::mailbox::{MAX_BATCH_CELLS, WriteOperation, WriteResponse};

use super::clients::{ReadMode, SubscriptionState, WriteOutcome};
use super::cluster::Cluster;
use super::gateway::Route;
use super::oracle::{CellIndex, MailboxIndex};
use super::violation::Violation;

impl Cluster {
    /// Sends one update through `route` and waits for its answer.
    pub fn update_mailbox(
        &mut self,
        route: impl Into<Route>,
        mailbox: MailboxIndex,
        append: &[CellIndex],
        release: &[CellIndex],
    ) -> Result<WriteOutcome, Violation> {
        self.send_write(route, mailbox, self.build_update(append, release))
    }

    /// Sends one append through `route`, and returns its tag for [`Self::take_outcome`].
    pub fn start_append(
        &mut self,
        route: impl Into<Route>,
        mailbox: MailboxIndex,
        cells: &[CellIndex],
    ) -> Tag {
        self.start_write(route.into(), mailbox, self.build_update(cells, &[]), false)
    }

    /// Returns the answer to the write `tag`, if it has arrived.
    pub fn take_outcome(&mut self, tag: Tag) -> Option<WriteOutcome> {
        self.clients.outcomes.remove(&tag)
    }

    /// Sends one probe through the coordinator `node_id` and waits for its answer.
    pub fn probe_cells(
        &mut self,
        node_id: NodeId,
        mailbox: MailboxIndex,
        cells: &[CellIndex],
    ) -> Result<WriteOutcome, Violation> {
        self.send_write(node_id, mailbox, self.build_probe(cells))
    }

    /// Sends one inspection through the coordinator `node_id` and waits for its answer.
    pub fn inspect_cells(
        &mut self,
        node_id: NodeId,
        mailbox: MailboxIndex,
        cells: &[CellIndex],
    ) -> Result<WriteOutcome, Violation> {
        self.send_write(node_id, mailbox, self.build_inspection(cells))
    }

    /// Seals `mailbox` through the coordinator `node_id` and waits for the answer.
    pub fn seal_mailbox(
        &mut self,
        node_id: NodeId,
        mailbox: MailboxIndex,
    ) -> Result<WriteOutcome, Violation> {
        self.send_write(node_id, mailbox, WriteOperation::Seal)
    }

    /// Adds a new token through the coordinator `node_id` and waits for the answer.
    pub fn add_token(
        &mut self,
        node_id: NodeId,
        mailbox: MailboxIndex,
    ) -> Result<WriteOutcome, Violation> {
        let update = self.create_token(Vec::new());
        self.send_write(node_id, mailbox, WriteOperation::AddToken(update))
    }

    /// Appends a new cell with a new marker through the coordinator `node_id` and waits for the answer.
    pub fn append_with_marker(
        &mut self,
        node_id: NodeId,
        mailbox: MailboxIndex,
    ) -> Result<WriteOutcome, Violation> {
        let write = self.create_marked_append(mailbox);
        self.send_write(node_id, mailbox, write)
    }

    /// Reads the markers of `mailbox` through the coordinator `node_id` and waits for the answer.
    pub fn read_markers(
        &mut self,
        node_id: NodeId,
        mailbox: MailboxIndex,
    ) -> Result<WriteOutcome, Violation> {
        self.send_write(
            node_id,
            mailbox,
            WriteOperation::ReadMarkers { should_seal: false },
        )
    }

    /// Claims the slot of `mailbox` with a new value and waits for the answer.
    pub fn claim_slot(
        &mut self,
        node_id: NodeId,
        mailbox: MailboxIndex,
    ) -> Result<WriteOutcome, Violation> {
        let claim = self.create_claim();
        self.send_write(node_id, mailbox, claim)
    }

    /// Reads the slot of `mailbox` and waits for the answer.
    pub fn read_slot(
        &mut self,
        node_id: NodeId,
        mailbox: MailboxIndex,
    ) -> Result<WriteOutcome, Violation> {
        self.send_write(node_id, mailbox, WriteOperation::ReadSlot)
    }

    /// Creates and appends any number of cells.
    ///
    /// # Panics
    /// If an update is not confirmed.
    #[track_caller]
    pub fn store_cells(
        &mut self,
        route: impl Into<Route> + Copy,
        mailbox: MailboxIndex,
        cell_count: usize,
    ) -> Result<Vec<CellIndex>, Violation> {
        let cells = self.create_cells(mailbox, cell_count);
        for batch in cells.chunks(MAX_BATCH_CELLS) {
            let outcome = self.update_mailbox(route, mailbox, batch, &[])?;
            let is_confirmed = matches!(outcome, Ok(WriteResponse::Confirmed { .. }));
            assert!(is_confirmed, "the append ended as {outcome:?}");
        }
        Ok(cells)
    }

    /// Returns what the subscription `tag` has delivered.
    pub fn get_subscription(&self, tag: Tag) -> &SubscriptionState {
        &self.clients.subscriptions[&tag]
    }

    /// Returns the cells that `node_id` itself pushes before `caught_up`, and acks none.
    pub fn read_mailbox(
        &mut self,
        node_id: NodeId,
        mailbox: MailboxIndex,
    ) -> Result<Vec<CellIndex>, Violation> {
        self.catch_up(node_id, mailbox, ReadMode::Observe, false)
    }

    /// Acks and returns the cells up to `caught_up`. It starts at `node_id` and follows redirects.
    pub fn drain_mailbox(
        &mut self,
        node_id: NodeId,
        mailbox: MailboxIndex,
    ) -> Result<Vec<CellIndex>, Violation> {
        self.catch_up(node_id, mailbox, ReadMode::Consume, true)
    }

    /// Subscribes, again after each failure, until a subscription catches up. Returns its cells in
    /// ascending order.
    fn catch_up(
        &mut self,
        node_id: NodeId,
        mailbox: MailboxIndex,
        mode: ReadMode,
        should_follow_redirects: bool,
    ) -> Result<Vec<CellIndex>, Violation> {
        let mut route = Route::Node(node_id);
        let mut tag = self.open_subscription(node_id, mailbox, mode);
        self.wait_until("a subscription catches up", |cluster| {
            let state = cluster.get_subscription(tag);
            let is_caught_up = state.is_caught_up;
            if !is_caught_up && !state.is_open {
                let gateway = cluster.gateways.get_mut(&route);
                let process = gateway.and_then(|gateway| gateway.process.as_mut());
                let target_id = process.and_then(|process| process.redirect_target.take());
                route = Route::Node(
                    target_id
                        .filter(|_| should_follow_redirects)
                        .unwrap_or(node_id),
                );
                tag = cluster.open_subscription(route, mailbox, mode);
            }
            is_caught_up
        })?;
        self.close_subscription(tag);
        Ok(Vec::from_iter(
            self.get_subscription(tag).pushed_cells.clone(),
        ))
    }

    fn send_write(
        &mut self,
        route: impl Into<Route>,
        mailbox: MailboxIndex,
        operation: WriteOperation,
    ) -> Result<WriteOutcome, Violation> {
        let tag = self.start_write(route.into(), mailbox, operation, false);
        self.wait_until("a write is answered", |cluster| {
            cluster.clients.outcomes.contains_key(&tag)
        })?;
        Ok(self.clients.outcomes[&tag].clone())
    }
}
