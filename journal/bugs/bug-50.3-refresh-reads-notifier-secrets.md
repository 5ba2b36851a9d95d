# 50.3 `refresh` fails if the notifier's `secrets_file` is a path on its own machine

**Found by** a model that tested the fixes of group 35.

**Cause.** The fix of [35.2](bug-35.2-root-rotation-keeps-leaked-secrets.md) made every `refresh` sign the notifier's key again, at the configured path. No release had that.

**Fix.** The key is signed only during a root rotation. If the configured file does not exist, the directory's `notifier/secrets.toml` is used.

**Test.** `test_refresh_accepts_a_notifier_whose_secrets_are_only_on_its_machine` in `regressions/tests/test_root_rotation.py`.
