# 20.280 Two resumed snapshots of one running process do not notice each other

**Found by** a model that tried a suspicion of [19.6](bug-19.6-argued-defects.md) in the device simulator. It was not run on a virtual machine. `Simulation::clone_process` takes the second process,
with its memory, from a replay of the same seed.

**Symptom.** Both snapshots resume at the same moment, and each sends a blob while their peer sleeps. Both are `synced` without the other's blob, and neither reports `restored`, in 40 of 40 seeds. Nothing is lost:
the peer gets both blobs, and then repairs both snapshots. If they resume a second apart, the later one continues as a copy.

**Cause.** The token session and the generator of its random number are in memory (`reader/tokens.rs`). While both processes make equal numbers of commits, they make equal tokens, so each covers the other's.

**Fix.** Each connection starts a new token session, with a random number from the operating system. A guest's kernel must reseed after a resume.

**Cost.** One of the 4,096 stored sessions for each connection that makes a token.

**Test.** `running_snapshots_that_resume_together_are_not_falsely_synced`. Three passing tests beside it cover the later resume, the repair, and lost pushes and acks.
