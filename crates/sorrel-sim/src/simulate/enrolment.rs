//! Forms a group of real devices through a fault-free model relay, for the load generator.

use std::time::Duration;

use anyhow::{Context, bail};
use sorrel_sync::{Device, DeviceConfig, Event, RuntimeConfig, Storage, Timestamp};
use sorrel_wire::frame::MessageQueue;

use super::network::ConnectionId;
use super::relay::{ModelRelay, RelayAction};

/// Far more than any group needs; it turns a protocol bug into an error.
const MAX_ROUND_COUNT: usize = 10_000;

/// Creates one device per entry of `configs`. The first founds a group and adds the others, and all
/// exchange rosters, link keys and acknowledgments until none has anything left to send.
///
/// The devices know only the model's relay key, so reopen their storage for a real relay.
pub(crate) fn form_group<S: Storage + Default>(
    configs: impl Iterator<Item = DeviceConfig>,
    start: Timestamp,
) -> anyhow::Result<Vec<Device<S>>> {
    let mut group = LocalGroup {
        relay: ModelRelay::new(rand::random()),
        members: Vec::new(),
        start,
        elapsed: Duration::ZERO,
    };
    for config in configs {
        group.add_member(config)?;
    }
    let member_count = group.members.len();
    group.run_until(|member| member.synced_member_count == Some(member_count))?;
    for member in &mut group.members {
        member.device.flush_acknowledgments();
        member.has_input = true;
    }
    group.run_until(|member| member.device.is_idle())?;
    let members = group.members.into_iter();
    Ok(members.map(|member| member.device).collect())
}

struct LocalGroup<S> {
    relay: ModelRelay,
    /// Indexed by connection ID.
    members: Vec<Member<S>>,
    start: Timestamp,
    /// Virtual time, which advances only when every device waits for a timer.
    elapsed: Duration,
}

struct Member<S> {
    device: Device<S>,
    has_input: bool,
    timer_deadline: Option<Duration>,
    synced_member_count: Option<usize>,
}

impl<S: Storage + Default> LocalGroup<S> {
    fn add_member(&mut self, config: DeviceConfig) -> anyhow::Result<()> {
        let runtime = RuntimeConfig::new(self.relay.get_verifying_key(), rand::random());
        let mut device = match self.members.first_mut() {
            None => Device::create(S::default(), config, runtime, self.start)?,
            Some(founder) => {
                let device = Device::link(S::default(), config, runtime, self.start)?;
                let link_code = device.get_link_code().context("a new device has a link code")?;
                founder.device.add_device(&link_code, true)?;
                device
            }
        };
        device.handle_connected();
        self.relay
            .handle_connected(ConnectionId(self.members.len() as u64));
        self.members.push(Member {
            device,
            has_input: true,
            timer_deadline: None,
            synced_member_count: None,
        });
        Ok(())
    }

    /// Runs until no message is in flight and every member satisfies `is_done`.
    fn run_until(&mut self, is_done: impl Fn(&Member<S>) -> bool) -> anyhow::Result<()> {
        for _ in 0..MAX_ROUND_COUNT {
            self.deliver_frames()?;
            if self.members.iter().all(|member| !member.has_input) {
                if self.members.iter().all(&is_done) {
                    return Ok(());
                }
                let deadlines = self.members.iter().flat_map(|member| member.timer_deadline);
                self.elapsed = deadlines.min().context("no device has a timer")?;
            }
            self.commit_members()?;
        }
        bail!("the group is not formed after round_count={MAX_ROUND_COUNT}")
    }

    fn deliver_frames(&mut self) -> anyhow::Result<()> {
        while let Some(action) = self.relay.poll_action() {
            if let RelayAction::Transmit(ConnectionId(index), frame) = action {
                let member = &mut self.members[index as usize];
                let mut queue = MessageQueue::default();
                queue.push_frame(&frame);
                let message = queue.pop_message().context("a frame makes a message")?;
                member.device.handle_message(&message);
                member.has_input = true;
            }
        }
        Ok(())
    }

    fn commit_members(&mut self) -> anyhow::Result<()> {
        let now = Timestamp(self.start.0 + self.elapsed.as_millis() as u64);
        for (index, member) in (0..).zip(&mut self.members) {
            let is_due = (member.timer_deadline).is_some_and(|deadline| deadline <= self.elapsed);
            if !std::mem::take(&mut member.has_input) && !is_due {
                continue;
            }
            member.device.commit(now)?;
            member.timer_deadline = member
                .device
                .poll_timeout()
                .map(|delay| self.elapsed + delay);
            while let Some(message) = member.device.poll_transmit() {
                self.relay.handle_message(
                    self.elapsed,
                    ConnectionId(index),
                    &message,
                    0,
                );
            }
            while let Some(event) = member.device.poll_event() {
                member.synced_member_count = match event {
                    Event::Synced { members } => Some(members),
                    Event::Waiting { .. } => None,
                    Event::MemberAdded { .. } | Event::ChangeFinished { result: Ok(()), .. } => continue,
                    unexpected => bail!("unexpected event {unexpected:?}"),
                };
            }
        }
        Ok(())
    }
}
