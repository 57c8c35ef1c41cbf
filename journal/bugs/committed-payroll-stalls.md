# `--wait committed` waited for finality behind another book's rows

**Found by.** CI, as a rare failure of `TestAPayrollPaysNobodyTwiceThroughACrashAndAReset`. The first answer was to change that test, which was wrong. It is back as it was.

**How it showed.** While proofs were held, a second book's run timed out, though every row had committed.

**Cause.** The two books signed from different seconds, and each asked only for proofs of its own payments.

**Fix.** Books now sign from the seal's second, so their payments are the same. If a row's own payment has no proof, the run asks by the row's key, which covers the last release's rows.

**Cost.** None.

**Test.** `TestACommittedRowOfAnotherBookEndsAWaitForCommitted`.
