# A validator whose disk hung was never suspended, and kept its lease

**Found by** a tester, a model.

**How it showed.** Every sync of one node hung. It cast no vote, yet told the anchor and its signer that it was well, and the loss of a second validator halted the chain.

**Cause.** Nothing asked whether the lanes that a vote waits for were moving.

**Fix.** [Health](../health-as-one-value.md): a node whose oldest job of the disk or the ledger is 5 s old is unable, does not say that it votes, and offers its lease. A disk that is too full for batches had the same fault, which the simulator showed. It makes a node unable and unfit for the lease too.

**Cost.** A standby also replaces a holder whose ledger takes over 10 s for one job, if its own does not.

**Test.** `TestAValidatorThatCannotWorkSaysSoAndIsSuspended` and `TestAStandbyReplacesAHolderThatCannotWork`.
