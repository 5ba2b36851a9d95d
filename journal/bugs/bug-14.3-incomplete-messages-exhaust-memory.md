# 14.3 Incomplete messages exhaust a gateway's memory

## Found by

A model that tested the edge of the relay.

## Symptom

4,096 connections of one address, each with all but the last byte of a message, held 833 MiB that no limit counted.

## Cause

The WebSocket library's buffer was limited only per connection.

## Fix

`router/partial_messages.rs` charges each socket with unparsed input its worst case, 256 KiB, against `worker_input_bytes`. Counting the bytes received would miss
a header that reserves its frame, and a buffer that keeps its capacity. Above the limit the addresses with the most lose connections, so one address cannot
evict the slow uploads of others. A closing socket frees its buffers before it waits for the peer.

## Cost

A worker serves at most 1,536 connections that are inside a message at one time. The buffers of a TLS handshake, and the one message of output that a socket has
taken, are still limited only per connection.

## Test

`bad_input::limits_incomplete_messages_and_spares_another_address` in `sorrel-gateway`.
