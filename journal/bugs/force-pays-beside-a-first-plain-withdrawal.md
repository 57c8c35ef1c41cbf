# A forced withdrawal paid beside a key's first plain one

**Found by** a tester, a model, on the real programs.

**How it showed.** An earlier wallet's withdrawal was only committed, and its owner forced it under the same ID. Both paid, with no warning.

**Cause.** Only the wallet asked whether the account had made plain payments, and only of the final ledger.

**Fix.** From protocol 9 on the anchor marks a forced withdrawal `no_past` if its proof shows none, and the ledger fails it if there is one by then. The wallet's next try then asks for a migration.

**Cost.** Until protocol 9 is on, both can still pay.

**Tests.** `TestWhenAForcedWithdrawalFails` and `TestAForcedWithdrawalYieldsToWhatMayHaveHadItsID`.
