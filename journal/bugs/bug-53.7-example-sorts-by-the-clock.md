# 53.7 The example reverses one sender's messages after the clock is set back

**Found by** a model that tested the fix of [34.11](bug-34.11-web-example-misleads.md), which had caused it.

**Cause.** The page sorted by the time at which it had first shown each message.

**Fix.** It stores a counter instead.

**Test.** `shows whole messages as text, in one order` sets the clock back before each message.
