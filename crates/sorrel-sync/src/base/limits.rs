//! The limits that errors name.

/// Most members of a group.
pub const MAX_GROUP_DEVICES: usize = 50;

/// Longest idempotency key, in bytes of UTF-8.
pub const MAX_KEY_BYTES: usize = 1024;
