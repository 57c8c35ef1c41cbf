# A fee that was proposed again began without the ledger

**Found by** a model that tried to break overtaking on the real programs.

**How it showed.** The rules said 2, and payments paid 20. A repeated repair set its mistake free.

**Cause.** A change that only restated a held-up value overtook nothing, and so stayed out of the ledger's sequence.

**Fix.** From protocol 7 on, every change that sets a rule of the ledger is in that sequence.

**Cost.** It waits behind the held-up change.

**Test.** `TestAFeeThatIsBroughtForwardTooLateWaitsWithTheLedger`.
