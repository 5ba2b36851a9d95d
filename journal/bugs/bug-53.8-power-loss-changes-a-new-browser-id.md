# 53.8 A power loss in a browser device's first minute can change its ID

**Found by** a model that tested the fix of [34.2](bug-34.2-new-browser-device-is-lost.md) under load.

**Symptom.** After 5 of 25 power losses the device continued as a restored backup, and its old ID stayed a member. No confirmed blob was lost.

**Cause.** Results waited for the mirror, and the uploads of a commit did not. I had accepted that window as rare.

**Fix.** A browser's socket holds each message until the commits before it are mirrored.

**Cost.** One copy of each outgoing message, and in the first minute one transaction of IndexedDB before an upload.

**Test.** `socket.test.js`. The finder's load kept its ID in both of two runs of 60 s.
