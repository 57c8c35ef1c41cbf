# A node that caught up took new accounts to be scarce

**Found by** a tester, a model, from reading.

**Cause.** A node set the ledger's growth against its own clock. One that replays a day of growth in a moment found the burst spent, and rationed new accounts as an owner and proposer for up to 87 minutes.

**Fix.** Growth is set against the batches' times, and the time that a jump covers makes good the growth in it.

**Test.** `TestGrowthThatANodeCatchesUpOnMakesNothingScarce`.
