//! One relay node's durable cell set.
