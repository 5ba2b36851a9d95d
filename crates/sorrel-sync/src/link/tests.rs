use rand::SeedableRng;
use rand::rngs::StdRng;
use sorrel_wire::codec;

use super::*;
use crate::timing::DEFAULT_RELEASE_AFTER;

const TIMING: Timing = Timing {
    release_after: DEFAULT_RELEASE_AFTER,
    member_count: 2,
};

const START: Instant = Instant(0);

fn can_decrypt(link: &Link, expected: &Secret) -> bool {
    link.iterate_secrets().any(|(_, secret)| secret == expected)
}

fn apply_summary(sender: &Link, recipient: &mut Link, rng: &mut StdRng) -> LinkUpdate {
    recipient.apply_summary(&sender.summarize(TIMING), START, START, rng)
}

/// Sends the summary of `sender`, and requires that each side can decrypt the other.
fn deliver_summary(sender: &Link, recipient: &mut Link, rng: &mut StdRng) {
    apply_summary(sender, recipient, rng);
    assert!(can_decrypt(recipient, sender.get_sending_secret()));
    assert!(can_decrypt(sender, recipient.get_sending_secret()));
}

fn exchange_keys(initiator: &mut Link, responder: &mut Link, rng: &mut StdRng) {
    initiator.start_offer(START, rng);
    for _ in 0..2 {
        deliver_summary(initiator, responder, rng);
        deliver_summary(responder, initiator, rng);
    }
}

/// Returns an initiator and a responder after two exchanges, and the initiator after the first.
fn create_links_with_backup(rng: &mut StdRng) -> [Link; 3] {
    let [mut initiator, mut responder] = [(); 2].map(|()| Link::new(Secret([1; 32])));
    exchange_keys(&mut initiator, &mut responder, rng);
    let backup = codec::decode(&codec::encode(&initiator)).unwrap();
    exchange_keys(&mut initiator, &mut responder, rng);
    [initiator, responder, backup]
}

fn advance_periods(link: &mut Link, periods: impl IntoIterator<Item = u32>) {
    for period in periods {
        link.advance_retention(&Timers::new(START + TIMING.release_after * period), TIMING);
    }
}

#[test]
fn switches_only_to_confirmed_keys_and_erases_the_old_one() {
    let [mut initiator, mut responder, backup] =
        create_links_with_backup(&mut StdRng::seed_from_u64(1));
    let old_secret = backup.get_sending_secret();
    assert_ne!(*old_secret, initiator.identity_secret);

    for link in [&mut initiator, &mut responder] {
        advance_periods(link, 1..KEY_RETENTION_PERIODS);
        assert!(can_decrypt(link, old_secret));
        advance_periods(link, [KEY_RETENTION_PERIODS]);
        assert!(!can_decrypt(link, old_secret) && !link.is_exchanging());
    }
    assert_eq!(
        initiator.get_sending_secret(),
        responder.get_sending_secret()
    );
}

#[test]
fn keeps_leased_key_across_two_clock_jumps() {
    let [_, mut responder, backup] = create_links_with_backup(&mut StdRng::seed_from_u64(1));
    // The lease ends before the third real period does.
    assert!(backup.has_expired_lease(START + TIMING.release_after * 3));
    advance_periods(&mut responder, [500, 1000, 1001, 1002]);
    assert!(can_decrypt(&responder, backup.get_sending_secret()));
}

#[test]
fn keeps_superseded_key_while_a_clone_uses_it() {
    let [_, mut responder, mut clone] = create_links_with_backup(&mut StdRng::seed_from_u64(1));
    for period in 1..=4 * KEY_RETENTION_PERIODS {
        let now = START + TIMING.release_after * period;
        advance_periods(&mut responder, [period]);
        assert!(!clone.has_expired_lease(now));
        assert!(can_decrypt(&responder, clone.get_sending_secret()));
        clone.renew_lease(now);
        responder.restart_retention(clone.sending_key_id, now);
    }
    clone.end_lease();
    assert_eq!(*clone.get_sending_secret(), clone.identity_secret);
}

#[test]
fn keeps_restored_peer_from_using_superseded_key() {
    let rng = &mut StdRng::seed_from_u64(1);
    let [_, responder, mut restored] = create_links_with_backup(rng);
    apply_summary(&responder, &mut restored, rng);
    assert_eq!(*restored.get_sending_secret(), restored.identity_secret);
}

#[test]
fn falls_back_to_identity_secret_when_peer_has_lost_the_key() {
    let rng = &mut StdRng::seed_from_u64(1);
    let [mut initiator, mut responder, mut restored] = [(); 3].map(|()| Link::new(Secret([1; 32])));
    exchange_keys(&mut initiator, &mut responder, rng);

    assert!(apply_summary(&initiator, &mut restored, rng).has_lost_key);
    deliver_summary(&restored, &mut initiator, rng);
    assert_eq!(*initiator.get_sending_secret(), initiator.identity_secret);
}

#[test]
fn does_not_renew_expired_lease() {
    let [_, _, mut backup] = create_links_with_backup(&mut StdRng::seed_from_u64(1));
    let now = START + TIMING.get_key_lease();
    backup.renew_lease(now);
    assert!(backup.has_expired_lease(now));
}
