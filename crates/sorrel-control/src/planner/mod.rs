//! Decides which shards move. Restoring redundancy comes before fullness, zones, drains and balance.
//!
//! [`plan_surveyed_moves`] lists every move that separates the map from a balanced assignment, and
//! [`schedule_changes`] picks those that can start now. Both are pure functions of the map and a
//! [`Survey`]. Only the timers of [`Planner`] outlive a round, so a new leader needs no handover.

mod assignment;
mod fullness;
mod pod_shares;
mod progress;
mod schedule;
mod shrunken_zones;
mod survey;

pub use assignment::{Plan, PlannedMove, plan_moves, plan_surveyed_moves};
pub use fullness::MAX_KEPT_PERCENT;
pub use progress::Planner;
pub use schedule::{has_planned_changes, schedule_changes};
pub use survey::Survey;
