# 12.6 `prune` fails on a nearly full disk, and delays `suspend`

## Found by

A model that tested the clients.

## Symptom

Pruning 40 MiB failed with 30 MiB free, and `suspend` took 4 to 8 s beside 220,000 blobs.

## Cause

One transaction deletes everything, and `secure_delete` writes each freed page to the log (`device/reading.rs`).

## Fix

`Client::prune` commits in steps of 2 MiB (`Device::prune_step`), truncates the log after each, and returns free pages 256 at a time. Other calls and `suspend` run between the steps.
A database of over 16 MiB has the file `device.reserve`. On a full disk, an open releases 256 KiB of it, and `prune` the rest.

## Cost

`prune` is no longer atomic, and has a few fsyncs per step. The reserve takes 20 MiB. A smaller database has none, nor has one on a disk that never had 40 MiB free. `sorrel-sync` gains `prune_step`.

## Test

`test_prune_needs_less_space_than_it_frees`.
