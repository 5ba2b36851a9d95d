//! An outbox that repeats its uploads while it releases the copy of a blob that is not `sent` (20.340).

use sorrel_simulator::device::{
    BlobId, DAY, DeviceHandle, MINUTE, Presence, RelayLimits, SECOND, Simulation,
};
use sorrel_sync::BlobState;

use crate::{SMALL_BLOB_BYTES, assert_waiting, wait_until_sent, wake_and_converge};

struct Scenario {
    simulation: Simulation,
    author: DeviceHandle,
    /// It is asleep, and the relay has confirmed its copy of `blob`.
    recipient: DeviceHandle,
    /// The relay drops the author's writes to its mailbox, so `blob` stays queued.
    unreachable_device: DeviceHandle,
    /// A fourth device has acknowledged it, and is asleep.
    blob: BlobId,
}

impl Scenario {
    fn new() -> Self {
        let mut simulation = Simulation::from_seed(1);
        simulation.set_relay_limits(RelayLimits {
            tombstone_lifetime: DAY,
            ..RelayLimits::default()
        });
        let [author, holder, recipient, unreachable_device] = simulation.create_group();
        simulation.set_presences(&[recipient, unreachable_device], Presence::Asleep);
        simulation.drop_updates(author, unreachable_device);
        let blob = simulation.send_blobs(author, 1, SMALL_BLOB_BYTES)[0];
        simulation.run_for(15 * SECOND);
        assert_eq!(simulation.list_inbox(holder), [blob]);
        assert_eq!(simulation.count_stored_cells(recipient).data_cells, 1);
        simulation.set_presence(holder, Presence::Asleep);
        Self {
            simulation,
            author,
            recipient,
            unreachable_device,
            blob,
        }
    }

    /// Makes the author's next probe of the recipient's mailbox rewind the outbox.
    fn delete_recipient_cells(&mut self) {
        let epoch = self.simulation.get_epoch(self.recipient).unwrap();
        self.simulation.delete_cells(self.recipient, epoch);
    }

    /// Lets the blob become `sent`, and requires that the recipient's mailbox alone makes it wait.
    #[track_caller]
    fn assert_recipient_waits(mut self) {
        let (simulation, recipient) = (&mut self.simulation, self.recipient);
        assert_eq!(simulation.get_blob_state(self.blob), BlobState::Queued);
        simulation.cancel_update_faults();
        wait_until_sent(simulation, self.blob);
        simulation.set_presence(self.author, Presence::Asleep);
        assert_eq!(simulation.count_stored_cells(recipient).data_cells, 0);

        simulation.set_presence(recipient, Presence::Online);
        assert_waiting(simulation, recipient, 1);
        wake_and_converge(simulation);
        assert_eq!(simulation.list_inbox(recipient), [self.blob]);
    }
}

#[test]
fn status_names_a_released_blob_after_a_rewind() {
    let mut scenario = Scenario::new();
    scenario.simulation.skip_time(15 * DAY);
    scenario.simulation.run_for(15 * SECOND);
    let counters = scenario.simulation.get_counters(scenario.author);
    assert_eq!(counters.cells_released, 1);

    scenario.delete_recipient_cells();
    scenario.simulation.run_for(10 * MINUTE);

    scenario.assert_recipient_waits();
}

#[test]
fn status_names_the_blob_of_a_pending_release_after_a_rewind() {
    let mut scenario = Scenario::new();
    scenario.delete_recipient_cells();
    let (simulation, author) = (&mut scenario.simulation, scenario.author);
    // The probe stays unanswered until the release is due.
    simulation.drop_updates(author, scenario.recipient);
    simulation.run_for(3 * MINUTE);
    simulation.skip_time(15 * DAY);
    simulation.cancel_update_faults();
    simulation.drop_updates(author, scenario.unreachable_device);
    simulation.run_for(15 * SECOND);

    scenario.assert_recipient_waits();
}
