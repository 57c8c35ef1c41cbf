# An urgent change lost a rule that a held-up change also set

**Found by** a tester, a model, on the real programs.

**How it showed.** A lower cap was held up beside a new key. Proposing the cap again "changed nothing", or was left out in silence, and a claim passed it.

**Cause.** [Our earlier fix](urgent-rule-left-out.md) took a change's date for the time at which it would hold.

**Fix.** A value that has not begun is always proposed again, unless the call repeats that whole change. A rule of the ledger that is held up is refused by name, since it can't be brought forward.

**Cost.** None.

**Test.** `TestAnUrgentChangeKeepsARuleThatAHeldOneSets`.
