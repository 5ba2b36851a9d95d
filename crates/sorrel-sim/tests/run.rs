//! `sorrel-sim run` and `merge`, with real processes.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, ChildStderr, Command, Output, Stdio},
    time::SystemTime,
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_load::ground_truth::GroundTruth;
use sorrel_workload::history::{GroupHistory, Observation, PayloadDigest, Verdict, Violations};
use sorrel_workload::{DeviceAction, Partition, Population, Schedule, Workload};
use tempfile::TempDir;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_sorrel-sim");

/// Six pairs, each with one dormant device.
const PAIRS_WORKLOAD: &str = r#"
seed = 3
relay_nodes = 3
devices = 12
group_sizes = [[2, 1]]
dormant_share = 0
intermittent_share = 0
online_s = 1
offline_s = 1
blob_bytes = [[3000, 5000, 1]]
group_skew = 0
sender_skew = 0
burst_mean = 1
burst_gap_ms = 0
drain_s = 240

[[cohort]]
name = "pairs"
groups = 6
size = 2
dormant = 1
traffic_share = 1

[[phase]]
name = "only"
duration_s = 3
rate = 50
"#;

/// A line of the history file: a group and an observation.
type Record = (u32, Observation<u16>);

/// Runs commands in a temporary directory that holds `workload.toml`.
struct Harness(TempDir);

impl Harness {
    fn new(workload: &str) -> Self {
        let harness = Self(tempfile::tempdir().unwrap());
        fs::write(harness.get_path("workload.toml"), workload).unwrap();
        harness
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(arguments.split(' '))
            .current_dir(self.0.path());
        command
    }

    fn execute(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    #[track_caller]
    fn expect_success(&self, arguments: &str) {
        let Output {
            status,
            stdout,
            stderr,
        } = self.execute(arguments);
        assert!(
            status.success(),
            "{}{}",
            String::from_utf8_lossy(&stderr),
            String::from_utf8_lossy(&stdout)
        );
    }

    #[track_caller]
    fn expect_failure(&self, arguments: &str, expected_message: &str) {
        let output = self.execute(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected_message),
            "{message}"
        );
    }

    fn read_report(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.get_path(name)).unwrap()).unwrap()
    }

    fn count_scheduled_sends(&self) -> u64 {
        let workload = Workload::load(&self.get_path("workload.toml")).unwrap();
        Schedule::new(
            &workload,
            &Population::generate(&workload),
            Partition::WHOLE,
        )
        .filter(|(_, _, action)| {
            matches!(
                action,
                DeviceAction::Send(_) | DeviceAction::SendAndDisconnect(_)
            )
        })
        .count() as u64
    }
}

/// A running `sorrel-sim host`. Dropping it kills it, and with it its servers.
struct HostProcess {
    child: Child,
    progress: BufReader<ChildStderr>,
}

impl HostProcess {
    fn spawn(mut command: Command) -> Self {
        let command = command.stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let progress = BufReader::new(child.stderr.take().unwrap());
        Self { child, progress }
    }

    /// Returns the progress before `expected_line`.
    fn wait_for_line(&mut self, expected_line: &str) -> String {
        let mut text = String::new();
        while text.lines().last() != Some(expected_line) {
            assert!(self.progress.read_line(&mut text).unwrap() > 0, "{text}");
        }
        text
    }

    fn terminate(&mut self) {
        kill_process(Pid::from_child(&self.child), Signal::TERM).unwrap();
        assert!(self.child.wait().unwrap().success());
    }
}

impl Drop for HostProcess {
    fn drop(&mut self) {
        // Both fail only if it has ended already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Sums `key` over the phases and the drain.
fn sum_periods(report: &Value, key: &str) -> u64 {
    let periods = report["phases"]
        .as_array()
        .unwrap()
        .iter()
        .chain([&report["drain"]]);
    periods.filter_map(|period| period[key].as_u64()).sum()
}

fn check_history(records: &[Record]) -> Violations {
    let mut groups = BTreeMap::<u32, GroupHistory<u16>>::new();
    for (group, observation) in records {
        groups.entry(*group).or_default().record(*observation);
    }
    let mut verdict = Verdict::default();
    groups
        .values()
        .for_each(|history| verdict.merge(&history.compute_final_verdict()));
    verdict.violations
}

#[test]
fn survives_every_event_kind_and_reports_every_send() {
    let harness = Harness::new(include_str!("../../../workloads/all-events.toml"));
    harness.expect_success("run workload.toml --dir cluster --report report.json --threads 4");

    let report = harness.read_report("report.json");
    for key in ["lost", "duplicated", "misordered", "corrupted"] {
        assert_eq!(report["violations"][key], 0);
    }
    let send_count = harness.count_scheduled_sends();
    assert_eq!(sum_periods(&report, "sends"), send_count);
    let windows = report["windows"].as_array().unwrap();
    assert_eq!(
        windows
            .iter()
            .map(|window| window["sends"].as_u64().unwrap())
            .sum::<u64>(),
        send_count
    );
    let phase = &report["phases"][0];
    for key in [
        "copies",
        "confirm_p99_ms",
        "deliver_p99_ms",
        "deliver_p999_ms",
        "relay_cpu_s",
        "gateway_cpu_s",
    ] {
        assert!(phase[key].as_f64().unwrap() > 0.0, "key={key}");
    }
    assert!(sum_periods(&report, "control_cells") > 0 && sum_periods(&report, "acknowledged") > 0);
    assert!(sum_periods(&report, "recovery_samples") > 0);
    assert_eq!(phase["refused"], 0);
    assert_eq!(phase["cohorts"][0]["name"], "families");
}

#[test]
fn survives_every_event_kind_with_options_for_large_populations() {
    let harness = Harness::new(include_str!("../../../workloads/all-events.toml"));
    harness.expect_success("run workload.toml --dir cluster --report report.json --threads 4 --suspend-offline-devices --enrolment in-process --max-connections 1");
    assert!(
        sum_periods(&harness.read_report("report.json"), "received")
            > harness.count_scheduled_sends()
    );
}

#[test]
fn checker_detects_faults_injected_into_real_history() {
    let harness = Harness::new(PAIRS_WORKLOAD);
    harness.expect_success(
        "run workload.toml --dir cluster --report report.json --history history.jsonl --threads 2",
    );
    let text = fs::read_to_string(harness.get_path("history.jsonl")).unwrap();
    let records: Vec<Record> = text
        .strip_prefix("{\"version\":3}\n")
        .unwrap()
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect();
    assert_eq!(check_history(&records), Violations::default());

    let find_entry = |expected_seq| {
        let is_entry = |record: &_| matches!(record, (0, Observation::Received { seq, .. }) if *seq == expected_seq);
        records.iter().position(is_entry).unwrap()
    };
    let (first, second) = (find_entry(1), find_entry(2));
    let check_edited = |edit: &dyn Fn(&mut Vec<Record>)| {
        let mut edited = records.clone();
        edit(&mut edited);
        check_history(&edited)
    };
    let replace_first = |recipient, digest| {
        check_edited(&|edited| {
            edited[first].1 = Observation::Received {
                recipient,
                sender: 0,
                seq: 1,
                digest,
            }
        })
    };

    let dropped = check_edited(&|edited| _ = edited.remove(first));
    assert_eq!((dropped.lost, dropped.gaps), (1, 1));
    assert!(dropped.premature_reports > 0);
    assert_eq!(
        check_edited(&|edited| edited.push(records[first])),
        Violations {
            duplicated: 1,
            ..Default::default()
        }
    );
    assert_eq!(
        check_edited(&|edited| edited.swap(first, second)).misordered,
        1
    );
    let other_digest = PayloadDigest::compute(b"another payload");
    assert_eq!(
        replace_first(1, other_digest),
        Violations {
            corrupted: 1,
            ..Default::default()
        }
    );
    assert_eq!(replace_first(9, other_digest).leaked, 1);
}

#[test]
fn fails_and_counts_stalled_sends_at_full_age_when_majority_stays_down() {
    let kill_node = |node| format!("[[event]]\nat_s = 0\nkind = \"node_kill\"\nnode = {node}\n");
    let workload =
        PAIRS_WORKLOAD.replace("drain_s = 240", "drain_s = 2") + &kill_node(0) + &kill_node(1);
    let harness = Harness::new(&workload);
    harness.expect_failure(
        "run workload.toml --dir cluster --report report.json --threads 2",
        "violations",
    );

    let report = harness.read_report("report.json");
    assert_eq!(
        report["violations"]["overdue"],
        harness.count_scheduled_sends()
    );
    assert_eq!(report["violations"]["lost"], 0);
    assert_eq!(
        report["phases"][0]["confirm_samples"],
        harness.count_scheduled_sends()
    );
    assert!(report["phases"][0]["confirm_max_ms"].as_f64().unwrap() >= 2000.0);
}

#[test]
fn finishes_the_additions_of_devices_that_are_destroyed_while_offline() {
    let events = "[[event]]\nat_s = 0\nkind = \"relay_outage\"\nduration_s = 2\nwindow_s = 0\n\
                  [[event]]\nat_s = 0.5\nkind = \"add_devices\"\nshare = 1\nwindow_s = 0\n\
                  [[event]]\nat_s = 1\nkind = \"remove_devices\"\nshare = 1\n";
    let harness = Harness::new(&(PAIRS_WORKLOAD.replace("drain_s = 240", "drain_s = 90") + events));
    harness.expect_success("run workload.toml --dir cluster --report report.json --threads 2");
}

#[test]
fn retries_refused_sends_during_drain() {
    let harness =
        Harness::new(&PAIRS_WORKLOAD.replace("drain_s =", "quota_bytes = 32768\ndrain_s ="));
    harness.expect_success("run workload.toml --dir cluster --report report.json --threads 2");
    let report = harness.read_report("report.json");
    assert!(sum_periods(&report, "refused") > 0);
    assert_eq!(
        sum_periods(&report, "received"),
        harness.count_scheduled_sends()
    );
}

#[test]
fn leaves_backlog_and_ground_truth_without_drain() {
    let harness = Harness::new(PAIRS_WORKLOAD);
    let arguments = "run workload.toml --dir cluster --report report.json --no-drain --rate-scale 2 --threads 2";
    harness.expect_success(arguments);

    let report = harness.read_report("report.json");
    assert_eq!(sum_periods(&report, "received"), 0);
    assert!(sum_periods(&report, "sends") > harness.count_scheduled_sends() * 3 / 2);
    let groups = GroundTruth::load(&harness.get_path("cluster"))
        .unwrap()
        .groups;
    // The founder's epoch has one mailbox and the pair's two. Each has a slot.
    assert_eq!(groups.iter().map(Vec::len).collect::<Vec<_>>(), [5; 6]);
    let metrics = fs::read_to_string(harness.get_path("cluster/node-0.prom")).unwrap();
    assert!(metrics.contains("sorrel_node_"));
    harness.expect_failure(arguments, "already holds a cluster");
    assert_eq!(harness.read_report("report.json"), report);
}

#[test]
fn refuses_bad_options_before_starting_cluster() {
    let harness = Harness::new(PAIRS_WORKLOAD);
    for (arguments, expected_message) in [
        ("missing.toml --report report.json", "missing.toml"),
        (
            "workload.toml --report report.json --rate-scale 0",
            "--rate-scale 0",
        ),
        (
            "workload.toml --report report.json --rate-scale 1e9",
            "phase[0].rate",
        ),
        ("workload.toml --report report.json --relay-cpus 5-2", "5-2"),
        (
            "workload.toml --report report.json --partition 0/2",
            "--partition",
        ),
        (
            "workload.toml --report workload.toml/report.json",
            "cannot write",
        ),
    ] {
        harness.expect_failure(&format!("run {arguments} --dir cluster"), expected_message);
        assert!(!harness.get_path("cluster").exists());
    }
}

#[test]
fn merges_partitions_that_ran_against_one_cluster() {
    let harness = Harness::new(PAIRS_WORKLOAD);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let cluster = runtime
        .block_on(LocalCluster::start(
            harness.get_path("cluster"),
            ClusterOptions::new(EXECUTABLE),
        ))
        .unwrap();
    let run = format!(
        "run workload.toml --threads 2 --relay {}",
        cluster.get_url()
    );
    std::thread::scope(|scope| {
        for index in 0..2 {
            let pid = cluster.get_pid(ProcessId::Node(index)).unwrap();
            let arguments =
                format!("{run} --partition {index}/2 --relay-pid {pid} --report {index}.json");
            let harness = &harness;
            scope.spawn(move || harness.expect_success(&arguments));
        }
    });
    harness.expect_success("merge 0.json 1.json --report merged.json");

    let merged = harness.read_report("merged.json");
    let phase = &merged["phases"][0];
    assert_eq!(merged["devices"], 12);
    assert_eq!(
        sum_periods(&merged, "received"),
        harness.count_scheduled_sends()
    );
    assert_eq!(phase["confirm_samples"], harness.count_scheduled_sends());
    let part_maxima = ["0.json", "1.json"].map(|name| {
        harness.read_report(name)["phases"][0]["confirm_max_ms"]
            .as_f64()
            .unwrap()
    });
    assert_eq!(phase["confirm_max_ms"], part_maxima[0].max(part_maxima[1]));
    assert!(phase["relay_cpu_s"].is_f64() && phase["gateway_cpu_s"].is_null());

    harness.expect_failure("merge 0.json --report x.json", "partitions [1] are missing");
    harness.expect_failure(
        "merge 0.json --allow-missing --report half.json",
        "1 other errors",
    );
    assert_eq!(harness.read_report("half.json")["devices"], 6);
    harness.expect_failure("merge 0.json 0.json --report x.json", "given twice");
    harness.expect_failure(
        "merge merged.json --report x.json",
        "not the report of one partition",
    );
    harness.expect_failure(
        &format!("{run} --report x.json --start-at 1"),
        "after --start-at 1",
    );

    let mut part = harness.read_report("1.json");
    part["measurements"]["verdict"]["violations"]["lost"] = 1.into();
    fs::write(harness.get_path("lossy.json"), part.to_string()).unwrap();
    harness.expect_failure("merge 0.json lossy.json --report x.json", "1 violations");
}

#[test]
fn runs_storm_on_two_hosts_and_plots_merged_report() {
    let outage = "[[event]]\nat_s = 1\nkind = \"relay_outage\"\nduration_s = 0.5\nwindow_s = 1\n\
                  gateways = true\ninterrupted_share = 1\ninterrupted_window_s = 1\n";
    let harness = Harness::new(&(PAIRS_WORKLOAD.replace("dormant = 1", "dormant = 0") + outage));
    // The cluster reserves its ports while it exists. Two names for loopback make two hosts.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let options = ClusterOptions::new(EXECUTABLE);
    let start = LocalCluster::start(harness.get_path("cluster"), options);
    let mut cluster = runtime.block_on(start).unwrap();
    runtime.block_on(cluster.stop()).unwrap();
    let summary_path = harness.get_path("cluster/cluster.toml");
    let summary = fs::read_to_string(&summary_path).unwrap();
    let summary = summary.replace("://127.0.0.1", "://localhost");
    let (start, gateways) = summary.split_once("[[gateways]]").unwrap();
    let gateways = gateways.replacen("127.0.0.1", "localhost", 1);
    fs::write(summary_path, format!("{start}[[gateways]]{gateways}")).unwrap();

    let run = "host workload.toml --dir cluster --generators 2 --threads 1 --start-file start";
    harness.expect_failure(
        &format!("{run} --host other --report x.json"),
        "no node or gateway",
    );
    let [mut relay_host, mut load_host] = ["127.0.0.1", "localhost"].map(|host| {
        HostProcess::spawn(
            harness.build_command(&format!("{run} --host {host} --report {host}.json")),
        )
    });
    load_host.wait_for_line("ready");
    let start_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    fs::write(harness.get_path("start"), format!("{start_s}\n")).unwrap();
    assert!(
        load_host
            .wait_for_line("finished")
            .contains("gateway-0: Kill")
    );
    assert!(load_host.child.wait().unwrap().success());
    relay_host.terminate();
    harness.expect_success("merge 127.0.0.1.json localhost.json --report merged.json");

    let merged = harness.read_report("merged.json");
    assert_eq!(
        sum_periods(&merged, "received"),
        harness.count_scheduled_sends()
    );
    assert_eq!(sum_periods(&merged, "interrupted_sends"), 12);
    assert_eq!(sum_periods(&merged, "recovery_samples"), 12);
    assert!(merged["phases"][0]["sends_per_core_s"].is_f64());
    harness.expect_failure("merge 127.0.0.1.json --report x.json", "[0, 1] are missing");
    harness.expect_failure(
        "merge 127.0.0.1.json 127.0.0.1.json --report x.json",
        "given twice",
    );

    harness.expect_success("plot merged.json --output plot.svg --title <storm>");
    let image = fs::read_to_string(harness.get_path("plot.svg")).unwrap();
    assert!(image.contains("p99 confirm") && image.contains("&lt;storm&gt;"));
    harness.expect_failure("plot merged.json --output x.svg --from 1000", "no window");
}

#[test]
fn timing_audit_records_a_real_run_and_pairs_its_groups() {
    let harness = Harness::new(
        &PAIRS_WORKLOAD
            .replace("size = 2\ndormant = 1", "size = 3\ndormant = 0")
            .replace("groups = 6", "groups = 4"),
    );
    harness.expect_success(
        "audit-timing workload.toml --dir cluster --report run.json --timing-report timing.json",
    );
    let report = harness.read_report("timing.json");
    sorrel_fixtures::Fixtures::new("simulator", 1).assert_json_keys("timing-report.json", &report);
    for vantage in ["node", "gateway"] {
        // A loaded machine blurs the timing, so only what was recorded is exact.
        assert_eq!(report[vantage]["endpoint_count"], 12, "{report}");
        assert_eq!(report[vantage]["max_precision"], 1.0, "{report}");
    }
    assert!(
        report["node"]["link_precision"].as_f64() > report["node"]["chance_precision"].as_f64()
    );
}

#[test]
fn accepts_the_loss_of_evicted_blobs_with_both_holders() {
    let groups = PAIRS_WORKLOAD
        .replace("devices = 12", "devices = 120")
        .replace("groups = 6\nsize = 2", "groups = 30\nsize = 4");
    let build_event = |at_s, fields| format!("[[event]]\nat_s = {at_s}\n{fields}\n");
    let removal = "kind = 'remove_devices'\nshare = 1\nwindow_s = 0.01";
    let advance = "kind = 'clock_advance'\nshare = 1\ndays = 15\nrelays = false\nwindow_s = 0.5";
    let workload = [
        groups,
        "[[phase]]\nname = 'quiet'\nduration_s = 15\nrate = 1\n".to_owned(),
        build_event(
            0.1,
            "kind = 'device_offline'\nshare = 0.34\nduration_s = 17",
        ),
        build_event(16.0, removal),
        build_event(16.02, removal),
    ];
    let advances = [5.0, 8.0, 11.0].map(|at_s| build_event(at_s, advance));
    let harness = Harness::new(&[workload.concat(), advances.concat()].concat());
    harness.expect_success("run workload.toml --dir run --report report.json --history history");
    let history = fs::read_to_string(harness.get_path("history")).unwrap();
    assert!(history.contains("loss_reported"));
}
