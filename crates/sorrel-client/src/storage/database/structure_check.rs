//! SQLite's check of a database's structure.

use rusqlite::{Connection, ErrorCode, ffi};

use super::os;

/// The parts of a report that mean a failed read.
const READ_FAILURES: [&str; 2] = ["unable to get the page", "failed to get page"];

/// SQLite reports this for a failed read of the pointer map, and also for an invalid entry in it.
const POINTER_MAP_FAILURE: &str = "Failed to read ptrmap";

/// Runs SQLite's check of the file's structure. A page that cannot be read is an error, and no damage.
pub(super) fn is_intact(connection: &Connection) -> rusqlite::Result<bool> {
    let report = run_check(connection)?;
    // Only an invalid entry repeats without the error number of a read.
    if report.contains(POINTER_MAP_FAILURE) && run_check(connection)? != report {
        return Err(create_read_error());
    }
    Ok(report == "ok")
}

/// Returns the report, unless it or the last error number shows a failed read.
fn run_check(connection: &Connection) -> rusqlite::Result<String> {
    let result = connection.query_one("PRAGMA integrity_check(1)", [], |row| row.get(0));
    let has_read_failed = os::is_read_error(&os::take_last_error());
    let report: String = match is_corrupt(&result) {
        true => "corrupt".into(),
        false => result?,
    };
    if report != "ok" && (has_read_failed || READ_FAILURES.iter().any(|text| report.contains(text)))
    {
        return Err(create_read_error());
    }
    Ok(report)
}

fn create_read_error() -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_IOERR_READ), None)
}

pub(super) fn is_corrupt<T>(result: &rusqlite::Result<T>) -> bool {
    matches!(result, Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt))
}

#[cfg(test)]
mod tests {
    use super::super::PAGE_BYTES;
    use super::*;

    #[test]
    fn reports_an_invalid_pointer_map_entry_as_damage() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("test.sqlite");
        let statements = "PRAGMA auto_vacuum = INCREMENTAL;
            CREATE TABLE entries (value BLOB);
            INSERT INTO entries VALUES (zeroblob(20000));";
        (Connection::open(&path).unwrap())
            .execute_batch(statements)
            .unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        // The second page is the pointer map.
        bytes[PAGE_BYTES as usize..][..PAGE_BYTES as usize].fill(0);
        std::fs::write(&path, bytes).unwrap();

        assert!(!is_intact(&Connection::open(&path).unwrap()).unwrap());
    }
}
