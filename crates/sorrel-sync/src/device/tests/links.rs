//! What binds a push to its subscription, and a cell to its sender.

use sorrel_wire::codec;
use sorrel_wire::frame::GatewayFrame;
use sorrel_wire::relay_key::RelayPrivateKey;

use super::fixture::{Fixture, derive_pinned_key};
use crate::identity::Card;
use crate::identity::tests::create_identity;
use crate::roster::{Change, Entry};
use crate::{CloseReason, Device, RuntimeConfig, Timestamp};

#[test]
fn rejects_push_from_replayed_subscription() {
    let (mut fixture, _) = Fixture::join_group();
    fixture.connect();
    let mut original = fixture.accept_subscriptions().remove(0);
    let mut replayed = original.clone();
    let first_push = fixture.seal_push(&mut original, Vec::new(), false);
    fixture.seal_push(&mut replayed, Vec::new(), false);
    let spliced_push = fixture.seal_push(&mut replayed, Vec::new(), true);

    fixture.deliver_push(original.tag, first_push);
    assert_eq!(fixture.device.poll_close(), None);
    fixture.deliver_push(original.tag, spliced_push);
    let close_reason = fixture.device.poll_close();
    assert!(matches!(close_reason, Some(CloseReason::InvalidFrame(_))));
}

#[test]
fn attributes_status_to_sender_whose_agreement_key_another_card_copies() {
    let (mut fixture, peers) = Fixture::join_group();
    // The keyring is in ID order, so the copy must have the lower ID.
    let senders = [&peers.founder, &peers.other];
    let sender = senders
        .into_iter()
        .max_by_key(|sender| sender.device_id)
        .unwrap();
    let copy_card = |seed| Card {
        agreement_key: sender.card.agreement_key,
        ..create_identity(seed).card
    };
    let copied_card = (3..=u8::MAX)
        .map(copy_card)
        .find(|card| card.derive_device_id() < sender.device_id);
    let addition = Entry::sign(&peers.other, Change::Add(copied_card.unwrap()));
    let cells = fixture.seal_introduction(&[addition]);
    fixture.deliver_cells(cells);

    let cells = fixture.seal_status(sender, |status| status.counter = 5);
    fixture.deliver_cells(cells);
    let peer = &fixture.device.state.peers[&sender.device_id];
    assert_eq!(peer.exchange.seen_counter, 5);
}

#[test]
fn keeps_card_when_conflicting_card_arrives_first() {
    let (mut fixture, peers) = Fixture::join_group();
    let new_device = create_identity(3);
    let conflicting_card = Card {
        home_write_key: peers.other.card.home_write_key.clone(),
        introduction_secret: peers.other.card.introduction_secret.clone(),
        ..new_device.card.clone()
    };
    let cells = fixture.seal_introduction(&[
        Entry::sign(&peers.other, Change::Add(conflicting_card)),
        Entry::sign(&peers.founder, Change::Add(new_device.card.clone())),
    ]);
    fixture.deliver_cells(cells);
    let card = fixture.device.state.roster.get_card(new_device.device_id);
    assert!(card == Some(&new_device.card));
}

#[test]
fn defers_repeated_entry_once() {
    let (mut fixture, peers) = Fixture::join_group();
    let cells = fixture.seal_introduction(&vec![peers.entries[0].clone(); 100]);
    fixture.connect();
    let mut subscription = fixture.accept_subscriptions().remove(0);
    let sealed = fixture.seal_push(&mut subscription, cells, false);
    fixture.deliver_push(subscription.tag, sealed);
    fixture.accept_subscriptions();
    assert_eq!(fixture.device.state.deferred.introduced_entries.len(), 1);
}

#[test]
fn keeps_newer_relay_key_across_restart() {
    let (mut fixture, _) = Fixture::join_group();
    let storage = fixture.device.get_storage().clone();
    let runtime = RuntimeConfig::new(derive_pinned_key().get_verifying_key(), [10; 32]);
    fixture.device = Device::open(storage, runtime, Timestamp(0)).unwrap();
    let retired_key = RelayPrivateKey::from_seed(0, &[6; 32]).get_public_key();
    let frame = GatewayFrame::RelayKey(retired_key.sign(&derive_pinned_key()));

    fixture.device.handle_connected();
    fixture.device.handle_message(&codec::encode(&frame));

    // The subscription opens with the fixture's relay key, of epoch 1.
    let mut subscription = fixture.accept_subscriptions().remove(0);
    let push = fixture.seal_push(&mut subscription, Vec::new(), true);
    fixture.deliver_push(subscription.tag, push);
    assert!(fixture.device.is_drained());
}
