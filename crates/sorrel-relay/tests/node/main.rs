//! Directed tests of the node's state machine, in virtual time.

mod cluster;
mod cold_reads;
mod gossip;
mod malformed;
mod map;
mod membership;
mod pods;
mod quota;
mod repair;
mod subscriptions;
mod witnesses;
mod writes;
