# 20.294 `set-push` and `run` discard the tokens of a slow credit backend

**Found by** a model that tested the clients.

**Symptom.** Both exited during a call of 20 s. The allowance was spent, and the next `send` failed with `no_credit`.

**Cause.** The fixes of 20.17 and 20.149 had missed them, and `wait_until_push_updated`.

**Fix.** All three wait for that call.

**Cost.** At the end of its input, `run` can wait for up to 2 minutes.

**Test.** `test_command_keeps_the_tokens_of_a_slow_credit_backend`.
