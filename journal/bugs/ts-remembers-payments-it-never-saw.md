# TypeScript's store counted pruned payments as seen

**Found by.** A tester, a model, on real processes.

**How it showed.** After one payroll without the node that kept a wage, another paid that wage while the node was silent. [An earlier fix](ts-payroll-needs-every-node.md) had brought this about.

**Cause.** The store kept the account's whole count.

**Fix.** It also keeps which nodes were asked for what none listed. Any other node's silence still counts.

**Cost.** None.

**Test.** `TestAPayrollAfterOthers`.
