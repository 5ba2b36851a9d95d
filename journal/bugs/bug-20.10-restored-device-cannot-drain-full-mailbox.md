# 20.10 A restored device never syncs if its original's mailbox has over 65,536 cells

## Found by

A model that tested recorded histories.

## Symptom

With default settings and a full mailbox, no `blob`, `synced` or `sent` followed `restored` in 90 s.

## Cause

A copy reads without acking, and a node ends a subscription at 65,536 unacked cells (`subscriptions/subscription.rs`). A mailbox may hold twice the quota.

## Fix

The ordered subscription of [12.1](bug-12.1-restored-device-restarts-backlog.md) keeps a position instead of the unacked cells, so the limit does not apply.

## Cost

That of 12.1. A copy of 0.2.0 still meets the limit.

## Test

`drains::ordered_subscription_needs_no_acks_for_over_65536_cells` and `test_restored_device_drains_a_mailbox_of_over_65536_cells`.
