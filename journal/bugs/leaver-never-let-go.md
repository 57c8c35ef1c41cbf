# With no guest place, the manual never let a leaver stop

**Found by** a tester, a model that had not written the code, on real processes, while trying to break the fixes for leavers and for who is live.

**How it showed.** With `limits.guests = 0` the validators dropped a leaver as soon as it was not needed. It then warned `cut_off` for good, so `status --check` never passed.

**Cause.** The fix for leavers had the manual wait for no warning at all.

**Fix.** `status` says "free to stop" from the anchor's log and the node's own orphans, and the manual waits for that. A node that has not read its own leave does not say it.

**Cost.** None.

**Test.** The tests of leavers stop each node on that word.
