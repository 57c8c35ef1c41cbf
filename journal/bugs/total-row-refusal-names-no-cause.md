# A row of totals was refused with words about hex digits

**Found by** a tester, a model.

**How it showed.** `Total,,6330` gave `want 64 hex digits, got 0`.

**Cause.** Only opening balances knew such a row, and only in their first column.

**Fix.** The sheet's reader marks it for both, and it is checked against the sum. An empty payee is called empty, and so is an empty `--name`, which used to mean the file's.

**Cost.** None.

**Test.** `TestAStatedTotalIsCheckedAndSettlesAmounts`.
