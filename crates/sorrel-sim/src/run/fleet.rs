//! All simulated groups of this process: enrolment, the schedule and the drain.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::bail;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc::UnboundedSender;

use super::{
    device::{DeviceContext, spawn_device},
    group::{GroupState, SharedGroup},
    supervisor::NodeOrder,
    tracker::GroupTracker,
};
use crate::{
    ground_truth::GroundTruth,
    history::Verdict,
    workload::{Action, DeviceAction, DeviceAddress, Partition, Population, Schedule, Workload},
};

/// Groups that enrol at once, per worker thread: enough to keep it busy during fsyncs.
const ENROLMENT_CONCURRENCY: usize = 16;
const ENROLMENT_TIMEOUT: Duration = Duration::from_secs(180);
const ENROLMENT_POLL_INTERVAL: Duration = Duration::from_millis(10);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Fleet {
    context: Arc<DeviceContext>,
    partition: Partition,
    /// In the order of `Partition::list_groups`.
    groups: Vec<SharedGroup>,
}

impl Fleet {
    /// Creates, links and adds every device through the relay, then puts it in its initial state.
    pub async fn enrol(
        context: Arc<DeviceContext>,
        workload: &Workload,
        population: &Population,
        schedule: &Schedule<'_>,
        partition: Partition,
    ) -> anyhow::Result<Self> {
        let groups: Vec<_> = partition
            .list_groups(population)
            .map(|index| {
                let cohort_index = population.groups[index as usize]
                    .cohort_index
                    .unwrap_or(workload.cohorts.len() as u16);
                let tracker =
                    GroupTracker::new(context.monitor_inputs.recorder.clone(), index, cohort_index);
                Arc::new(Mutex::new(GroupState::new(index, tracker)))
            })
            .collect();
        let fleet = Self {
            context,
            partition,
            groups,
        };
        let worker_count = tokio::runtime::Handle::current().metrics().num_workers();
        stream::iter(partition.list_groups(population))
            .map(|index| {
                fleet.enrol_group(
                    index,
                    population.groups[index as usize].devices.len(),
                    schedule,
                )
            })
            .buffer_unordered(ENROLMENT_CONCURRENCY * worker_count)
            .try_collect::<()>()
            .await?;
        Ok(fleet)
    }

    /// Carries out `schedule` from `start` to `end`, then drains until every group is complete or
    /// `drain_deadline` passes. It sleeps on the calling thread, which is more precise than a Tokio timer.
    pub fn play_schedule(
        &self,
        schedule: Schedule<'_>,
        start: Instant,
        end: Instant,
        drain_deadline: Option<Instant>,
        node_orders: UnboundedSender<NodeOrder>,
    ) {
        let mut actions = schedule
            .map(|(elapsed, action)| (start + elapsed, action))
            .peekable();
        let mut play_until = |deadline: Instant| {
            while let Some((at, action)) = actions.next_if(|(at, _)| *at <= deadline) {
                std::thread::sleep(at.saturating_duration_since(Instant::now()));
                match action {
                    Action::Device(device, action) => self.apply_action(device, action, at),
                    // There is no receiver if the cluster is not this process's.
                    Action::Node(node, action) => _ = node_orders.send((at, node, action)),
                }
            }
            std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        };
        play_until(end);
        let Some(drain_deadline) = drain_deadline else {
            return;
        };
        for group in &self.groups {
            group.lock().unwrap().start_drain(end);
        }
        let mut remaining_groups: Vec<_> = self.groups.iter().collect();
        while !remaining_groups.is_empty() && Instant::now() < drain_deadline {
            play_until(drain_deadline.min(Instant::now() + DRAIN_POLL_INTERVAL));
            remaining_groups.retain(|group| !group.lock().unwrap().advance_drain());
        }
    }

    /// Takes every device offline, so that stopping the cluster causes no reconnection attempts.
    pub fn disconnect_all(&self) {
        for group in &self.groups {
            let mut group = group.lock().unwrap();
            for member in 0..group.members.len() as u16 {
                group.apply_action(member, DeviceAction::Disconnect, Instant::now());
            }
        }
    }

    /// Stops all latency clocks and returns the verdict and the devices' errors.
    pub fn finish_run(&self, was_drained: bool) -> (Verdict, Vec<String>) {
        let (mut verdict, mut errors) = (Verdict::default(), Vec::new());
        for group in &self.groups {
            let mut group = group.lock().unwrap();
            verdict.merge(&group.tracker.finish_run(was_drained, Instant::now()));
            errors.extend(group.list_errors(was_drained));
        }
        (verdict, errors)
    }

    pub fn build_ground_truth(&self) -> GroundTruth {
        GroundTruth {
            groups: self
                .groups
                .iter()
                .map(|group| group.lock().unwrap().mailbox_ids.clone())
                .collect(),
        }
    }

    fn get_group(&self, index: u32) -> &SharedGroup {
        &self.groups[self.partition.get_local_index(index)]
    }

    fn apply_action(&self, device: DeviceAddress, action: DeviceAction, at: Instant) {
        let group = self.get_group(device.group);
        let added_member = group
            .lock()
            .unwrap()
            .apply_action(device.member, action, at);
        if let Some(member) = added_member {
            spawn_device(&self.context, group, member, Some(device.member));
        }
    }

    async fn enrol_group(
        &self,
        index: u32,
        device_count: usize,
        schedule: &Schedule<'_>,
    ) -> anyhow::Result<()> {
        let group = self.get_group(index);
        let members: Vec<u16> = (0..device_count)
            .map(|_| group.lock().unwrap().add_device())
            .collect();
        for &member in &members {
            spawn_device(&self.context, group, member, (member > 0).then_some(0));
        }
        self.wait_for_enrolment(group, GroupState::is_roster_synced)
            .await?;
        // Otherwise a dormant device would start with the roster records unacknowledged.
        group.lock().unwrap().flush_acknowledgments();
        self.wait_for_enrolment(group, |group| {
            group.members.iter().all(|member| member.is_idle)
        })
        .await?;
        let mut group = group.lock().unwrap();
        for member in members {
            for action in schedule.list_initial_actions(DeviceAddress {
                group: index,
                member,
            }) {
                group.apply_action(member, action, Instant::now());
            }
        }
        Ok(())
    }

    async fn wait_for_enrolment(
        &self,
        group: &SharedGroup,
        is_done: impl Fn(&GroupState) -> bool,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + ENROLMENT_TIMEOUT;
        loop {
            tokio::time::sleep(ENROLMENT_POLL_INTERVAL).await;
            let group = group.lock().unwrap();
            if is_done(&group) {
                return Ok(());
            }
            if let Some(failure) = group.list_errors(false).first() {
                bail!("enrolment failed: {failure}");
            }
            if Instant::now() > deadline {
                let details = group.list_errors(true).join("; ");
                bail!(
                    "enrolment of group {} exceeded timeout={ENROLMENT_TIMEOUT:?}. {details}",
                    group.index
                );
            }
        }
    }
}
