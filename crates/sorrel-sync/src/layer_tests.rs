//! Checks that no import cycle crosses the top-level modules.

use std::path::Path;

/// Returns the modules in the table of the crate's documentation, lowest first.
fn list_layers() -> Vec<&'static str> {
    let rows = (include_str!("lib.rs").lines()).filter_map(|line| line.strip_prefix("//! | `"));
    Vec::from_iter(rows.filter_map(|row| row.split('`').next()))
}

/// Lists what the file at `relative_path` must not name. Comments and unit tests may name anything.
fn list_forbidden_names(relative_path: &Path, source: &str) -> Vec<String> {
    let layers = list_layers();
    let own_name = Path::new(relative_path.iter().next().unwrap())
        .file_stem()
        .unwrap();
    let own_index = (layers.iter().position(|layer| own_name == *layer))
        .unwrap_or_else(|| panic!("lib.rs lists no layer for path={relative_path:?}"));
    let is_allowed = |name: &str| layers[..=own_index].contains(&name);
    let root_path = "super::".repeat(relative_path.iter().count());
    let product = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let mut names = Vec::new();
    for line in product.lines().map(|line| line.split("//").next().unwrap()) {
        for rest in (line.split("crate::").skip(1)).chain(line.split(&root_path).skip(1)) {
            let name = rest
                .split(|c: char| !c.is_alphanumeric() && c != '_')
                .next()
                .unwrap();
            names
                .extend((!is_allowed(name)).then(|| format!("{relative_path:?}: {}", line.trim())));
        }
    }
    names
}

#[test]
fn imports_no_higher_layer() {
    let files = sorrel_fixtures::read_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
    let mut names = Vec::new();
    for (path, bytes) in &files {
        let text = path.to_str().unwrap();
        if !(text == "lib.rs" || text.contains("tests") || text == "test_support.rs") {
            names.extend(list_forbidden_names(path, str::from_utf8(bytes).unwrap()));
        }
    }
    assert_eq!(names, [""; 0]);
}

#[test]
fn finds_an_import_of_a_higher_layer() {
    for (path, source, expected_count) in [
        ("history/gaps.rs", "use crate::base::record::RecordId;", 0),
        ("history/gaps.rs", "use super::History; // crate::device", 0),
        ("history/gaps.rs", "use crate::delivery::repair::Repair;", 1),
        (
            "history/gaps.rs",
            "use super::super::legacy::v1::Import;",
            1,
        ),
        ("history.rs", "use crate::{Device, base};", 1),
        ("history.rs", "let state = crate::SyncState::Draining;", 1),
    ] {
        let names = list_forbidden_names(Path::new(path), source);
        assert_eq!(names.len(), expected_count, "{source}");
    }
}
