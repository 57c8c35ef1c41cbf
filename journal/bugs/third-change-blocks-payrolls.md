# A repaired fee still had payrolls refused, if a third change lay between

**Found by** a model that tested the real programs.

**How it showed.** Ten rows of 10 were said to need 1,090.

**Cause.** Wallets guessed from the dates which changes the ledger would skip.

**Fix.** Nodes [leave those out](../overtaking.md) of their answer, for both clients.

**Cost.** It needs protocol 7.

**Test.** `TestWalletsAreToldNoFeeThatCanNeverApply`.
