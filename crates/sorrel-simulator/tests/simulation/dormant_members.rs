//! The replacement of phones while a laptop sleeps for good, in a group that has pruned.

use sorrel_simulator::device::{DAY, DeviceHandle, MINUTE, Presence, Simulation};

use crate::{send_until_sent, wake_and_converge};

/// Hands over, and removes the wiped phone without force.
#[track_caller]
fn replace_phone(simulation: &mut Simulation, phone: DeviceHandle) -> DeviceHandle {
    let new_phone = simulation.add_device(phone);
    simulation.start_handover(phone, Some(simulation.get_device_id(new_phone)));
    simulation.run_for(MINUTE);
    assert!(simulation.is_destroyed(phone), "the handover has not ended");
    assert_eq!(simulation.remove_device(new_phone, phone), Ok(()));
    simulation.assert_progress(&[new_phone]);
    new_phone
}

#[test]
fn each_new_phone_gets_the_retained_notes_behind_pruned_history() {
    for (author_index, note_count, is_first_gap_lost) in
        itertools::iproduct!([0, 1], [0, 5], [false, true])
    {
        let mut simulation = Simulation::from_seed(1);
        let devices @ [mut phone, laptop] = simulation.create_group();
        let author = devices[author_index];
        let messages = send_until_sent(&mut simulation, author, 2);
        let send_note = |_| (simulation.try_replace_blobs(author, b"note", &[], true)).unwrap();
        let notes = Vec::from_iter((0..note_count).map(send_note));
        simulation.run_sessions(DAY, 2);
        assert_eq!(simulation.prune(phone), 2);
        if is_first_gap_lost {
            assert_eq!(simulation.prune(laptop), 2);
            phone = replace_phone(&mut simulation, phone);
        }
        simulation.set_presence(laptop, Presence::Asleep);

        for _ in 0..3 {
            phone = replace_phone(&mut simulation, phone);
            assert_eq!(simulation.list_inbox(phone), notes);
        }

        simulation.set_presence(laptop, Presence::Online);
        simulation.run_until_converged();
        let backfill = if is_first_gap_lost { vec![] } else { messages };
        assert_eq!(simulation.list_inbox(phone), [notes, backfill].concat());
    }
}

/// The laptop reports the blobs as lost after the tablet has joined, and they were sent to the tablet.
#[test]
fn new_device_defers_no_blob_that_a_member_has_lost_since_its_join() {
    let mut simulation = Simulation::from_seed(2);
    let [author, holder, laptop, dormant_device] = simulation.create_group();
    simulation.set_presences(&[laptop, dormant_device], Presence::Asleep);
    let tablet = simulation.add_dormant_device(author);
    send_until_sent(&mut simulation, author, 2);
    crate::evict_copies(&mut simulation, tablet);
    simulation.destroy(author);
    simulation.destroy(holder);
    simulation.set_presences(&[laptop, tablet, dormant_device], Presence::Online);
    simulation.run_for(MINUTE);
    simulation.set_presence(tablet, Presence::Asleep);
    simulation.force_removal(laptop, author);
    simulation.force_removal(laptop, holder);
    simulation.run_for(MINUTE);
    // The tablet answers the laptop, and does not get the answer of the other device.
    simulation.set_presence(dormant_device, Presence::Asleep);
    simulation.set_presence(tablet, Presence::Online);

    crate::assert_waiting(&mut simulation, tablet, 2);
    assert_eq!(simulation.list_lost_blobs(laptop).len(), 2);
}

/// The copy's blob waits for a record in the middle of its original's stream, which the adder has pruned.
#[test]
fn new_device_defers_a_forked_stream_that_its_adder_has_pruned_after_a_loss() {
    let mut simulation = Simulation::from_seed(1);
    let [original, laptop] = simulation.create_group();
    send_until_sent(&mut simulation, original, 1);
    simulation.run_sessions(DAY, 2);
    assert_eq!(
        [original, laptop].map(|device| simulation.prune(device)),
        [1, 1]
    );
    let phone = simulation.add_device(laptop);
    send_until_sent(&mut simulation, original, 2);
    simulation.run_until_converged();
    let backup = simulation.take_closed_backup(original);
    send_until_sent(&mut simulation, original, 2);
    simulation.run_until_converged();
    let copy = simulation.restore_backup(&backup);
    simulation.run_until_converged();
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(phone), 4);
    let blobs = send_until_sent(&mut simulation, copy, 1);
    simulation.run_until_converged();
    simulation.set_presences(&[original, laptop, copy], Presence::Asleep);

    let new_phone = simulation.add_device(phone);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(new_phone), blobs);
    simulation.assert_progress(&[phone, new_phone]);
    wake_and_converge(&mut simulation);
}

/// The old phone stores no blob, so it is wiped before it has answered a request.
#[test]
fn successor_defers_the_pruned_predecessor_of_a_copy_without_an_answer() {
    let mut simulation = Simulation::from_seed(2);
    let [phone, original] = simulation.create_group();
    send_until_sent(&mut simulation, original, 2);
    simulation.run_until_converged();
    let backup = simulation.take_closed_backup(original);
    send_until_sent(&mut simulation, original, 2);
    simulation.run_until_converged();
    let copy = simulation.restore_backup(&backup);
    simulation.run_until_converged();
    send_until_sent(&mut simulation, copy, 1);
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(phone), 5);
    simulation.set_presences(&[original, copy], Presence::Asleep);

    let new_phone = simulation.add_dormant_device(phone);
    simulation.destroy(phone);
    simulation.set_presence(new_phone, Presence::Online);
    simulation.run_for(MINUTE);

    simulation.assert_progress(&[new_phone]);
}
