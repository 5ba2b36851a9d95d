# 53.2 A cached page with a pending `erase` blocks `open` in another tab

**Found by** a model that tested the fixes of group 34. The fix of [34.2](bug-34.2-new-browser-device-is-lost.md) had caused it.

**Cause.** The cached page got the lock that every `open` shares, and never ran to release it.

**Fix.** A pending erasure fails with `interrupted` when its page is left or frozen. A request for that lock is renewed like the leader's, which evicts a cached holder.

**Test.** `a cached page with a pending erasure blocks no tab`.
