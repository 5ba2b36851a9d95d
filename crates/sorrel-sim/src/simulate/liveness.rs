//! Runs until a condition holds, and the liveness checks: convergence, and then silence.

use std::time::Duration;

use super::faults::FaultRates;
use super::network::LinkProperties;
use super::relay::{Availability, RelayLimits};
use super::simulation::{Presence, Simulation};
use crate::engine::time::{DAY, HOUR, MINUTE, SECOND};

/// The virtual time after which a wait fails. It covers the slowest retry timers of a device.
const WAIT_TIMEOUT: Duration = DAY.saturating_mul(7);

/// The periods of `release_after` by which every holder in a group of 8 has taken over the stream of
/// a silent author. Only then does it tell the others of a blob whose upload the author left unfinished.
const TAKEOVER_PERIODS: u32 = 4;

/// The length of each session in [`Simulation::run_sessions`]. It covers the acknowledgment delay
/// of the largest group.
const SESSION_LENGTH: Duration = MINUTE.saturating_mul(10);

/// Custody timers run one after another, and each step needs a session.
const MAX_SETTLING_PERIODS: usize = 4;

impl Simulation {
    /// Runs until `condition` holds. It is evaluated after every event.
    #[track_caller]
    pub fn run_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.get_now() + WAIT_TIMEOUT;
        while !condition(self) {
            if !self.run_next_event(deadline) {
                self.fail(format_args!("condition is false after {WAIT_TIMEOUT:?}"));
            }
        }
    }

    /// Runs until no message is in flight and every online device has nothing to upload. Delayed
    /// acknowledgments may be pending.
    #[track_caller]
    pub fn run_until_idle(&mut self) {
        self.run_until(|simulation| {
            let hosts = simulation.hosts.iter();
            simulation.in_flight_message_count == 0
                && (hosts.filter(|host| host.presence == Presence::Online))
                    .flat_map(|host| &host.processes)
                    .all(|process| process.device.is_idle())
        });
    }

    /// Runs until the members agree on the roster, every owed blob is in every inbox, and every
    /// blob is acknowledged to its author. It changes no presence and stops no fault.
    #[track_caller]
    pub fn run_until_converged(&mut self) {
        let start_time = self.get_now();
        self.run_for(SECOND);
        while let Err(violation) = self.oracle.check_convergence() {
            let elapsed = self.get_now() - start_time;
            if elapsed > WAIT_TIMEOUT && elapsed > WAIT_TIMEOUT + self.compute_timeout_extension() {
                for device in self.list_live_devices() {
                    let (roster, status) = (self.list_roster(device), self.get_status(device));
                    let (queued_count, missing_count) = (status.queued_count, status.missing_count);
                    self.log(format_args!("{device:?} has roster={roster:?} queued_count={queued_count} missing_count={missing_count}"));
                }
                self.fail(format_args!("no convergence: {violation}"));
            }
            self.run_for((elapsed / 2).min(HOUR));
        }
        for device in self.list_live_devices() {
            let result = self.oracle.check_pruning(device);
            self.enforce(result);
        }
    }

    /// Returns the time for the protocol timers, if any, that convergence is waiting for.
    fn compute_timeout_extension(&mut self) -> Duration {
        let period_count = match self.oracle.is_awaiting_takeover() {
            true => TAKEOVER_PERIODS,
            false => self.oracle.is_awaiting_repair_timeout().into(),
        };
        period_count * self.config.release_after
    }

    /// Lets `duration` pass cheaply: `session_count` times, every device is suspended and then has
    /// its own presence for ten minutes.
    pub fn run_sessions(&mut self, duration: Duration, session_count: u32) {
        for _ in 0..session_count {
            self.skip_time((duration / session_count).saturating_sub(SESSION_LENGTH));
            self.run_for(SESSION_LENGTH);
        }
    }

    /// Ends every fault, lifts the relay's limits and puts every device online. Wrong clocks stay
    /// wrong, because nothing promises that they are corrected.
    pub fn stop_faults(&mut self) {
        self.set_fault_rates(FaultRates::default());
        self.cancel_update_faults();
        self.set_availability(Availability::Up);
        self.set_relay_limits(RelayLimits {
            tombstone_lifetime: self.relay.mailboxes.limits.tombstone_lifetime,
            ..RelayLimits::default()
        });
        for device in self.list_live_devices() {
            self.set_disk_full(device, false);
            self.set_link(device, LinkProperties::default());
            self.set_presence(device, Presence::Online);
        }
    }

    /// Requires that a converged group stops writing. One of a few periods of four times
    /// `release_after` must pass without a write request, across reconnects, and across a restart
    /// unless a device is configured to poll its peers then.
    #[track_caller]
    pub fn assert_silence(&mut self) {
        if !(0..MAX_SETTLING_PERIODS).any(|_| self.run_silence_period()) {
            self.fail(format_args!("no silence in {MAX_SETTLING_PERIODS} periods"));
        }
    }

    /// Returns whether the group was silent.
    pub(super) fn run_silence_period(&mut self) -> bool {
        let period = (4 * self.config.release_after).max(4 * DAY);
        self.log(format_args!("a period of the silence check starts"));
        let initial_traffic = self.get_relay_traffic();
        self.run_sessions(period / 2, 2);
        for device in self.list_live_devices() {
            if !self.hosts[device.0].may_be_restored {
                self.restart(device);
            }
        }
        self.run_sessions(period / 2, 2);
        let traffic = self.get_relay_traffic();
        // Members cannot tell a destroyed peer from a sleeper, so they may probe its mailbox.
        match self.oracle.has_destroyed_member() {
            true => traffic.appended == initial_traffic.appended,
            false => traffic.write_requests == initial_traffic.write_requests,
        }
    }
}
