//! For how long a neighbor has been down. Silences that only short contacts separate add up, so a node
//! that exits after each start is replaced like one that stays down.

use std::time::Duration;

/// A contact of this duration ends an outage.
const STABLE_CONTACT_DURATION: Duration = Duration::from_secs(10);

/// From this many interruptions on, the outage is reported during a short contact too.
const CRASH_LOOP_INTERRUPTION_COUNT: u32 = 3;

#[derive(Default)]
pub struct Outage {
    /// The first heartbeat of the current contact.
    contact_started_at: Option<Duration>,
    /// The sum of the silences that have ended since the last stable contact.
    earlier_silence: Duration,
    /// The contacts that have ended since then, including that one.
    interruption_count: u32,
    has_known_start: bool,
}

impl Outage {
    /// `silence` is the time since the previous heartbeat.
    pub fn record_heartbeat(&mut self, now: Duration, silence: Duration) {
        let started_at = *self.contact_started_at.get_or_insert_with(|| {
            self.earlier_silence += silence;
            now
        });
        if now >= started_at + STABLE_CONTACT_DURATION {
            self.earlier_silence = Duration::ZERO;
            self.interruption_count = 0;
            self.has_known_start = true;
        }
    }

    /// Call it when heartbeats expire or a dial fails. A replaced link is no interruption.
    pub fn record_interruption(&mut self) {
        if self.contact_started_at.take().is_some() {
            self.interruption_count = self.interruption_count.saturating_add(1);
        }
    }

    /// Returns the total silence, unless the neighbor counts as running. `silence` is the time since
    /// its last heartbeat, or `None` while it is heard.
    pub fn find_duration(&self, silence: Option<Duration>) -> Option<Duration> {
        let is_crash_loop = self.interruption_count >= CRASH_LOOP_INTERRUPTION_COUNT;
        (silence.is_some() || is_crash_loop)
            .then(|| self.earlier_silence + silence.unwrap_or_default())
    }

    /// Returns whether a stable contact preceded the outage. Otherwise it may be longer than measured.
    pub fn has_known_start(&self) -> bool {
        self.has_known_start
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn sums_the_silences_of_a_crash_loop_until_a_contact_is_stable() {
        let mut outage = Outage::default();
        for start_count in 1..=20 {
            outage.record_heartbeat(2 * start_count * SECOND, 2 * SECOND);
            let expected = (start_count > 3).then_some(2 * start_count * SECOND);
            assert_eq!(outage.find_duration(None), expected);
            outage.record_interruption();
        }
        assert_eq!(outage.find_duration(Some(SECOND)), Some(41 * SECOND));
        assert!(!outage.has_known_start());

        (42..=52).for_each(|now_s| outage.record_heartbeat(now_s * SECOND, SECOND));

        assert_eq!(outage.find_duration(None), None);
        assert_eq!(outage.find_duration(Some(SECOND)), Some(SECOND));
        assert!(outage.has_known_start());
    }
}
