//! SQLite's check of a database's structure.

use rusqlite::{Connection, ErrorCode, ffi};

use super::os;

/// Runs SQLite's check of the file's structure. A page that cannot be read is an error, and no damage.
pub(super) fn is_intact(connection: &Connection) -> rusqlite::Result<bool> {
    const READ_FAILURES: [&str; 3] = [
        "unable to get the page",
        "failed to get page",
        "Failed to read ptrmap",
    ];
    let result = connection.query_one("PRAGMA integrity_check(1)", [], |row| row.get(0));
    let has_read_failed = os::is_read_error(&os::take_last_error());
    let report: String = match is_corrupt(&result) {
        true => "corrupt".into(),
        false => result?,
    };
    if report != "ok" && (has_read_failed || READ_FAILURES.iter().any(|text| report.contains(text)))
    {
        return Err(rusqlite::Error::SqliteFailure(
            ffi::Error::new(ffi::SQLITE_IOERR_READ),
            None,
        ));
    }
    Ok(report == "ok")
}

pub(super) fn is_corrupt<T>(result: &rusqlite::Result<T>) -> bool {
    matches!(result, Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt))
}
