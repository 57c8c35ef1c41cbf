# The anchor said that an overruled escrow was about to open

**Found by** a model that tested the real programs.

**How it showed.** A deposit got `not_ready` until the date of the repair.

**Cause.** The anchor looked at the due change alone, and not at all that must begin with it.

**Fix.** It looks at them all.

**Cost.** None.

**Test.** `TestAnOverruledOpeningLeavesTheEscrowClosed`.
