# 21.200 A true `recover --not-restored` lets a later restore hide confirmed writes

**Found by** a model that tested the [start rule](../decisions/start-rule.md) on real processes, before its release.

**Symptom.** B stops cleanly while C is down, and its disk is copied. It starts while A is down instead, and the operator truthfully declares that it was not restored.
B and C confirm blobs. B is then restored, C goes down and A returns. A receiver is `synced` without the blobs.

**Cause.** The stop's record names A as its tie breaker, so A alone confirms that record. The command let the first start do without A. It vouches for that start, but the
tie breaker protects the later ones.

**Fix.** The command does not override a tie breaker. `disks_are_never_restored` does, because it covers every start.

**Cost.** That start waits until A returns or is declared lost. A lost node that returns together with the restore has the same effect, but then two of the three disks are
outdated, which is in the [fault model](../../docs/fault-model.md#nodes).

**Test.** `operator_cannot_replace_the_tie_breaker` in `sorrel-relay`.
