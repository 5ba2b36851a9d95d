# An idle, connected clone stays `synced` without its original's blobs

## Found by

A model that checked recorded histories.

## Symptom

Both copies ran while the third member was offline. One sent five blobs, and the other had none after 120 s.

## Cause

A sender left only markers, in a peer's mailbox, which a process reads when it connects.

## Fix

A process also adds a token to its own mailbox, which the relay pushes to the clone: beside its first upload, and 30 s after a
later one unless an ack has carried one. `sent` does not wait for it.

## Cost

One more write per process that sends, and at most one every 30 s while no peer answers. If the sender dies between `sent` and the
token's confirmation, the clone notices at its next sync or connection, or when a peer answers.

## Test

`restores::an_idle_clone_gets_the_blobs_that_its_original_sends_while_the_peer_sleeps`. A quarter of the lifecycle schedules end
with that check.
