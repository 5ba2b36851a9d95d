# 84.1 A late IPv6 address aborts the requests of a browser test

A bug of the regression harness.

**Found by** CI, once: the setup of a test of [34.2](bug-34.2-new-browser-device-is-lost.md) found no file system in Chromium's profile.

**Cause.** Each veth interface of `Cluster` got its link-local address 1.2 to 1.9 s after its creation, at the end of duplicate address detection. Chromium aborts its requests at an address change. Two tests start it directly after `Cluster`, so `Client.create` could fail to load its worker. The failed run did not print that error, so this is inferred from the same symptom.

**Fix.** The interfaces of the test's own namespace generate no such address.

**Check.** With an address change every 30 ms, 5 of 40 creations failed and left that profile. After the fix, `ip monitor` shows no change once `Cluster` has returned.
