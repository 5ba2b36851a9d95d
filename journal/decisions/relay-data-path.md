# The relay core's part of the data path

**Problem.** In a profile of a9c595e3, a send cost the nodes 301 µs. The core and `sorrel-wire` had at most 70 of them: 21 of logic, 16 of encoding, 10 of BLAKE3,
and a part of the allocator's 23. Cell bodies were already slices of the received message, so a replica copied nothing before the store.

| Change | Evidence, from `benchmarks/count-work` without LTO |
|---|---|
| No pull for writes in flight, and a queue for the due ones ([repair-cost.md](repair-cost.md)) | Nodes: 384,000 to 324,000 instructions per send, with other changes of the node's loop in between |
| IDs are encoded as 8-byte words and compared as integers; short inputs are hashed without a `Hasher` | Functions of serde and `postcard`: 48,000 to 32,000 instructions |
| Answers are sealed in the link's buffer, and a push enters its nonce through GMAC | Allocations: 102 to 82 per send. A prototype measured 4 to 8 µs for that nonce. |

The last two were measured together, and beside three changes of the store: 324,000 to 270,000 instructions, and 314 to 215 KB of copies. None was timed by itself.

**The words are `f64`.** Serde has no byte array without a length, and `postcard` turns integers into varints, but it copies floats as they are. A codec of our own
would have duplicated every message's format. Targets whose floats may change a NaN keep the plain path, which has the same bytes.

| Not built | Why |
|---|---|
| A write that keeps its encoded operation, with validated views | It would save two allocations and one decoding per replica: an estimated 5 µs of 430. Each view needs its own fuzzing against the decoder. |
| Opening requests in place | It saves one copy of about 12 KB that is in the CPU's cache, and each pending write would keep a whole link message allocated. |
| One vote per commit | The prototype gained nothing from it. |
| Leaving the third replica out of a write | Its subscribers would wait for repair. |

So a node still allocates about 80 times per send, against a goal of 20, and the core's profile is flat: none of its functions has over 1% of the instructions.
