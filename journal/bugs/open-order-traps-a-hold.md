# A merchant's unfinished order trapped a hold

**Found by** a tester, a model, on the real programs.

**How it showed.** A merchant sent the first of two steps under a hold. That moved the rest into the order's own hold, which `grant end` did not free, and a later grant with a limit of 5 then took 490.

**Cause.** An order outlives the grant that began it, and only its first step is charged to a grant.

**Fix.** From protocol 9 on, a grant with a payee signs only orders of one step. Doors, pools and drafts keep the others out, and voters refuse a fresh batch that has one. The ledger can't refuse them, since stored batches must execute as before. An order that is open already, or that a key with no payee leaves open, is cancelled by the key that `pending` lists: the wallet finds the ID's hash in its transaction. At first a key after `--name` was cancelled as an unused name, which a tester found. Tying each order to its grant would have changed the stored records.

**Cost.** A merchant can't pay itself a payroll of over 1,000 rows under a grant.

**Tests.** `TestEveryPayingCommandIsNotedAndCanBeCancelled`, `TestNoProposerLetsAMerchantTrapAHold`, and `TestAMerchantsOrderOfSeveralStepsEntersOnlyBeforeProtocol9` for the old rule.
