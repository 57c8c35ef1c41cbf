# A cancelled row was paid by the next run

**Found by.** A tester, a model, on real processes.

**How it showed.** A row failed for want of funds, unseen by the book. Its cancel exited 0, and the next run paid it, even with `--cancelled skip`.

**Cause.** The cancel ended when it found the row dropped, and a run tries a dropped row again.

**Fix.** A row is cancelled only by a void that entered beyond the anchor's checkpoint of the call's start, or by the end of an attempt that a proof from that checkpoint on showed open. Otherwise the cancel follows the row to its open attempt, and voids that.

**Cost.** A row's cancel needs the anchor, and a repeat costs a fee.

**Test.** `TestARowsCancelBindsEveryDevice`.
