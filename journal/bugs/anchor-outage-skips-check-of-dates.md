# An outage skipped the check of dates

**Found by** a tester, a model, on real processes. Its second form comes from that tester's reading.

**How it showed.** While the anchor was down, a committed ID paid again with a date added. So did a final one, if the nodes were away when the call began, and came back.

**Cause.** A commit has no proof without the anchor, and the check dropped that error. It also ran only once.

**Fix.** If the proof fails, the payer's signature on the listed payment is enough, as for a reverted one. A check that no node has answered is made again at each try.

**Cost.** A lying node can have an order refused by listing its alias's signed payment that never paid. It could do that before, by calling it reverted.

**Test.** `TestNoPathGoesPastTheCheckOfDates`, and two stories of `model/spelling.ts`. All four cases failed first.
