//! One real device against messages that no unmodified peer or gateway sends.

mod backlog;
mod fixture;
mod formats;
mod links;
mod mailboxes;
mod pruning;
mod removal;
mod repair;
