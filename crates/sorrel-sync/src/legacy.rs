//! Everything that exists only for the data of earlier releases. Only `device` calls it.
//!
//! | Module | Reads |
//! |---|---|
//! | `v1` | The storage and the mailboxes of release 0.1.0 |
//! | `v2` | The statuses that releases 0.2.0 and 0.3.0 have left in mailboxes |
//! | `v3` | The storage of those two releases, and of 0.4.0 |

pub(crate) mod v1;
pub(crate) mod v2;
pub(crate) mod v3;
