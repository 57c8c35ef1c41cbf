# Debts are matched by payee and amount

**Found by** a reviewer, a model, who listed five effects from reading.

| Effect | Now | Test |
|---|---|---|
| A payment with no reference is taken for the wrong one of two equal debts | The wallet takes none by itself. It lists each pair and every other candidate, and acts only on [a list that was accepted](known-2-scripted-answer-pays-twice.md). | `TestSkipLeavesNoChoice`, `TestACrossedRowIsPaidFromAFileOfItsOwn` |
| A payment that was skipped for one order holds no other | [Fixed](skipped-payment-holds-no-other.md) | `TestAPaymentSkippedForOneOrderStillHoldsItsOwn` |
| A changed row is a new debt | No bug: see below | `TestPayrolls`, `TestAClerk` |
| An order with no ID is forgotten after 10,000 | [Fixed](known-7d-forgotten-order-repaid.md) | `TestAnySignedPaymentHoldsAnOrder` |
| A skip takes the newest like payment | [Fixed](skipped-payment-holds-no-other.md): it takes its own, or the one that was named or shown | `TestAHeldOrderIsToldOfOlderPaymentsToo` |

**A changed row.** Under its old name, the payroll is refused while the old row has paid or may yet. The changed row pays only if the old one can never pay, or under a new name, whose advice says that it pays in full. No sheet says whether 500 after 400 is a correction or a second debt, and paying the difference would be a guess.

**Two sentences of the manual seemed to disagree:** one book never pays one ID twice, and it forgets a generated ID. A book on disk keeps every paid order now. One in memory still forgets, and then refuses that ID as unknown, since only a wallet makes IDs of that shape. Neither pays it again.
