# TypeScript: `check` did not name a member that was down

**Found by** a tester, a model, on real processes.

**How it showed.** With one of three members stopped, it found no problem.

**Cause.** It stopped at the first member that answered.

**Fix.** It asks each member for its terms.

**Cost.** One call for each member.

**Test.** "a check names a member of the anchor that is down" in `TestTheBookOfOrders`.
