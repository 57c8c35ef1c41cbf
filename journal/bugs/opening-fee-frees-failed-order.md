# With an opening fee, a failed order took a deposit

**Found by** a tester, a model, on real processes.

**How it showed.** An order that had failed paid after a reset, and the committed order behind it was dropped.

**Cause.** The line expected it to fail again. It had counted an opening fee for an account that an earlier pick opened.

**Fix and cost.** [Each sender's owed payments keep their sequence](../owed-in-sequence.md).

**Tests.** `TestOnlyThePaymentThatHadOpenedAnAccountPaysForThat` failed before.
