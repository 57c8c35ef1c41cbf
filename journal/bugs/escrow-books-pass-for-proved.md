# The anchor's own books passed for proved

**Found by** a tester, a model, on the real programs.

**How it showed.** With `--anchor` and no `--node`, `kestrel escrow` exited 0, and did not say that it had compared nothing.

**Cause.** That use is meant, and only left the ledger's row out.

**Fix.** The row says that the ledger was not compared, and how to have it proved.

**Cost.** None.

**Test.** `TestANewWalletTakesADepositAndWithdraws` looks for that row.
