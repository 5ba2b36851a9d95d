//! Configuration files as people save them.

use std::os::unix::fs::PermissionsExt;

use bytesize::ByteSize;
use serde::Deserialize;
use sorrel_net::config::{load_toml, write_file_atomically};

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct Config {
    token: String,
    limits: Limits,
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct Limits {
    quota: ByteSize,
}

fn load_text(text: &str) -> Result<Config, String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("server.toml");
    write_file_atomically(&path, "old contents").unwrap();
    write_file_atomically(&path, text).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    load_toml(&path).map_err(|error| error.to_string())
}

#[test]
fn accepts_a_byte_order_mark_crlf_and_common_size_notations() {
    for (size, expected) in [
        ("\"64MiB\"", ByteSize::mib(64)),
        ("\"64 MB\"", ByteSize::mb(64)),
        ("\"64mib\"", ByteSize::mib(64)),
        ("1000", ByteSize::kb(1)),
    ] {
        let text = format!("\u{feff}token = \"a\"\r\n[limits]\r\nquota = {size}\r\n");
        assert_eq!(load_text(&text).unwrap().limits.quota, expected);
    }
}

#[test]
fn errors_name_file_line_key_and_cause_without_quoting_the_file() {
    for (text, expected_parts) in [
        (
            "[limits]\nquota = \"lots\"",
            ["line 3", "limits.quota", "lots"],
        ),
        ("[limits]\nqouta = 1", ["line 3", "unknown field", "qouta"]),
        (
            "[limits]\nquota = 1MiB",
            ["line 3", "quota", "must be quoted"],
        ),
        ("limits = \"secret\"", ["line 2", "limits", "invalid type"]),
        ("[limits]", ["line 2", "missing field", "quota"]),
        ("token = \"secret\"", ["line 2", "duplicate", "key"]),
    ] {
        let message = load_text(&format!("token = \"secret\"\n{text}")).unwrap_err();
        assert!(
            expected_parts.iter().all(|part| message.contains(part)),
            "{message}"
        );
        assert!(
            message.contains("server.toml") && !message.contains("secret"),
            "{message}"
        );
    }
}

#[test]
fn rejects_endless_file() {
    let error = load_toml::<Config>("/dev/zero".as_ref()).unwrap_err();
    assert!(error.to_string().contains("exceeds max_bytes="), "{error}");
}

#[test]
fn atomic_write_removes_only_temporary_files_of_killed_writers() {
    let directory = tempfile::tempdir().unwrap();
    let paths = [".sorrel-tmp-orphan", ".sorrel-tmp-locked", ".tmp-unrelated"]
        .map(|name| directory.path().join(name));
    for path in &paths {
        std::fs::write(path, "a private key").unwrap();
    }
    let locked_file = std::fs::File::open(&paths[1]).unwrap();
    locked_file.lock().unwrap();

    write_file_atomically(&directory.path().join("server.toml"), "").unwrap();

    assert_eq!(paths.map(|path| path.exists()), [false, true, true]);
}

#[test]
fn concurrent_atomic_writes_succeed_and_leave_one_complete_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = &directory.path().join("state");

    std::thread::scope(|scope| {
        for writer_index in 0..4u8 {
            scope.spawn(move || {
                for _ in 0..25 {
                    write_file_atomically(path, [writer_index; 10_000]).unwrap();
                    let contents = std::fs::read(path).unwrap();
                    assert_eq!(contents, [contents[0]; 10_000]);
                }
            });
        }
    });

    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}
