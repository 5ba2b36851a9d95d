//! Relay node: coordinator, replica and cluster map.
