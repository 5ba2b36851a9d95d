# 11.3 `--timeout` never expires beside an online member

## Found by

A model that tested the devices.

## Symptom

`handover` and `recv` waited for an offline member without end, while another member sent notes or, with a short `--release-after`, was only online.

## Cause

Any received cell, any blob that became `sent`, and any sign of a slow link restarted the timeout. `wait_until_sent` reported a refusal, and
`wait_until_push_updated` returned, only on an idle device, which is the mistake of [11.1](bug-11.1-calls-wait-for-later-traffic.md).

## Fix

`device/stall.rs` counts only the cells of a drain, steps of a repair, statuses of a member that lacks blobs from before the handover, and confirmations of due
uploads. On an idle device, progress within a message only postpones the expiry until that message is complete. The two calls use a cutoff.

## Cost

Three more counters and two more fields of `Progress`. `wait_until_push_updated` drains first. A handover still needs its successor to have every stored blob at one
moment, so beside a member that sends more often than once per round trip it can time out.

## Test

`busy_groups::expires_timeout_of_recv_while_a_member_or_another_process_sends`, `expires_timeout_of_handover_beside_another_member` and
`reports_refusal_and_push_update_while_the_app_sends`.
