//! Everything that exists only for the data of earlier releases. Only `device` calls it.

pub(crate) mod v1;
pub(crate) mod v3;
