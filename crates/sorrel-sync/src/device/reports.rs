//! Cumulative acknowledgments and their aggregates: building a report, and applying one.
//!
//! Recipients acknowledge to the author only, and the author passes the aggregate on. A blob in a
//! group of n therefore costs at most 2n control cells instead of n², and none where data cells
//! have room for the reports.

use sorrel_wire::codec;
use sorrel_wire::keys::derive_bytes;

use super::Device;
use crate::identity::DeviceId;
use crate::message::{BranchSummary, Lag, Report};
use crate::parcel::Parcel;
use crate::record::{MAX_SEQ, Position};
use crate::roster::Membership;
use crate::storage::{Storage, StorageError};
use crate::stream::{BranchId, Claim, Marks};

impl<S: Storage> Device<S> {
    /// Builds the report of a status. Unless `is_full`, it covers only the two devices' streams.
    pub(super) fn build_report(
        &mut self,
        peer_id: DeviceId,
        is_full: bool,
    ) -> Result<Report, StorageError> {
        let own_id = self.get_own_branch_id();
        let own_head = self.find_advertised_head()?;
        let mut report = self.create_report(peer_id);
        for (id, branch) in self.state.iterate_branches() {
            let head = if id == own_id { own_head } else { branch.head };
            if head.seq > 0 && (is_full || id == own_id || id.author == peer_id) {
                report
                    .summaries
                    .push(self.summarize_branch(id, head, is_full || id == own_id));
            }
        }
        self.mark_published(peer_id);
        Ok(report)
    }

    /// Puts a report into the padding of `parcel`, the copy of the own record after `parent`, as far
    /// as there is room. Returns whether it acknowledges the peer's stream.
    pub(super) fn attach_report(
        &mut self,
        peer_id: DeviceId,
        parent: Position,
        parcel: &mut Parcel,
    ) -> bool {
        let mut report = self.create_report(peer_id);
        let peer_branches = self
            .state
            .streams
            .get(&peer_id)
            .into_iter()
            .flat_map(|stream| stream.iterate_branches());
        report.summaries.extend(
            peer_branches.map(|(id, branch)| self.summarize_branch(id, branch.head, false)),
        );
        let padding_bytes = parcel.count_padding_bytes();
        if parent.seq > 0 && self.state.roster.count_members() > 2 {
            report
                .summaries
                .push(self.summarize_branch(self.get_own_branch_id(), parent, true));
            match codec::get_encoded_size(&report) <= padding_bytes {
                true => self.mark_published(peer_id),
                false => drop(report.summaries.pop()),
            }
        }
        let encoded = codec::encode(&report);
        let has_room = encoded.len() <= padding_bytes;
        if has_room {
            parcel.report = encoded.into();
        }
        has_room
    }

    /// Applies `report`. Returns whether it names a head that this device lacks.
    pub(super) fn apply_report(
        &mut self,
        sender: DeviceId,
        report: &Report,
    ) -> Result<bool, StorageError> {
        let known_length = self.state.roster.find_prefix_length(report.roster_digest);
        let has_same_roster = known_length == Some(self.state.get_roster_length());
        let exchange = &mut self.state.get_peer_mut(sender).exchange;
        exchange.known_roster_length = exchange.known_roster_length.max(known_length.unwrap_or(0));
        exchange.full.discharge(report.seen_counter);

        let mut has_unknown_head = false;
        for summary in &report.summaries {
            let (author, head) = (summary.author, summary.head);
            if !self.is_valid_head(author, head) {
                continue;
            }
            let lags = summary.lags.as_ref().filter(|_| has_same_roster);
            let aggregate = lags
                .map(|lags| self.expand_lags(head.seq, lags))
                .unwrap_or_default();
            let branch_index = self.find_or_claim_head(sender, author, head)?;
            let stream = &self.state.streams[&author];
            let (highest_seq, awaited_seq) = (stream.get_highest_seq(), stream.awaited_seq);
            if branch_index.is_none() {
                has_unknown_head = true;
                self.state
                    .get_stream_mut(author)
                    .raise_awaited_seq(head.seq);
            }

            // Nobody can know of a record or an acknowledgment that this device never committed.
            let own_id = self.identity.device_id;
            let lost_seq = (aggregate.iter())
                .find(|(device_id, marks)| *device_id == own_id && marks.acknowledged > highest_seq)
                .map(|(_, marks)| marks.acknowledged)
                .or((author == own_id && branch_index.is_none()).then_some(head.seq));
            if let Some(lost_seq) = lost_seq {
                // Reports repeat the proof until the gap closes, which must not extend the timeouts.
                if !self.state.core.owes_announcement || lost_seq > awaited_seq {
                    self.restart_request_timeouts();
                }
                // The acknowledgments of the lost records are lost too, and polls bring them back.
                self.state.core.owes_announcement = true;
                self.record_restore();
            }

            if let (Some(index), Some(_)) = (branch_index, known_length) {
                let id = BranchId { author, index };
                self.raise_marks(id, sender, Marks::from_acknowledged(head.seq));
                for (device_id, mut marks) in aggregate {
                    // `delivered` and pruning of own blobs rest on first-hand acknowledgments only.
                    if author == own_id {
                        marks.acknowledged = 0;
                    }
                    self.raise_marks(id, device_id, marks);
                }
            }
        }
        Ok(has_unknown_head)
    }

    pub(super) fn is_valid_head(&self, author: DeviceId, head: Position) -> bool {
        (1..=MAX_SEQ).contains(&head.seq) && self.state.roster.get_card(author).is_some()
    }

    /// Returns the branch of `head`, or records that `holder` has named a missing record.
    pub(super) fn find_or_claim_head(
        &mut self,
        holder: DeviceId,
        author: DeviceId,
        head: Position,
    ) -> Result<Option<usize>, StorageError> {
        let stream = self.state.get_stream_mut(author);
        let branch_index = stream.find_branch(&mut self.database, head)?;
        if branch_index.is_none() {
            stream.add_claim(Claim { holder, head });
            self.gaps.invalidate_stream(author);
        }
        Ok(branch_index)
    }

    /// Records that `peer_id` holds everything that this device holds.
    pub(super) fn acknowledge_all(&mut self, peer_id: DeviceId) {
        for id in self.state.list_branch_ids() {
            let acknowledged = self.state.get_branch(id).head.seq;
            self.raise_marks(id, peer_id, Marks::from_acknowledged(acknowledged));
        }
    }

    pub(super) fn raise_marks(&mut self, id: BranchId, device_id: DeviceId, marks: Marks) {
        if device_id == self.identity.device_id {
            return;
        }
        let previous_seq = self.get_own_marks(device_id).acknowledged;
        let is_member = self.state.roster.is_member(device_id);
        if self
            .state
            .get_stream_mut(id.author)
            .raise_marks(id.index, device_id, is_member, marks)
        {
            self.schedule_review();
            if self.get_own_marks(device_id).acknowledged > previous_seq {
                self.record_ack_progress(device_id);
            }
        }
    }

    /// Returns the marks of `device_id` on the branch that this device writes.
    pub(super) fn get_own_marks(&self, device_id: DeviceId) -> Marks {
        self.state
            .get_branch(self.get_own_branch_id())
            .get_marks(device_id)
    }

    pub(super) fn compute_holdings_digest(&self) -> [u8; 16] {
        let mut heads: Vec<_> = self
            .state
            .iterate_branches()
            .map(|(_, branch)| branch.head)
            .collect();
        heads.sort_unstable();
        derive_bytes("holdings", &[&codec::encode(&heads)])
    }

    /// Returns how far all members have acknowledged, and settled, this device's own branch. The
    /// other members need the first to prune, and the second to know that they need not take over.
    pub(super) fn compute_published_marks(&self) -> (u64, u64) {
        let branch = self.state.get_branch(self.get_own_branch_id());
        let iterate_ids = || self.state.iterate_recipients().map(|(peer_id, _)| peer_id);
        (
            branch.find_least_mark(iterate_ids(), |marks| marks.acknowledged),
            branch.find_least_mark(iterate_ids(), Marks::get_settled_seq),
        )
    }

    fn mark_published(&mut self, peer_id: DeviceId) {
        self.state.get_peer_mut(peer_id).outbox.published_marks = self.compute_published_marks();
    }

    fn create_report(&self, peer_id: DeviceId) -> Report {
        Report {
            roster_digest: self.state.roster.get_digest(),
            seen_counter: self.state.peers[&peer_id].exchange.seen_counter,
            summaries: Vec::new(),
        }
    }

    /// Returns the last own record that has left this device. A peer that heard of a later one would
    /// wait for it forever if this device were destroyed.
    fn find_advertised_head(&mut self) -> Result<Position, StorageError> {
        let progress = self
            .state
            .iterate_recipients()
            .map(|(peer_id, _)| self.get_outbox_seq(peer_id));
        let seq = progress.fold(self.state.core.sent_seq, u64::max);
        let stream = &self.state.streams[&self.identity.device_id];
        Ok(match seq {
            0 => Position::default(),
            _ if seq >= stream.branches[0].head.seq => stream.branches[0].head,
            _ => stream.read_record(&mut self.database, 0, seq)?.id.position,
        })
    }

    fn summarize_branch(&self, id: BranchId, head: Position, has_aggregate: bool) -> BranchSummary {
        let branch = self.state.get_branch(id);
        let devices = self.state.roster.iterate_devices().enumerate();
        let lags = devices.filter_map(|(device_index, (device_id, membership))| {
            let marks = branch.get_marks(device_id);
            let is_behind = match membership {
                Membership::Member => marks.acknowledged < head.seq,
                _ => marks
                    .final_seq
                    .is_some_and(|final_seq| marks.get_settled_seq() < final_seq),
            };
            (is_behind && device_id != self.identity.device_id).then(|| Lag {
                device_index,
                unacknowledged_count: head.seq.saturating_sub(marks.acknowledged),
                unreleased_count: head.seq.saturating_sub(marks.released),
            })
        });
        BranchSummary {
            author: id.author,
            head,
            lags: has_aggregate.then(|| lags.collect()),
        }
    }

    /// Returns the marks that `lags` states for each device of the roster.
    fn expand_lags(&self, head_seq: u64, lags: &[Lag]) -> Vec<(DeviceId, Marks)> {
        let mut lags = lags.iter().peekable();
        let devices = self.state.roster.iterate_devices().enumerate();
        let expand = |(index, (device_id, membership))| {
            let (acknowledged, released) = match lags.next_if(|lag| lag.device_index == index) {
                Some(lag) => (
                    head_seq.saturating_sub(lag.unacknowledged_count),
                    head_seq.saturating_sub(lag.unreleased_count),
                ),
                None if membership == Membership::Member => (head_seq, 0),
                None => (0, head_seq),
            };
            (
                device_id,
                Marks {
                    acknowledged,
                    released,
                    ..Marks::default()
                },
            )
        };
        devices.map(expand).collect()
    }
}
