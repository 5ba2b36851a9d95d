//! Device API: SQLite storage and network driver.
