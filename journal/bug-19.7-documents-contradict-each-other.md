# 19.7 The documents contradict each other

Open in part.

**Found by** a model that listed the promises.

**Symptom.** Fifteen statements were stronger in one document than in another, such as the README's claims about blindness and bounded storage.

**Cause.** Limits were added to the detailed pages only.

**Attempt.** The README now claims what is measured, and its known issues have the rest. The other pairs were not compared again.

**Test.** None: it concerns text.
