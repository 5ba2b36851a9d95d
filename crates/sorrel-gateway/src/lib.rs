//! Gateway: device connections, admission and forwarding.
