# 24.202 A page in the back/forward cache stalls the other tabs

**Found by** a model that ran Chromium with its default cache. Playwright turns that cache off, so no test had it.

**Symptom.** After the leading tab has followed a link, every call of another tab hangs. Nothing is lost.

**Cause.** Chromium freezes the cached page's worker, which keeps the leader lock. A lock in the page itself would have kept it out of the cache, but only workers hold these locks.

**Fix.** A page ends its worker at `pagehide`, as if it had closed, and starts another at `pageshow`. A lock in the page was the alternative. It would cost every app the cache, and depends on the browser's rules for it.

**Test.** `a leader in the back/forward cache stalls no tab, and works when it returns`. All browser tests now run with the cache.
