//! Blobs that were `sent` before the removal of their author, and that the remover does not hold.

use sorrel_sim::simulate::{DAY, MINUTE, Presence, Simulation};

use crate::send_until_sent;

#[test]
fn keeps_sent_blobs_of_device_that_its_replacement_removes_before_fetching_history() {
    let mut simulation = Simulation::from_seed(32);
    let [old_phone, sleeper] = simulation.create_group();
    simulation.set_presence(sleeper, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, old_phone, 5);
    let new_phone = simulation.add_device(old_phone);
    simulation.set_presence(new_phone, Presence::Asleep);
    simulation.run_for(MINUTE);
    simulation.destroy(old_phone);

    simulation.set_presence(new_phone, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.remove_device(new_phone, old_phone);
    simulation.run_for(MINUTE);
    simulation.set_presence(sleeper, Presence::Online);
    simulation.run_until_converged();

    assert_eq!(simulation.list_inbox(sleeper), blobs);
    assert_eq!(simulation.list_inbox(new_phone), blobs);
}

#[test]
fn keeps_sent_blobs_that_the_removers_adder_has_only_heard_of() {
    let mut simulation = Simulation::from_seed(34);
    let [author, holder, sleeper] = simulation.create_group();
    simulation.set_presence(sleeper, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 7);
    simulation.run_for(MINUTE);
    let adder = simulation.add_device(author);
    simulation.set_presence(adder, Presence::Asleep);
    simulation.run_for(MINUTE);
    simulation.destroy(author);
    simulation.destroy(holder);

    simulation.set_presence(adder, Presence::Online);
    simulation.run_for(MINUTE);
    let remover = simulation.add_device(adder);
    simulation.run_for(MINUTE);
    simulation.remove_device(remover, author);
    simulation.run_for(MINUTE);
    simulation.set_presence(sleeper, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(sleeper), blobs);
}

#[test]
fn keeps_sent_blobs_that_a_member_received_behind_a_gap_before_the_removal() {
    for blob_bytes in [200, 10_000] {
        let mut simulation = Simulation::from_seed(35);
        let [author, adder, witness] = simulation.create_group();
        simulation.set_presence(witness, Presence::Asleep);
        let mut blobs = send_until_sent(&mut simulation, author, 3);
        simulation.run_sessions(21 * DAY, 21);
        assert_eq!(simulation.count_stored_cells(witness).data_cells, 0);

        // Neither `author` nor `witness` learns of `remover` before the removal.
        for member in [author, witness] {
            simulation.drop_updates(adder, member);
        }
        let remover = simulation.add_device(adder);
        simulation.set_presence(remover, Presence::Asleep);
        simulation.run_for(MINUTE);
        simulation.set_presence(adder, Presence::Asleep);
        blobs.extend(simulation.send_blobs(author, 2, blob_bytes));
        simulation.run_for(MINUTE);
        simulation.destroy(author);
        simulation.cancel_update_faults();
        simulation.set_presence(witness, Presence::Online);
        simulation.run_for(MINUTE);
        simulation.set_presence(witness, Presence::Asleep);
        simulation.set_presence(remover, Presence::Online);
        simulation.run_for(MINUTE);
        simulation.remove_device(remover, author);
        simulation.run_for(MINUTE);

        // The blobs are void for the others until `witness` has seen the removal.
        simulation.set_presence(witness, Presence::Online);
        simulation.run_for(MINUTE);
        simulation.set_presence(adder, Presence::Online);
        simulation.run_until_converged();
        for member in [adder, witness, remover] {
            assert_eq!(simulation.list_inbox(member), blobs);
        }
    }
}

#[test]
fn keeps_sent_blobs_whose_unsent_successors_are_lost_with_the_remover() {
    let mut simulation = Simulation::from_seed(36);
    let [author, remover, sleeper] = simulation.create_group();
    simulation.set_presence(sleeper, Presence::Asleep);
    let sent_blobs = send_until_sent(&mut simulation, author, 3);
    simulation.drop_updates(author, sleeper);
    // The cutoff names the head and its 16 predecessors, of which the first is the last sent blob.
    simulation.send_blobs(author, 16, 200);
    simulation.run_until(|simulation| simulation.list_inbox(remover).len() == 19);
    simulation.destroy(author);
    simulation.remove_device(remover, author);
    simulation.run_for(MINUTE);
    simulation.destroy(remover);

    simulation.set_presence(sleeper, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(sleeper), sent_blobs);
}
