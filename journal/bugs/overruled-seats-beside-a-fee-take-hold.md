# An overruled `max_validators=1` still takes hold if it came with a fee

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** With two of four validators down at the date, the mistake began, its repair waited, and a reset seated one validator.

**Cause.** [The first fix](repaired-seats-take-hold.md) checked the repair against the rules in force, where it changed nothing. Once the mistake had begun, the same check wanted a quorum for a larger set.

**Fix.** A value that has yet to be acted on needs no quorum to undo. And neither seats nor a key follow a rule whose repair is still to begin, which also covers a change of leader between the two.

**Cost.** If the leader changes between the two and an epoch ends just then, an overruled `epoch` that came with a rule of the ledger lasts for one epoch. That was read, and not shown.

**Test.** `TestAMistakeBesideAFeeIsJudgedWithItsRepair`.
