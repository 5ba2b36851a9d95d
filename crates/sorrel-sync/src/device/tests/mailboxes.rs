//! The mailboxes that a device keeps reading after a move.

use super::fixture::{Fixture, sign_removal};
use crate::Event;

/// A backup of a peer may have written a `sent` blob to the old mailbox.
#[test]
fn reports_synced_only_after_old_mailbox_is_drained() {
    let (mut fixture, peers) = Fixture::join_group();
    let removal = sign_removal(&peers.founder, &peers.other, &[], |_| {});
    let cells = fixture.seal_introduction(&[removal]);
    fixture.deliver_cells(cells);
    let cells = fixture.seal_status(&peers.founder, |status| {
        (status.is_full, status.known_generation) = (true, 1);
    });
    fixture.deliver_cells(cells);

    fixture.connect();
    let [mut old, mut current] = fixture.accept_subscriptions().try_into().ok().unwrap();
    while fixture.device.poll_event().is_some() {}
    let (cells, _) = fixture.seal_record(&peers.founder, &peers.founder);
    let final_events = vec![Event::InboxAdvanced, Event::Synced { members: 2 }];
    for (subscription, cells, expected_events) in [
        (&mut current, Vec::new(), Vec::new()),
        (&mut old, cells, final_events),
    ] {
        let sealed = fixture.seal_push(subscription, cells, true);
        fixture.deliver_push(subscription.tag, sealed);
        assert!(fixture.accept_subscriptions().is_empty() && fixture.device.is_drained());
        let events: Vec<_> = std::iter::from_fn(|| fixture.device.poll_event()).collect();
        assert_eq!(events, expected_events);
    }
}
