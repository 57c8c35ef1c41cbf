# An outage skipped the check of dates

**Found by** a tester, a model, on real processes. Its second form comes from that tester's reading.

**How it showed.** While the anchor was down, a committed ID paid again with a date added. So did a final one, if the nodes were away when the call began, and came back.

**Cause.** A commit has no proof without the anchor, and the check dropped that error. It also ran only once.

**Fix.** If the proof fails, the payer's signature on the listed payment is enough, as for a reverted one. A check that no node has answered is made again at each try.

**Cost.** A lying node can have an order refused by listing its alias's signed payment that never paid. It could do that before, by calling it reverted.

**Test.** `TestNoPathGoesPastTheCheckOfDates`, and two stories of `model/spelling.ts`. All four cases failed first.

## An outage that ended just after a check

That test failed in 15 of 400 runs. If the nodes came back between a failed check and the post that followed it, the order went unchecked, and paid. Now a wallet does without the check only at a node that has just answered another call. The tests end an outage at each point of a try.
