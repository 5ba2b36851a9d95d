//! `sorrel node --check` and `sorrel gateway --check`, on files as people edit them.

use std::fs;
use std::path::Path;

use tokio::process::Command;

use crate::EXECUTABLE;
use crate::command_line::run_command;

/// Returns standard output, or standard error after a failure.
async fn check_file(kind: &str, path: &Path) -> Result<String, String> {
    let mut command = Command::new(EXECUTABLE);
    command.args([kind, "--check", "--config"]).arg(path);
    let output = command.output().await.unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

async fn create_cluster() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["--node", "127.0.0.1:1", "--gateway", "127.0.0.1:3"];
    run_command("create", directory.path(), &arguments).await;
    directory
}

#[tokio::test]
async fn file_saved_on_windows_gives_the_same_settings() {
    let directory = create_cluster().await;
    for (kind, expected_line) in [("node", "64.0 MiB"), ("gateway", "\"5m\"")] {
        let path = directory.path().join(format!("{kind}-0/config.toml"));
        let expected = check_file(kind, &path).await.unwrap();
        assert!(expected.contains(expected_line), "{expected}");
        assert!(!expected.contains("access_tokens"));

        let text = fs::read_to_string(&path).unwrap().replace('\n', " \r\n");
        let text = text
            .replace("64.0 MiB", "64mib")
            .replace("::1/128", "::1")
            .replace("\"5m\"", "\"300S\"");
        fs::write(&path, format!("\u{feff}{text}")).unwrap();
        assert_eq!(check_file(kind, &path).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn error_names_file_key_and_cause() {
    let directory = create_cluster().await;
    for (kind, key, value, expected_cause) in [
        ("node", "mailbox_quota", "64MiB", "must be quoted"),
        ("node", "mailbox_quota", "64", "counts bytes"),
        ("node", "store_memory", "512", "counts bytes"),
        ("node", "data_directory", "'~/data'", "not expanded"),
        ("node", "data_directory", "'$HOME/data'", "not expanded"),
        ("node", "state_directory", "'/srv/${USER}'", "not expanded"),
        ("node", "runtime_directory", "''", "is empty"),
        ("node", "runtime_directory", "'data/run'", "is inside"),
        ("node", "format_version", "'1'", "without quotes"),
        ("node", "node_id", "\u{a0}0", "U+00A0"),
        (
            "gateway",
            "credits_file",
            "'~/credits.toml'",
            "not expanded",
        ),
        (
            "gateway",
            "exempt_networks",
            "['10.1.2.3/8']",
            "is ambiguous",
        ),
        ("gateway", "worker_window_bytes", "256", "counts bytes"),
        ("node", "data_directory", "'.'", "is inside"),
        ("node", "address", "'relay'", "not HOST:PORT"),
        ("node", "replication_factor", "2", "not 1, 3 or 5"),
        ("node", "store_memory", "'900TiB'", "exceeds"),
        ("node", "tombstone_retention_s", "0", "removed cell"),
        ("node", "link_thread_percent", "101", "exceeds"),
        ("node", "worker_threads", "1000000", "exceeds"),
        ("node", "metrics_address", "'127.0.0.1:1'", "has the port"),
        (
            "gateway",
            "metrics_address",
            "'127.0.0.1:3'",
            "has the port",
        ),
        ("gateway", "worker_threads", "1000000", "is outside"),
        ("gateway", "worker_request_bytes", "'64KiB'", "is outside"),
        ("gateway", "idle", "'1s'", "is outside"),
        ("gateway", "idle", "'1000years'", "is outside"),
        ("gateway", "queue", "'1h'", "is outside"),
        ("gateway", "queue", "'15s'", "is outside"),
        ("gateway", "batch", "'1h'", "is outside"),
        ("gateway", "handshake", "'1ms'", "is outside"),
        ("gateway", "address", "'relay'", "not HOST:PORT"),
        ("gateway", "connections", "0", "is zero"),
        ("gateway", "worker_output_bytes", "256", "counts bytes"),
        ("gateway", "idle", "'0s'", "is zero"),
        ("gateway", "idle", "'90'", "unit needed"),
        ("gateway", "idle", "'5M'", "ambiguous"),
    ] {
        let original = directory.path().join(format!("{kind}-0/config.toml"));
        let text = format!("\n{}", fs::read_to_string(&original).unwrap());
        let text = match text.contains(&format!("\n{key} = ")) {
            true => text.replace(&format!("\n{key} = "), &format!("\n{key} = {value} # ")),
            false => format!("{key} = {value}\n{text}"),
        };
        let path = original.with_file_name("edited.toml");
        fs::write(&path, text).unwrap();

        let message = check_file(kind, &path).await.unwrap_err();
        assert!(
            message.contains("edited.toml") && message.contains(key),
            "{message}"
        );
        assert_eq!(message.matches(expected_cause).count(), 1, "{message}");
    }
}
