# 34.7 Tabs hang behind a cached or frozen one, and end at an offline takeover

**Found by** two models that tested the clients and known failures of similar systems.

**Symptom.** After the leading tab had followed a link, all calls of the others hung for ten minutes, whatever their time limits. A takeover while the site was unreachable, or above the quota, ended the client for good.

**Cause.** A frozen worker keeps its locks. [24.202](bug-24.202-cached-page-stalls-other-tabs.md) covered only `pagehide`, and so neither a page that is frozen in the background nor a client inside an app's worker.
Time limits ran in the leader. The module was fetched at the takeover, and every error of a later start was final.

**Fix.**

- A page also ends its worker at `freeze`. A waiting worker renews its lock request every 2 s, which makes Chromium evict a cached holder.
- The caller's tab applies each time limit one second after the leader should have.
- Every tab fetches the module before it joins, and since [53.3](bug-53.3-returning-page-needs-the-site.md) a spare worker. If the storage fails a takeover, calls fail with a retryable error, and the start is repeated each second.
- The credit source of any tab serves the device, and the end of that tab fails its open request.

**Cost.** Each tab holds the module's bytes. On a relay with credits, a client without a source now has a `creditError`.

**Tests.** `tabs.test.js`, with Chromium's default cache. Playwright keeps every page visible, so the test of a frozen leader dispatches the events itself.
With a real freeze through the DevTools protocol, run once, the follower's send hung before this fix and succeeded after it.
