# One failed read at a start makes a node on a small disk delete its sound ledger

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** A lone validator's base gave EIO once. Within seconds the node had deleted it, and the final balances were gone.

**Cause.** [An earlier fix](unreadable-snapshot-stops-start.md) let such a start go on with no ledger. Shedding then deleted every file that no loaded snapshot rested on.

**Fix.** A start that has lost its state counts as damaged, so nothing goes until a sound snapshot replaces it.

**Cost.** None.

**Test.** `TestAStartThatFindsNoSoundSnapshotShedsNone`. The first sweep of failed calls missed this, since its store had a copy and never shed.
