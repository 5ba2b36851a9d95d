//! The short-lived `sorrel device` commands, and `sorrel demo`.

use std::fs::{self, File};
use std::process::Stdio;

use bytes::Bytes;
use serde_json::json;
use sorrel::cluster::ProcessId;
use sorrel_client::MAX_BLOB_BYTES;

use crate::support::command::*;
use crate::support::*;

#[tokio::test]
async fn links_sends_and_receives_with_devices_never_online_together() {
    let relay = TestRelay::start().await;
    let url = relay.get_url().to_string();
    let (phone, laptop) = (relay.get_path("phone"), relay.get_path("laptop"));
    let output = run_command("create", &phone, &["--relay", &url, "--name", "Phone"]).await;
    let phone_id = output.expect_success();
    let output = run_command("link", &laptop, &["--relay", &url, "--name", "Laptop"]).await;
    let code = output.expect_success();
    let output = run_command_with_input("send", &laptop, &[], b"too early").await;
    output.expect_failure("not in a group");

    // Wrapped by a mail client, and split by the shell.
    let wrapped_code = format!("{}\r\n  {}", &code[..20], &code[20..40]);
    let output = run_command("add", &phone, &[&wrapped_code, &code[40..]]).await;
    assert_eq!(output.stderr, "");
    let laptop_id = output.expect_success();
    let output = run_command_with_input("send", &laptop, &[], b"hello").await;
    let send_output = output.expect_success();

    let events = receive_events(&phone, &[]).await;
    let id = events[0]["id"].as_str().unwrap();
    assert_eq!(send_output, format!("sent seq=1 id={id}"));
    assert_blobs_equal(&decode_blobs(&events), &["hello".into()]);
    assert_eq!(events[0]["sender"], laptop_id);

    // The phone's `recv` uploaded its acknowledgment before it exited.
    assert!(receive_events(&laptop, &[]).await.is_empty());
    let status = get_status(&laptop).await;
    assert_eq!(status["outbox"]["delivered"], 1);
    let mut members: Vec<_> = (status["members"].as_array().unwrap().iter())
        .map(|member| (member["name"].as_str(), member["id"].as_str()))
        .collect();
    members.sort();
    let expected_members = [("Laptop", &laptop_id), ("Phone", &phone_id)];
    assert_eq!(
        members,
        expected_members.map(|(name, id)| (Some(name), Some(&**id)))
    );
}

#[tokio::test]
async fn delivers_empty_and_largest_blobs_and_refuses_larger_ones_without_gap() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay
        .create_closed_group(["a", "b"], LONG_RELEASE_AFTER)
        .await;
    let expected_blobs = [
        Bytes::new(),
        generate_blob(1, MAX_BLOB_BYTES),
        "last".into(),
    ];
    let file_path = relay.get_path("blob");
    let file_argument = [file_path.to_str().unwrap()];

    run_command("send", &sender, &[]).await.expect_success();
    fs::write(&file_path, &expected_blobs[1]).unwrap();
    let output = run_command("send", &sender, &file_argument).await;
    output.expect_success();
    // The second file is sparse, and too large to read into memory.
    for file_bytes in [MAX_BLOB_BYTES as u64 + 1, 1 << 40] {
        let file = File::create(&file_path).unwrap();
        file.set_len(file_bytes).unwrap();
        let output = run_command("send", &sender, &file_argument).await;
        output.expect_failure("too large");
    }
    let output = run_command_with_input("send", &sender, &[], &vec![0; MAX_BLOB_BYTES + 1]).await;
    output.expect_failure("too large");
    let output = run_command_with_input("send", &sender, &["-"], b"last").await;
    output.expect_success();

    let events = receive_events(&recipient, &[]).await;
    assert_blobs_equal(&decode_blobs(&events), &expected_blobs);
}

#[tokio::test]
async fn resumes_after_cursor_and_rejects_cursor_of_other_device() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay
        .create_closed_group(["a", "b"], LONG_RELEASE_AFTER)
        .await;
    for (key, data) in [
        ("1", "same"),
        ("1", "ignored"),
        ("2", "same"),
        ("3", "last"),
    ] {
        let output =
            run_command_with_input("send", &sender, &["--key", key], data.as_bytes()).await;
        let output = output.expect_success();
        assert_eq!(
            output.split_once(" id=").unwrap().0,
            format!("sent seq={key}")
        );
    }

    let events = receive_events(&recipient, &[]).await;
    let expected_blobs = ["same", "same", "last"].map(Bytes::from);
    assert_blobs_equal(&decode_blobs(&events), &expected_blobs);
    for (index, event) in events.iter().enumerate() {
        let arguments = ["--after", event["cursor"].as_str().unwrap()];
        assert_eq!(
            receive_events(&recipient, &arguments).await,
            events[index + 1..]
        );
        for subcommand in ["recv", "run"] {
            let output = run_command(subcommand, &sender, &arguments).await;
            output.expect_failure("cursor");
        }
    }

    let arguments = ["--through", events[1]["cursor"].as_str().unwrap()];
    let output = run_command("prune", &recipient, &arguments).await;
    output.expect_success();
    assert_eq!(receive_events(&recipient, &[]).await, events[2..]);
}

#[tokio::test]
async fn keeps_blobs_and_refuses_roster_changes_while_relay_is_unreachable() {
    let mut relay = TestRelay::start().await;
    let url = relay.get_url().to_string();
    let (phone, laptop) = (relay.get_path("phone"), relay.get_path("laptop"));
    relay.cluster.kill(ProcessId::Gateway(0)).await.unwrap();
    let output = run_command("create", &phone, &["--relay", &url]).await;
    output.expect_success();
    let code = run_command("link", &laptop, &["--relay", &url]).await;
    let code = code.expect_success();

    let output = run_command("add", &phone, &[&code, "--timeout", "300ms"]).await;
    output.expect_failure("no change is pending");
    let output = run_command_with_input("send", &phone, &["--timeout", "300ms"], b"note").await;
    output.expect_failure("stays in the outbox");
    assert_eq!(get_status(&phone).await["outbox"]["queued"], 1);
    let output = run_command("recv", &phone, &[]).await;
    output.expect_failure("cannot connect");

    relay.cluster.restart(ProcessId::Gateway(0)).await.unwrap();
    assert_eq!(get_status(&phone).await["pending_changes"], 0);
    run_command("add", &phone, &[&code]).await.expect_success();
    let _phone = DeviceProcess::start(&phone);
    let mut laptop = DeviceProcess::start(&laptop);
    let expected_event = json!({"event": "blob", "seq": 1, "data": "bm90ZQ=="});
    laptop.wait_for_event(expected_event).await;
}

#[tokio::test]
async fn rejects_link_code_of_another_relay() {
    let relay = TestRelay::start().await;
    let [phone] = relay.create_closed_group(["a"], LONG_RELEASE_AFTER).await;
    let mut other_url = relay.get_url().clone();
    other_url.verifying_key.0[0] ^= 1;
    other_url.root_chain = Default::default();
    let arguments = ["--relay", &other_url.to_string()];
    let code = run_command("link", &relay.get_path("laptop"), &arguments).await;

    let output = run_command("add", &phone, &[&code.expect_success()]).await;

    output.expect_failure("another relay");
    assert_eq!(get_status(&phone).await["members"][1], json!(null));
}

#[tokio::test]
async fn names_cause_of_bad_arguments_and_keeps_device() {
    let relay = TestRelay::start().await;
    let url = relay.get_url().to_string();
    let [device] = relay.create_closed_group(["a"], LONG_RELEASE_AFTER).await;
    let expected_status = get_status(&device).await;
    let absent = relay.get_path("absent");

    for (subcommand, directory, arguments, expected_cause) in [
        (
            "create",
            &device,
            &["--relay", &*url][..],
            "already holds a device",
        ),
        (
            "link",
            &device,
            &["--relay", &url],
            "already holds a device",
        ),
        (
            "create",
            &absent,
            &["--relay", &url[..url.len() - 1]],
            "not a relay URL",
        ),
        (
            "create",
            &absent,
            &["--relay", &url, "--release-after", "soon"],
            "--release-after",
        ),
        ("status", &absent, &[], "holds no device"),
        ("add", &device, &["not-a-code"], "sorrel device link"),
        ("remove", &device, &[&"0".repeat(32)], &"0".repeat(32)),
        ("send", &device, &[absent.to_str().unwrap()], "No such file"),
        ("recv", &device, &["--after", "?"], "--after"),
    ] {
        let output = run_command(subcommand, directory, arguments).await;
        output.expect_failure(expected_cause);
        assert_eq!(output.stdout, "");
    }

    assert!(!absent.exists());
    assert_eq!(get_status(&device).await, expected_status);
}

#[tokio::test]
async fn prints_untrusted_names_and_blobs_as_text() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = (relay)
        .create_closed_group(["\u{1b}[2J\u{9b}eve\n", "b"], LONG_RELEASE_AFTER)
        .await;
    for data in [&b"\x1b]0;title\x07\nforged line"[..], b"\xff\x1b[2J"] {
        let output = run_command_with_input("send", &sender, &[], data).await;
        output.expect_success();
    }

    for (subcommand, arguments, expected_line_count) in [
        ("recv", &[][..], 2),
        ("status", &[], 7),
        ("status", &["--json"], 1),
    ] {
        let output = run_command(subcommand, &recipient, arguments).await;
        let text = output.expect_success();
        assert!(text.contains("eve"), "{text}");
        assert_eq!(text.lines().count(), expected_line_count, "{text}");
        assert!(!text.replace('\n', "").contains(char::is_control), "{text}");
    }
}

#[tokio::test]
async fn exits_without_panic_when_standard_output_is_closed() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay
        .create_closed_group(["a", "b"], LONG_RELEASE_AFTER)
        .await;
    let output = run_command_with_input("send", &sender, &[], b"note").await;
    output.expect_success();

    for (subcommand, arguments, expected_code) in [
        ("recv", &[][..], 0),
        ("recv", &["--follow"], 0),
        ("run", &[], 1),
        ("status", &[], 1),
    ] {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = build_command(subcommand, &recipient, arguments);
        let mut child = command
            .stdout(writer)
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let _open_input = child.stdin.take();
        let status = run_with_timeout(child.wait()).await.unwrap();
        assert_eq!(status.code(), Some(expected_code), "{subcommand}");
    }
}

#[tokio::test]
async fn opens_encrypted_device_only_with_its_key() {
    let relay = TestRelay::start().await;
    let device = relay.get_path("device");
    let key_path = relay.get_path("key");
    let key_arguments = ["--storage-key-file", key_path.to_str().unwrap()];
    fs::write(&key_path, format!("\u{feff}{}\r\n", "aB".repeat(32))).unwrap();
    let url = relay.get_url().to_string();
    let output = run_command(
        "create",
        &device,
        &[key_arguments, ["--relay", &url]].concat(),
    )
    .await;
    output.expect_success();

    let output = run_command("status", &device, &key_arguments).await;
    output.expect_success();
    let output = run_command("status", &device, &[]).await;
    output.expect_failure("--storage-key-file");
    for (key_text, expected_cause) in [("0".repeat(64), "does not decrypt"), ("0".into(), "64")] {
        fs::write(&key_path, key_text).unwrap();
        let output = run_command("status", &device, &key_arguments).await;
        output.expect_failure(expected_cause);
    }

    // A pipe that stays open stands for a file without an end, such as `/dev/urandom`.
    let mut command = build_command("status", &device, &["--storage-key-file", "/dev/stdin"]);
    let mut process = DeviceProcess::spawn(command.stderr(Stdio::piped()));
    process.write_input([0xff; 4096]).await;
    let line = process.read_error_line().await;
    assert!(line.contains("64 hexadecimal digits"), "{line}");
}

#[tokio::test]
async fn follower_without_terminal_reports_unreachable_relay() {
    let mut relay = TestRelay::start().await;
    let [device] = relay.create_closed_group(["a"], LONG_RELEASE_AFTER).await;
    relay.cluster.kill(ProcessId::Gateway(0)).await.unwrap();

    let mut command = build_command("recv", &device, &["--follow"]);
    let mut process = DeviceProcess::spawn(command.stderr(Stdio::piped()));

    let line = process.read_error_line().await;
    assert!(line.contains("cannot connect"), "{line}");
}

#[tokio::test]
async fn runs_documented_sample() {
    let guide = include_str!("../../../../docs/command-line.md");
    let (_, sample) = guide.split_once("```sh\n").unwrap();
    let (sample, _) = sample.split_once("```").unwrap();
    // The trap stops the relay after a failure too.
    let script =
        format!("set -e; PATH=${{0%/*}}:$PATH; trap 'kill $! || true; wait' EXIT\n{sample}");
    let directory = tempfile::tempdir().unwrap();
    let mut command = tokio::process::Command::new("sh");
    command
        .args(["-c", &script, EXECUTABLE])
        .current_dir(&directory);

    let output = run_with_timeout(command.output()).await.unwrap();

    let text = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && text.contains("Phone #1  buy oat milk"),
        "{output:?}"
    );
}

#[tokio::test]
async fn runs_demo_and_cleans_up() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command
        .arg("demo")
        .env("TMPDIR", temporary_directory.path());

    let output = command.output().await.unwrap();

    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains("has all 1050 notes"), "{text}");
    assert_eq!(fs::read_dir(temporary_directory.path()).unwrap().count(), 0);
}
