# Payrolls passed the ration of new accounts

**Found by** two testers, both models. A model that read the code found the two related mistakes.

**How it showed.** With `new_accounts=10` and the burst spent, a payroll opened 40,000 accounts in 5 s. On the default rules one opened 600,000 in 30 s.

**Cause.** An owner spent one of its savings on a whole transaction, and looked only at its first payee. A batch's ration could be overdrawn by a step, and the next batch had a fresh one. Besides, the pool left a transaction's opening fees out of its cost, and a change of the controller needed no ration even when the ledger filled a node's memory.

**Fix.** The pool counts all of a step's new payees. While the burst lasts, an owner takes them from it as it spreads the step. After that the payer saves up for the step, turn by turn. A step that a proposer takes with no owner may not overdraw the batch's ration.

**Options.**

| Option | Outcome |
|---|---|
| Let an owner's savings go below zero | Not built. An owner with a 150th of the stake would open nothing for 150 s after each step, so one payroll would shut everybody out. |
| Grant no owner anything while the chain is in debt | Not built. Owners would spread runs that every proposer skips. |
| **The payer saves up at its owner** | Built. A turn takes half of the owner's savings while others wait, so they keep their turns. |
| Count lasting records as accounts | Not built. Every order with its caller's own ID makes one, so the default rule would hold the chain to 1,000 of those a second. It stays a known issue. |

Since the ration now stays scarce for as long as a payroll lasts, lasting records no longer wait for it from protocol 9 on. They had never counted toward it, and had no place in its line. They stop once the ledger is full, and a change of the controller then takes from the ration of overdrafts.

**Cost.** A payroll to new payees takes the time that the manual states. An owner looks up the payees of each step that it spreads.

**Tests.** `TestAPayrollOpensNoAccountsPastTheRation`, `TestAnOwnerOpensAccountsAtTheRuleWhateverTheirShape`, `TestALargeStepKeepsNoOtherNewAccountWaiting`, `TestOffersOfNoShapeOverdrawTheRation`, `TestATransactionCostsItsOpeningFees` and `TestLastingRecordsAreRationedOnlyOnceTheLedgerIsFull`.
