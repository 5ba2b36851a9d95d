//! All simulated groups of this process: enrolment, the schedule and the drain.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use sorrel_relay::ShardKey;
use sorrel_workload::history::Verdict;
use sorrel_workload::{DeviceAction, DeviceAddress, Partition, Schedule, Workload};
use tokio_util::sync::CancellationToken;

use super::{
    device::{DeviceContext, Origin, spawn_device},
    drain::Drain,
    enrolment::Enrolment,
    group::{GroupState, SharedGroup},
    tracker::GroupTracker,
};
use crate::ground_truth::GroundTruth;

/// Also the longest delay in noticing a request to stop.
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Fleet {
    context: Arc<DeviceContext>,
    partition: Partition,
    /// In the order of `Partition::list_groups`.
    groups: Vec<SharedGroup>,
}

impl Fleet {
    /// Creates the groups of `partition`, each device in its initial state.
    pub async fn enrol(
        enrolment: Enrolment<'_>,
        workload: &Workload,
        partition: Partition,
    ) -> anyhow::Result<Self> {
        let (context, population) = (enrolment.context, enrolment.population);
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
        enrolment.enrol_groups(&groups).await?;
        Ok(Self {
            context: context.clone(),
            partition,
            groups,
        })
    }

    /// Carries out `schedule` from `start` until `end` or `stop`. It sleeps on the calling thread,
    /// which is more precise than a Tokio timer.
    pub fn play_schedule(
        &self,
        schedule: Schedule<'_>,
        start: Instant,
        end: Instant,
        stop: &CancellationToken,
    ) {
        for (elapsed, device, action) in schedule {
            if !sleep_until(start + elapsed, stop) {
                return;
            }
            self.apply_action(device, action, start + elapsed);
        }
        sleep_until(end, stop);
    }

    /// Drains until every group is complete, `deadline` or `stop`.
    pub fn drain(&self, uses_waves: bool, deadline: Instant, stop: &CancellationToken) {
        let mut drain = Drain::new(&self.groups, uses_waves);
        while !drain.advance_groups(Instant::now())
            && Instant::now() < deadline
            && !stop.is_cancelled()
        {
            sleep_until(deadline.min(Instant::now() + DRAIN_POLL_INTERVAL), stop);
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

    /// Syncs the groups that lack a blob, until `deadline` or `stop`. The overdue blobs of `verdict`
    /// that were `sent` and that a completed sync did not bring become lost.
    pub fn classify_overdue_blobs(
        &self,
        verdict: &mut Verdict,
        deadline: Instant,
        stop: &CancellationToken,
    ) {
        for group in &self.groups {
            group.lock().unwrap().request_final_syncs();
        }
        let mut later = Verdict::default();
        for group in &self.groups {
            while group.lock().unwrap().has_final_sync()
                && Instant::now() < deadline
                && !stop.is_cancelled()
            {
                sleep_until(Instant::now() + DRAIN_POLL_INTERVAL, stop);
            }
            later.merge(&group.lock().unwrap().tracker.compute_loss_verdict());
        }
        verdict.reclassify_overdue(&later);
    }

    pub fn build_ground_truth(&self, shard_key: &ShardKey) -> GroundTruth {
        let derive_stored_id = |id: &_| shard_key.derive_stored_id(id);
        GroundTruth {
            groups: self
                .groups
                .iter()
                .map(|group| {
                    group
                        .lock()
                        .unwrap()
                        .mailbox_ids
                        .iter()
                        .map(derive_stored_id)
                        .collect()
                })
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
            let sponsor = Some(device.member);
            spawn_device(&self.context, group, member, Origin::New { sponsor });
        }
    }
}

/// Returns false if `stop` comes first.
fn sleep_until(deadline: Instant, stop: &CancellationToken) -> bool {
    while !stop.is_cancelled() {
        match deadline.checked_duration_since(Instant::now()) {
            Some(delay) => std::thread::sleep(delay.min(DRAIN_POLL_INTERVAL)),
            None => return true,
        }
    }
    false
}
