# `pending` called a row not paid that another device may have paid

**Found by** a tester, a model, on real processes.

**How it showed.** `pending --wait` voided a nonce wallet's row because of a like payment, and then listed it as "not paid".

**Cause.** Only single orders were compared before they were left as lapsed.

**Fix.** A refresh fails with `ErrHeld` for such a row, as for an order. TypeScript's book has no rows.

**Cost.** `pending` exits 1 until the payroll is run again.

**Test.** "nor such a row" in `TestAResumeFinishesOrdersByNonce`, seen to fail first.
