//! Workload files, populations and schedules.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use sorrel_workload::{
    Blob, DeviceAction, DeviceAddress, Partition, Population, Schedule, ServerAction, ServerTarget,
    Workload, list_server_orders,
};

fn get_workload_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../workloads")
        .join(name)
}

fn load_workload(name: &str) -> Workload {
    Workload::load(&get_workload_path(name)).unwrap()
}

/// Loads `all-events.toml` after applying `edit` to its text.
fn load_edited(edit: impl FnOnce(String) -> String) -> anyhow::Result<Workload> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("edited.toml");
    fs::write(
        &path,
        edit(fs::read_to_string(get_workload_path("all-events.toml")).unwrap()),
    )
    .unwrap();
    Workload::load(&path)
}

type Step = (Duration, DeviceAddress, DeviceAction);

fn list_actions(workload: &Workload, partition: Partition) -> Vec<Step> {
    Schedule::new(workload, &Population::generate(workload), partition).collect()
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, relative_tolerance: f64) {
    assert!(
        (actual / expected - 1.0).abs() <= relative_tolerance,
        "actual={actual}, expected={expected}"
    );
}

#[test]
fn loads_every_committed_workload() {
    let entries: Vec<_> = fs::read_dir(get_workload_path("")).unwrap().collect();
    assert!(entries.len() >= 3);
    for entry in entries {
        let workload = Workload::load(&entry.unwrap().path()).unwrap();
        assert!(!workload.phases.is_empty());
    }
}

#[test]
fn accepts_byte_order_mark_and_crlf() {
    let edited = load_edited(|text| format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(
        format!("{edited:?}"),
        format!("{:?}", load_workload("all-events.toml"))
    );
}

#[test]
fn errors_name_file_key_and_cause() {
    let cases = [
        ("seed = 7", "sead = 7", ["sead", "unknown field"]),
        ("seed = 7", "", ["seed", "missing field"]),
        (
            "devices = 120",
            "devices = -1",
            ["devices", "invalid value"],
        ),
        (
            "devices = 120",
            "devices = 17",
            ["devices", "16 cohort devices"],
        ),
        (
            "devices = 120",
            "devices = 16",
            ["devices", "no non-cohort group"],
        ),
        (
            "dormant_share = 0.25",
            "dormant_share = nan",
            ["dormant_share", "NaN is outside"],
        ),
        (
            "[5, 2]",
            "[51, 2]",
            ["group_sizes[2].size", "51 is outside the range 2 to 50"],
        ),
        (
            "[800, 24000, 29]",
            "[800, 80, 29]",
            ["blob_bytes[1].max", "80 is outside"],
        ),
        (
            "[[2, 3], [3, 3], [5, 2]]",
            "[]",
            ["group_sizes", "positive weight"],
        ),
        (
            "dormant = 1",
            "dormant = 5",
            ["cohort[0].dormant", "5 is outside"],
        ),
        (
            "rate = 60",
            "rate = \"fast\"",
            ["phase[0].rate", "invalid type"],
        ),
        (
            "\"node_kill\"",
            "\"node_stop\"",
            ["event[0].kind", "unknown variant"],
        ),
        (
            "node = 0",
            "node = 3",
            ["event[0].node", "3 is outside the range 0 to 2"],
        ),
        (
            "node = 0",
            "node = 2",
            ["event[1].at_s", "node 0 is running"],
        ),
        (
            "\"node_kill\"\nnode = 0",
            "\"zone_pause\"\nzone = 3\nduration_s = 1",
            ["event[0].zone", "zone=3 is not below 3"],
        ),
        (
            "\"node_kill\"\nnode = 0",
            "\"zone_pause\"\nzone = 0\nduration_s = 9",
            ["event[1].at_s", "node 0 is in a pause"],
        ),
        ("node = 0", "", ["event[0]", "requires key `node`"]),
        (
            "node = 0",
            "node = 0\nshare = 1",
            ["event[0]", "`share` does not apply"],
        ),
        (
            "at_s = 14",
            "at_s = 17",
            ["event[10].at_s", "17 is outside"],
        ),
        (
            "at_s = 5",
            "at_s = 3.5",
            ["event[3].at_s", "lasts until 4 s"],
        ),
        (
            "cohort = \"families\"",
            "cohort = \"x\"",
            ["event[6].cohort", "no cohort is named"],
        ),
    ];
    for (original, replacement, expected_parts) in cases {
        let error = load_edited(|text| text.replacen(original, replacement, 1)).unwrap_err();
        let message = format!("{error:#}");
        for part in expected_parts.into_iter().chain(["edited.toml"]) {
            assert!(message.contains(part), "{message:?} lacks {part:?}");
        }
    }
}

#[test]
fn places_every_device_in_a_group_of_valid_size() {
    let mut workload = load_workload("reference.toml");
    for group_sizes in [
        vec![(2, 1.0)],
        vec![(50, 1.0)],
        workload.group_sizes.clone(),
    ] {
        for device_count in 2..=110 {
            (workload.devices, workload.group_sizes) = (device_count, group_sizes.clone());
            let population = Population::generate(&workload);
            assert_eq!(population.devices.len(), device_count as usize);
            assert!(
                population
                    .groups
                    .iter()
                    .all(|group| (2..=50).contains(&group.devices.len()))
            );
        }
    }
}

#[test]
fn reference_schedule_has_specified_rates_sizes_and_connectivity() {
    let workload = load_workload("reference.toml");
    let population = Population::generate(&workload);
    let (mut peak_count, mut send_count, mut total_bytes, mut copy_count, mut disconnect_count) =
        (0, 0, 0.0, 0, 0);
    for (at, device, action) in list_actions(&workload, Partition::WHOLE) {
        match action {
            DeviceAction::Send(Blob { payload_bytes, .. }) => {
                assert!(!population.get_profile(device).unwrap().is_dormant);
                peak_count += u32::from(at.as_secs() >= 10);
                send_count += 1;
                total_bytes += f64::from(payload_bytes);
                copy_count += population.groups[device.group as usize].devices.len() - 1;
            }
            DeviceAction::Disconnect => disconnect_count += 1,
            _ => {}
        }
    }
    assert_near(peak_count.into(), 30.0 * 4000.0, 0.03);
    assert_near(total_bytes / f64::from(send_count), 2200.0, 0.1);
    assert_near(copy_count as f64 / f64::from(send_count), 4.2, 0.2);
    // 35% of the devices are awake and intermittent, and each disconnects once per 90 s cycle.
    assert_near(disconnect_count.into(), 16000.0 * 0.35 * 40.0 / 90.0, 0.07);
}

#[test]
fn cohort_gets_its_traffic_share() {
    let mut workload = load_workload("all-events.toml");
    workload.phases[0].rate = 5000.0;
    let is_in_cohort: Vec<bool> = list_actions(&workload, Partition::WHOLE)
        .into_iter()
        .filter_map(|(_, device, action)| match action {
            DeviceAction::Send(_) => Some(device.group < 4),
            _ => None,
        })
        .collect();
    let cohort_count = is_in_cohort
        .iter()
        .filter(|is_in_cohort| **is_in_cohort)
        .count();
    assert_near(cohort_count as f64 / is_in_cohort.len() as f64, 0.25, 0.07);
}

#[test]
fn partitions_together_repeat_the_whole_schedule() {
    let workload = load_workload("all-events.toml");
    let index_by_group = |actions: Vec<Step>| {
        let mut groups = BTreeMap::<u32, Vec<_>>::new();
        for (at, device, action) in actions {
            groups
                .entry(device.group)
                .or_default()
                .push((at, device, action));
        }
        groups
    };
    let whole = list_actions(&workload, Partition::WHOLE);
    assert!(whole.is_sorted_by_key(|(at, ..)| *at));
    let parts = (0..3).flat_map(|index| list_actions(&workload, Partition { index, count: 3 }));
    assert_eq!(
        index_by_group(parts.collect()),
        index_by_group(whole.clone())
    );
    assert_ne!(
        list_actions(
            &Workload {
                seed: 8,
                ..workload
            },
            Partition::WHOLE
        ),
        whole
    );
}

#[test]
fn expands_events_into_actions() {
    let workload = load_workload("all-events.toml");
    let (mut destroyed, mut sponsor_groups, mut advanced_count) = (BTreeSet::new(), Vec::new(), 0);
    for (_, device, action) in list_actions(&workload, Partition::WHOLE) {
        match action {
            DeviceAction::Destroy { remover } => {
                assert_ne!(device.member, remover);
                destroyed.insert(device);
            }
            DeviceAction::Send(_) => assert!(!destroyed.contains(&device)),
            DeviceAction::AddMember => sponsor_groups.push(device.group),
            DeviceAction::AdvanceClock { .. } => advanced_count += 1,
            _ => {}
        }
    }
    let list_server_actions = |expected_target| {
        let orders = list_server_orders(&workload).into_iter();
        let orders = orders.filter(|(_, target, _)| *target == expected_target);
        let actions = orders.map(|(at, _, action)| (at.as_secs(), action));
        actions.collect::<Vec<_>>()
    };
    use ServerAction::{Erase, Kill, Restart};
    assert_eq!(
        list_server_actions(ServerTarget::Gateways),
        [(5, Kill), (6, Restart)]
    );
    assert_eq!(
        list_server_actions(ServerTarget::Node(2)),
        [
            (5, Kill),
            (6, Restart),
            (12, Kill),
            (12, Erase),
            (12, Restart)
        ]
    );
    assert_eq!(advanced_count, 16);
    assert!(!destroyed.is_empty() && !sponsor_groups.is_empty());
    assert_eq!(
        sponsor_groups.iter().collect::<BTreeSet<_>>().len(),
        sponsor_groups.len()
    );
}

#[test]
fn interrupts_online_devices_in_company_and_skips_only_faults_for_baseline() {
    let workload = load_workload("storm.toml");
    let actions = list_actions(&workload, Partition::WHOLE);
    let mut interrupted_counts = BTreeMap::<u32, u32>::new();
    for (at, device, action) in &actions {
        if let DeviceAction::SendAndDisconnect(_) = action {
            assert!(at.as_secs() < 20);
            *interrupted_counts.entry(device.group).or_default() += 1;
        }
    }
    assert!(interrupted_counts.values().all(|count| *count >= 2));
    // 46.7% of the devices are online, and 74% of those have an online peer.
    let interrupted_count: u32 = interrupted_counts.values().sum();
    assert_near(
        interrupted_count.into(),
        32000.0 * 0.467 * 0.74 * 0.85,
        0.05,
    );

    let list_sends = |actions: Vec<Step>| {
        let sends = actions.into_iter().filter_map(|step| match step {
            (at, device, DeviceAction::Send(blob) | DeviceAction::SendAndDisconnect(blob)) => {
                Some((at, device, blob))
            }
            _ => None,
        });
        sends.collect::<Vec<_>>()
    };
    let baseline = Workload {
        skips_outages: true,
        ..workload
    };
    let baseline_actions = list_actions(&baseline, Partition::WHOLE);
    assert!(list_server_orders(&baseline).is_empty());
    assert!(baseline_actions.len() < actions.len() - 2 * 32000 + 1);
    assert_eq!(list_sends(baseline_actions), list_sends(actions));
}
