# Wrong answers of the first wallet on orders

**Found by** a tester, a model that had not written the code, on real processes, and by the wallet's own tests. None was released.

| How it showed | Cause | Fix |
|---|---|---|
| An ID paid twice, after its order was lost and the released wallet paid it from the same folder. | The book kept its own entry, and took the nonce for known. | A released order that has paid, or may yet, wins. |
| An ID that the released wallet had paid was paid again on other terms, from a lost book. | The salt counted only with equal terms. | The same salt with the same payee or amount holds the order. |
| An ID paid again after a waiver, though the book had its salted payment. | The waiver ended all comparing. | It ends only the holds by likeness and by pruning. |
| A cancel called an order cancelled that a pruned nonce payment had paid. | A void or a stop closed the order with no comparison. | The void is sent, and the order stays held. |
| After a waiver, a payroll with sent rows was stuck, even with an archive. | Nothing could count past the waiver. | A whole history ends it. |
| A cancel with a wrong date blocked the right one. | The book kept that date for the ID. | A book keeps nothing of a cancel for an order that it lacks. |
| A repeated cancel said that a payroll was stopped while it paid. | It took another device's earlier stop for its own. | An earlier stop leads on to the next round. |
| Rows that were added to a cancelled payroll were skipped as cancelled, with exit 0. | A stop covers rows that don't exist yet. | A book that had the payroll refuses the skip. |
| One ID paid under three dates from one folder. | Dated orders made no book. | They keep one unless told not to. |

**Tests.** `TestAKeyThatPaidByNonceIsConvertedAndCompared`, `TestABookOfTheLastReleaseConverts`, `TestOneStopEndsAPayroll`, `TestACancelIsAFactOfTheLedger` and `TestAPaymentsFateIsKnown`.
