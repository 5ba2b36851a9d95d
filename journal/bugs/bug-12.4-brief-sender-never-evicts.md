# 12.4 A sender that connects only briefly does not evict from a full mailbox

## Found by

A model that tested the device protocol.

## Symptom

10 of 10 sends were refused, although a second holder had every blob.

## Cause

Pressure is not stored, and the plan that a refusal schedules does not count as pending work (`session.rs`, `components.rs`).

## Fix

A refusal, or a process's first report of pressure, runs the custody plan in the same commit, which stores the releases. While a release from a mailbox
is under way, its refusal is not final (`Outbox::update_evictions`): calls wait for the release and for the attempt that follows it at once.
A refused sender no longer waits for a recipient that it heard within 10 s, unless that was on the current connection.

## Cost

A call reports such a refusal a few round trips later, and none if the release has made room.

## Test

`short_syncs::sender_that_exits_at_a_refusal_evicts` and `test_sender_that_connects_briefly_evicts_under_pressure`.
