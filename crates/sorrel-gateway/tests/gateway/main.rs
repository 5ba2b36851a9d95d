//! Tests of a gateway over real sockets, between scripted devices and scripted nodes.

mod admission;
mod bad_input;
mod bulk_writes;
mod distances;
mod harness;
mod idle_workers;
mod input;
mod lifecycle;
mod notifier;
mod overload;
mod reachability;
mod router;
mod saturation;
mod slow_devices;
mod subscriptions;
mod sweeps;
mod virtual_router;
mod web;
mod writes;
