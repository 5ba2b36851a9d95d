# 19.4 `promise-check` reports a correct refusal as a violation

**Found by** a model that ran the project's checks with fresh seeds (9107).

**Symptom.** In `offline_membership`, a device tried to remove one that had left before it joined. The command failed with "is not a member", and
the rule `failure` reported that.

**Cause.** The rule knew no legitimate cause for a failed forced removal.

**Fix.** That message is legitimate if another device removed the target before the remover joined (see 19.5). Otherwise it is still a violation.

**Cost.** None.

**Test.** "the removal of a device that had left before the remover joined" and a new `failure` case in `promise-check/tests/test_rules.py`.
