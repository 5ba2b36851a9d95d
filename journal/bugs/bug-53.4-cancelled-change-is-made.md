# 53.4 A roster change that `close` has failed is still made, and its error does not say so

**Found by** a model that tested the fix of [34.5](bug-34.5-removal-of-closed-tab-is-made.md).

**Cause.** A cancellation withdraws no change that is stored already, and its error was a bare `closed`.

**Fix.** The error of a cancelled call says that it may have been committed. `queuedChanges` then lists the change.

**Test.** `a removal is not made after its client has closed` checks the text.
