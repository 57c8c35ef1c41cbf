# A validator with no accounts file exits if the escrow opens before it has the ledger

**Found by** a model that tested the real programs.

**How it showed.** It stopped with "add up the balances: there is no accounts file", and did so at every start.

**Cause.** Any member of the set began to add up the opening supply, and that job read the accounts file.

**Fix.** The sum waits until the node has a ledger.

**Cost.** None.

**Test.** `TestTheEscrowOpensWhileAValidatorHasNoLedger`.
