//! Directed tests of the node's state machine, in virtual time.

mod busy;
mod cluster;
mod cold_reads;
mod drains;
mod gossip;
mod health;
mod inspections;
mod lag;
mod malformed;
mod map;
mod markers;
mod membership;
mod pods;
mod quota;
mod records;
mod repair;
mod rollbacks;
mod seals;
mod session;
mod slots;
mod starts;
mod subscriptions;
mod tokens;
mod transfer_rates;
mod witnesses;
mod writes;
