# An exit's page got 422 on a chain whose fee never changed

**Found by.** A tester, a model, on real processes.

**How it showed.** A call with no `version` was told that a payment had paid a fee of 0.

**Cause.** A claim pays no fee, and was compared with the fee of genesis.

**Fix.** The anchor's entries are not compared.

**Cost.** None.

**Test.** `TestAMovementThatAResetMadeAgainNeverTurnsReverted`.
