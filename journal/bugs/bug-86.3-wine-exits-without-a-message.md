# 86.3 A command under Wine exits without a message

**Found by** one full run of CI, in which `device link` under Wine printed nothing, so `add` got an empty code.

**Cause,** inferred, since that run suppressed Wine's errors. Debian's Wine 8 has no preloader. Its program lies at 0x7d000000, and the kernel puts the heap anywhere in the following gigabyte.
If the heap's 132 KB cover 0x7ffe0000, Wine cannot map the shared user data. That is about one process in 8,000 by calculation, and none of 387 trials.
A heap that was forced over that address gave the same symptom: exit code 1 and no output, or "failed to map the shared user data" with errors enabled.

**Wrong guess.** That the command had started while the idle Wine server shut down. None of 135 starts at that time failed.

**Fix.** `.ci/test-windows` runs without address space randomization where the system allows that, so the heap ends 47 MB below that address.

**Test.** None, since the fault is Wine's.
