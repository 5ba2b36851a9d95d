# 50.2 After `rotate-root finish`, `status` does not warn while nodes accept the leaked certificate

**Found by** a model that tested the fixes of group 35.

**Cause.** The warning depended on `ca.pem`, which `finish` rewrites before any process has the new files.

**Fix.** It lasts until `verify` has succeeded.

**Test.** `test_status_warns_while_the_nodes_accept_the_leaked_authority` in `regressions/tests/test_root_rotation.py`.
