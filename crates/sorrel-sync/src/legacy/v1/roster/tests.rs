use super::*;
use crate::base::identity::Identity;
use crate::base::identity::tests::create_identity;
use crate::legacy::v1::tests::builder::{create_cutoff, found_group, sign_add, sign_remove};

/// Devices 0 to 3 are members, added by device 0. Device 4 is not.
fn create_group() -> (Vec<Identity>, Vec<Entry>) {
    let devices: Vec<_> = (0..5).map(create_identity).collect();
    let entries = found_group(&Vec::from_iter(&devices[..4]));
    (devices, entries)
}

/// Merges `changes` in every rotation, requires one result, and returns the members' indexes.
fn list_members(devices: &[Identity], base: &[Entry], mut changes: Vec<Entry>) -> Vec<usize> {
    let mut results = BTreeSet::new();
    for _ in 0..changes.len() {
        changes.rotate_left(1);
        let mut roster = Roster::default();
        roster.merge_entries(base.to_vec());
        while roster.merge_entries(changes.clone()) {}
        let is_member = |&index: &usize| roster.is_member(devices[index].device_id);
        let members: Vec<_> = (0..devices.len()).filter(is_member).collect();
        results.insert((members, roster.list_valid_ids()));
    }
    assert_eq!(results.len(), 1);
    results.pop_first().unwrap().0
}

#[test]
fn keeps_devices_that_removed_founder_added() {
    let (devices, base) = create_group();
    let changes = vec![sign_remove(&devices[1], &devices[0], &base)];
    assert_eq!(list_members(&devices, &base, changes), [1, 2, 3]);
}

#[test]
fn applies_both_mutual_removals() {
    let (devices, base) = create_group();
    let changes = vec![
        sign_remove(&devices[1], &devices[2], &[]),
        sign_remove(&devices[2], &devices[1], &[]),
    ];
    assert_eq!(list_members(&devices, &base, changes), [0, 3]);
}

#[test]
fn voids_entries_of_removed_device_and_of_device_that_it_adds() {
    let (devices, base) = create_group();
    let late_entries = [
        sign_add(&devices[1], &devices[4]),
        sign_remove(&devices[1], &devices[2], &[]),
    ];
    let mut changes = vec![
        sign_remove(&devices[0], &devices[1], &[]),
        sign_remove(&devices[4], &devices[0], &base),
        Entry::sign(
            &devices[4],
            Change::Keep(create_cutoff(&devices[1], &late_entries)),
        ),
    ];
    changes.extend(late_entries);
    assert_eq!(list_members(&devices, &base, changes), [0, 2, 3]);
}

#[test]
fn keeps_addition_that_member_accepted_before_removal() {
    let (devices, base) = create_group();
    let addition = [sign_add(&devices[1], &devices[4])];
    let changes = vec![
        sign_remove(&devices[0], &devices[1], &[]),
        Entry::sign(
            &devices[2],
            Change::Keep(create_cutoff(&devices[1], &addition)),
        ),
        addition[0].clone(),
    ];
    assert_eq!(list_members(&devices, &base, changes), [0, 2, 3, 4]);
}

#[test]
fn resolves_ring_of_removals_identically_in_every_order() {
    let (devices, base) = create_group();
    let changes = [(1, 2), (2, 3), (3, 1)]
        .map(|(author, target)| sign_remove(&devices[author], &devices[target], &[]));
    assert_eq!(list_members(&devices, &base, changes.to_vec()).len(), 2);
}

#[test]
fn applies_removal_by_device_that_survivor_of_ring_added() {
    let (devices, base) = create_group();
    let mut changes = vec![sign_remove(&devices[4], &devices[0], &base)];
    for (author, target) in [(1, 2), (2, 3), (3, 1)] {
        changes.push(sign_remove(&devices[author], &devices[target], &[]));
        changes.push(sign_add(&devices[author], &devices[4]));
    }
    let members = list_members(&devices, &base, changes);
    assert!(matches!(members[..], [1..=3, 4]), "members={members:?}");
}

#[test]
fn ignores_entry_with_another_devices_signature() {
    let (devices, base) = create_group();
    let mut forged = sign_remove(&devices[4], &devices[1], &[]);
    forged.author = devices[0].device_id;
    assert_eq!(list_members(&devices, &base, vec![forged]), [0, 1, 2, 3]);
}

#[test]
fn removes_device_that_kept_its_own_void_removal() {
    let (devices, base) = create_group();
    let void_removal = [sign_remove(&devices[1], &devices[2], &[])];
    let keep = Change::Keep(create_cutoff(&devices[1], &void_removal));
    let later_entries = [
        Entry::sign(&devices[2], keep),
        sign_add(&devices[2], &devices[4]),
    ];
    let mut changes = vec![
        sign_remove(&devices[0], &devices[1], &[]),
        sign_remove(&devices[4], &devices[2], &later_entries),
    ];
    changes.extend(void_removal.into_iter().chain(later_entries));
    assert_eq!(list_members(&devices, &base, changes), [0, 3, 4]);
}

/// Returns the members' indexes after device `own_index` has admitted `backlog`, which no member passed on.
fn admit_backlog(
    devices: &[Identity],
    known: &[Entry],
    own_index: usize,
    backlog: &[Entry],
) -> Vec<usize> {
    let mut roster = Roster::from_stored(known.to_vec());
    let candidates = backlog.iter().map(|entry| Candidate {
        entry: entry.clone(),
        member_id: None,
    });
    let admission = roster.admit_entries(devices[own_index].device_id, candidates.collect());
    roster.merge_unordered_entries(&admission.entries);
    (0..devices.len())
        .filter(|&index| roster.is_member(devices[index].device_id))
        .collect()
}

#[test]
fn removes_founder_whose_accomplice_disputes_addition_of_remover() {
    let (devices, base) = create_group();
    let addition = sign_add(&devices[0], &devices[4]);
    let kept_entries = [base[2].clone(), base[3].clone(), addition.clone()];
    let backlog = [
        sign_remove(&devices[1], &devices[0], &base),
        addition,
        sign_remove(&devices[4], &devices[0], &kept_entries),
    ];
    assert_eq!(admit_backlog(&devices, &base, 2, &backlog), [1, 2, 3]);
}

#[test]
fn admits_void_removal_that_closes_ring() {
    let (devices, base) = create_group();
    let mut ring = [(1, 2), (2, 3), (3, 1)]
        .map(|(author, target)| sign_remove(&devices[author], &devices[target], &[]));
    let expected_members = list_members(&devices, &base, ring.to_vec());
    for _ in 0..ring.len() {
        ring.rotate_left(1);
        let known = [&base, &ring[..2]].concat();
        assert_eq!(
            admit_backlog(&devices, &known, 0, &ring[2..]),
            expected_members
        );
    }
}

#[test]
fn lists_accomplice_with_target_whose_removal_it_has_voided() {
    let (devices, mut entries) = create_group();
    let addition = sign_add(&devices[0], &devices[4]);
    let kept_entries = [entries[2].clone(), entries[3].clone(), addition.clone()];
    let removal = sign_remove(&devices[1], &devices[0], &entries);
    let dispute = sign_remove(&devices[4], &devices[0], &kept_entries);
    entries.extend([removal, addition, dispute]);

    let targets = Roster::from_stored(entries).list_targets_of_void_removals(devices[1].device_id);
    assert_eq!(targets, [0, 4].map(|index| devices[index].device_id).into());
}
