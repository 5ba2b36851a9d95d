# 53.1 After an erasure, a cached page sends into another device's group

**Found by** a model that tested the fixes of group 34.

**Symptom.** A page followed a link. Another erased the device, and linked a new one under its name. After Back, the old client's send reached the new group.

**Cause.** Since [24.202](bug-24.202-cached-page-stalls-other-tabs.md), a cached page holds no lock, and its session accepted any device at its return. I had seen this during 34.7, and wrongly judged it harmless.

**Fix.** A new device's record has a random ID. A session that finds another ends with `deviceNotFound`, before it posts a request.

**Test.** `a page that resumes after an erasure does not use the next device`.
