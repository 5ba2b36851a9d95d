//! A seal whose entry the relay loses before a member has read it.

use crate::SyncState;
use crate::test_support::TestRelay;

/// Bug 87.3. The simulator's losses end every connection.
#[test]
fn claims_no_entry_for_a_seal_that_the_relay_has_lost_during_the_connection() {
    let mut relay = TestRelay::default();
    let [mut phone, mut laptop, tablet] =
        [true, false, false].map(|is_founder| relay.create_device(is_founder));
    let link_codes = [&laptop, &tablet].map(|process| process.device.get_link_code().unwrap());
    phone.device.add_device(&link_codes[0], true).unwrap();
    relay.run_devices(&mut [&mut phone, &mut laptop]);
    phone.device.add_device(&link_codes[1], true).unwrap();
    relay.run_devices(&mut [&mut phone]);
    // The seal is pushed.
    assert!(relay.run_commit(&mut laptop));

    relay.erase_data();
    relay.run_devices(&mut [&mut laptop]);

    let mut phone = relay.open_device(phone.device.get_storage()).unwrap();
    relay.run_devices(&mut [&mut phone, &mut laptop]);
    assert_ne!(phone.device.get_sync_state(), SyncState::Forked);
    assert_eq!(laptop.list_member_ids().len(), 3);
}
