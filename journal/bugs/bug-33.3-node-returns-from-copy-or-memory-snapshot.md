# 33.3 A node returns from a copy or a snapshot with memory, and votes without a write

Open.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** A crashed node runs from a copy that has its runtime files, and later from the original again. Or its virtual machine is reverted with its memory. While the other holder of a write is down, a device is `synced` without that blob. It arrives when that holder returns.

**Cause.** A runtime file proves a start wherever it was copied to, and a resumed process does not start at all.

**Attempt.** None was built. The runtime file could name the boot ID and the identity of the data directory. A node could count beside a peer that has had a gap only after a round trip with a process that has heard it without one.

**Test.** `test_return_to_the_original_directory_hides_no_sent_blob`, an expected failure. The snapshot was shown under QEMU, and has no test here.
