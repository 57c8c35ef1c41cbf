# `migrate --rest` listed rows as unpaid that had been paid

**Found by.** A tester, which was a model, by reading. It was never released.

**How it showed.** In three ways.

- It still listed the rows that `NAME/rest` had paid. If that payroll was cancelled or its sheet changed, `wallet rest` and `migrate --rest` each named the other, and only a new name was left, which pays those rows again.
- A second device's book, added late, showed a payroll of which nothing had entered. This release had meanwhile paid it under its name, and the command advised paying all of it as `NAME/rest`.
- With `--trust-book` and without the book, it listed a row that an old wallet had been told to match with a payment by nonce.

**Cause.** It read only plain payments. And it took a round in the ledger as proof that the old wallet had found no like payment.

**Fix.** It also takes out what transactions have paid under `NAME`, `NAME/rest` and so on, stops while one of those is open, and advises the first free name. A row that is like an unowned payment is doubtful unless a book has it.

**Test.** `TestTheRestOfAnOldPayrollLeavesOutWhatThisReleaseHasPaid` and `TestARowLikeAnUnownedPaymentIsInDoubtWithoutItsBook`, which failed first.
