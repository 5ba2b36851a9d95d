//! The checks detect each kind of format change, and replace no stored bytes.

use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::{Deserialize, Serialize};

use super::*;

/// Evaluates to a function that checks the samples of `Message { $fields }`, which holds a `Kind`.
macro_rules! define_check {
    ({ $($fields:tt)* }, { $($variants:tt)* }) => {{
        #[derive(Serialize, Deserialize)]
        struct Message { kinds: Option<Vec<Kind>>, $($fields)* }
        #[derive(Serialize, Deserialize)]
        enum Kind { $($variants)* }
        (|fixtures| fixtures.assert_samples::<Message>("message.txt")) as fn(&Fixtures)
    }};
}

fn open_fixtures(directory: &TempDir, allows_creation: bool) -> Fixtures {
    Fixtures {
        directory: directory.path().to_owned(),
        allows_creation,
        is_superseded: false,
    }
}

fn is_passing(check: fn(&Fixtures), fixtures: Fixtures) -> bool {
    catch_unwind(AssertUnwindSafe(|| check(&fixtures))).is_ok()
}

fn create_samples() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let check = define_check!({ a: bool, b: bool, c: u64 }, { X, Y });
    assert!(!is_passing(check, open_fixtures(&directory, false)));
    check(&open_fixtures(&directory, true));
    check(&open_fixtures(&directory, false));
    directory
}

#[test]
fn detects_incompatible_changes_even_during_creation() {
    let directory = create_samples();
    let expected_files = read_files(directory.path());
    for check in [
        define_check!({ b: bool, a: bool, c: u64 }, { X, Y }),
        define_check!({ a: bool, b: bool, c: u64 }, { Y, X }),
        define_check!({ a: bool, b: bool, c: u32 }, { X, Y }),
        define_check!({ a: bool, b: bool }, { X, Y }),
        define_check!({ a: bool, b: bool, c: u64, d: bool }, { X, Y }),
        define_check!({ a: bool, b: bool, c: u64 }, { X }),
    ] {
        assert!(!is_passing(check, open_fixtures(&directory, true)));
        assert_eq!(read_files(directory.path()), expected_files);
    }
}

#[test]
fn requires_and_appends_sample_of_new_variant() {
    let directory = create_samples();
    let read_samples = || fs::read_to_string(directory.path().join("message.txt")).unwrap();
    let old_text = read_samples();
    let check = define_check!({ a: bool, b: bool, c: u64 }, { X, Y, Z });

    assert!(!is_passing(check, open_fixtures(&directory, false)));
    check(&open_fixtures(&directory, true));

    assert!(read_samples().starts_with(&format!("{old_text}covers kinds/Kind::Z\n")));
}

#[test]
fn creates_file_and_directory_only_once() {
    let directory = tempfile::tempdir().unwrap();
    let fixtures = open_fixtures(&directory, true);
    for text in ["first", "second"] {
        assert_eq!(fixtures.read_file("file", || text.into()), b"first");
        let copy = fixtures.copy_directory("data", |path| fs::write(path.join("a"), text).unwrap());
        assert_eq!(fs::read(copy.path().join("a")).unwrap(), b"first");
    }
    let check = |fixtures: &Fixtures| fixtures.assert_text("file", "second");
    assert!(!is_passing(check, fixtures));
}

#[test]
fn accepts_only_added_json_keys() {
    let directory = tempfile::tempdir().unwrap();
    let fixtures = open_fixtures(&directory, true);
    for (text, is_compatible) in [
        (r#"{"a": [{"b": 1}]}"#, true),
        (r#"{"a": [{"b": 2, "c": 3}]}"#, true),
        (r#"{"a": [{"c": 1}]}"#, false),
        (r#"{"a": [{"b": "1"}]}"#, false),
    ] {
        let result = catch_unwind(|| fixtures.assert_json_keys("a.json", &text.parse().unwrap()));
        assert_eq!(result.is_ok(), is_compatible, "{text}");
    }
}
