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
that, so `patch-kotlin` adds one statement to the generated source, and fails if it cannot. The
last two rows are a later run with less load, so the Python column shows the noise between runs.

## Sharing a call

Python's concurrent sends missed the target by about 120 µs per call: an asyncio task, a dozen `ctypes` calls and two wakes of
the event loop. Kotlin's came to miss it too once the device got faster, with about 65 µs per call, mostly in JNA's structures. The columns
below are separate runs at load averages of 18, 88 and 40, and each ratio is from alternating runs.

| Ratio to Rust | Generated code | First three changes | Final |
|---|---|---|---|
| 256 concurrent sends, Python | 2.77 | 1.33 | 1.41 |
| 256 concurrent sends, Kotlin | 1.50 | 2.36 (same code) | 1.57 |
| `send_batch`, Python | 1.48 | 1.27 | 1.13 |
| Reading 32 of 1 MiB, Python | 2.43 | 1.24 | 0.98 |
| Reading 32 of 1 MiB, Kotlin | 3.03 | 2.80 | 1.81 |
| Reading 20,000 of 512 B, Python, two cases | 2.98, 3.85 | 2.22, 3.06 | 1.78, 2.15 |

| Change | Why |
|---|---|
| Python's `send` queues the blob, and one task passes the queue to `send_each` | Each blob keeps its own result and its order. |
| Python converters for lists of blobs, receipts and entries | The generated ones make several calls per field. The final entry converter also reads the buffer in place. |
| A converter for `Bytes` | UniFFI copies a `Vec<u8>` one byte at a time. |
| The same queue in Kotlin | It replaces the body of the generated `send`. |

A PyO3 module would be faster still, and was rejected on paper: a second binding of the whole API. The Python converters
replace private names of the generated module, so an upgrade of UniFFI must pass the wheel's tests. Kotlin's reading of small
entries stays at 1.7 to 2.4 times, in a JVM that has just started.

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

## Time limits

The first section's reason, that a wait must be cancellable, does not hold in Swift: UniFFI's generated code has no
cancellation handler. So every wait takes an optional `time_limit`.

## Building the wheel

`pip wheel` took 36 CPU-minutes for a library of 58 MB, because maturin runs the generator with `cargo run`, which built
the whole client a second time. With the generator in a package of its own and no debug information, one run took 15
CPU-minutes for 13.5 MB. Maturin's `strip` failed: it strips before the generator reads the symbols.

## One definition per type

`uniffi::remote` needs a copy of each type's definition. The compiler checked the fields of eleven such copies, but their comments had begun to differ.

| Option | Why or why not |
|---|---|
| UniFFI's derives in `sorrel-sync` and `sorrel-client` | Not built. Each crate becomes a namespace of its own, so apps' imports would change, and feature unification would put the scaffolding into the command line. |
| A build script that parses those crates | Not built. It would depend on their file layout. |
| A derive that exports each definition as a macro | Chosen: one line per type, instead of 230 lines of copies. A new field now reaches the bindings without an edit. |

Events, outcomes and `Status` keep their conversions, because their fields differ in type. A macro with the type's own name failed on paper: a crate cannot import a
macro-expanded macro by path, which every `use` of the type would do.
