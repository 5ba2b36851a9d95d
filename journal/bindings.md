# Language bindings

The target was sending and draining within twice the Rust API's time. Figures are from
`benchmarks/compare-bindings`, medians of three runs on a shared machine, as ratios to Rust.

## Cost per call

Calls are `async`, because a wait must be cancellable and must not block a UI thread. Blocking calls
were rejected on paper. The price is one callback from the device's thread into the foreign runtime
for each call, which matters only for small blobs.

| Sending 512 B blobs | Kotlin | Python |
|---|---|---|
| One at a time | 2.27 | 1.68 |
| 256 concurrent calls | 2.31 | 2.87 |
| `send_batch` of 256 | 1.10 | 1.35 |
| One at a time, thread kept attached to the JVM | 1.77 | 1.68 (same code) |
| 256 concurrent calls, thread kept attached | 1.69 | 3.32 (same code) |

JNA attaches a native thread to the JVM and detaches it for each callback. UniFFI has no option for
that, so `generate-bindings` adds one statement to the generated source, and fails if it cannot. The
last two rows are a later run with less load, so the Python column shows the noise between runs.

Python's concurrent case still misses: about 120 µs per call above Rust. It was not profiled; each
call costs an asyncio task, several `ctypes` calls and a handover of the interpreter lock.
`send_batch` avoids them.

The final run, as ranges in seconds:

| Case | Rust | Kotlin | Python |
|---|---|---|---|
| sequential-512B send | 0.539-0.581 | 0.941-1.046 | 0.951-0.984 |
| sequential-512B drain | 0.077-0.114 | 0.101-0.156 | 0.094-0.142 |
| sequential-512B read | 0.003-0.005 | 0.016-0.022 | 0.010-0.017 |
| concurrent-512B send | 1.003-1.242 | 1.736-1.867 | 2.827-3.540 |
| concurrent-512B drain | 2.926-3.255 | 1.834-3.300 | 1.850-3.008 |
| concurrent-512B read | 0.101-0.132 | 0.128-0.182 | 0.190-0.302 |
| batch-512B send | 1.184-1.221 | 1.378-1.522 | 1.656-1.722 |
| batch-512B drain | 2.031-3.256 | 2.980-3.532 | 3.103-3.371 |
| batch-512B read | 0.097-0.117 | 0.188-0.235 | 0.250-0.312 |
| sequential-1MiB send | 0.854-0.871 | 0.807-0.912 | 0.881-0.933 |
| sequential-1MiB drain | 1.877-2.465 | 1.418-2.510 | 1.247-2.180 |
| sequential-1MiB read | 0.070-0.074 | 0.148-0.162 | 0.102-0.108 |

## An abort at exit

The tests passed, and then the benchmark's Python process died with `FATAL: exception not rethrown`.
The device's thread had woken the last `await` and was still inside the callback when the interpreter
began to exit. Python ends such a thread with a forced unwind, which Rust's thread entry catches.
Calling `shutdown` first does not help, because its own wake is the last callback. Now every exported
future waits, before it completes, until its wakes have returned (`wake_barrier.rs`).
`test_returns_only_after_wake_callback` failed before the change. All figures above include it.

## Errors

One exception class per cause would repeat `ClientError::is_retryable` in a second place. So the class
is `Retryable` or `Permanent`, from that method, and the cause is a field.

## Events

`receive_event` is cancel-safe in Rust, but a foreign task can be cancelled after the Rust future has
taken the event. So waiting and taking are two calls, and only the first is `async`.

## Packaging

Maturin's `strip` removes the symbols from which UniFFI reads the interface, so it stays off. Maturin
also passes `uniffi.toml` with `--config`, which UniFFI 0.33 warns about; the file has no Python settings.
