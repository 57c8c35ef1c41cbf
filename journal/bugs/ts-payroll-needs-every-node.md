# TypeScript refused every payroll while one node was down

**Found by.** A tester, a model, on real processes.

**How it showed.** Once January's payroll was pruned, February's threw `NeedsArchive` while any listed node was silent.

**Cause.** The silent node might have kept a payment by hand, and the wallet remembered nothing of the key's past.

**Fix.** The store keeps how many payments earlier payrolls have seen or made, and a hint of each single order among them. Silence matters only if some payment is in neither that count nor a node's list, or if a hint is like a row.

**Cost.** One more text in the store. A key that made other payments since its last payroll is still refused, if those are pruned and a node is silent: that is [the case which paid twice](silent-node-hides-hand-payment.md).

**Test.** `TestAPayrollAfterOthers`.
