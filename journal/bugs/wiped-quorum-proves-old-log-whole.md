# Wiped validators proved an old log whole

**Found by** a tester, a model, on the real programs. [Our short roll call](../traces.md) caused it.

**How it showed.** The anchor moved, and joiners replaced the founder, whose `data/` was then emptied. The home on the first machine started again, heard only the founder, and signed a second history.

**Cause.** We took the old set's word that it had answered no later roll call. A retired set owes nobody its disks or its honesty, and the wait for a passed deadline had never needed either.

**Fix.** The short roll call must end within 18 s of the last command. A copy listens for 3 s, even with `--alone`, and then gives a proof 15 s before any reset. So the wait that is skipped could have found none. Like that wait, this rests on the anchor's clock.

**Not chosen.** Demanding the exact name of the last roll call would pass a founder that was restored from a backup.

**Cost.** A longer stop brings the full roll call again.

**Test.** The third case of `TestATraceVouchesForNoHomeThatLacksAFinalBlock`.

That fix [was not enough](brief-stop-hides-a-hand-over.md), and went with the short roll call, as did its test.
