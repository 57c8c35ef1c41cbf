# Two rows with one key were both reported as paid

**Found by** reading the Go wallet, while porting its payroll to TypeScript.

**How it showed.** A search of 2²⁶ rows found six pairs with equal keys. For a payroll of one such pair, the wallet called both rows final, though the ledger lets only one payment with a key enter. By chance that happens in one of 110,000 payrolls of 100,000 rows, and one of 18,000 at the largest size.

**Cause.** A row's key has 49 bits of its own, and the ledger's record names no terms. The manual said that a wallet checks a sheet for equal keys, but nobody had built that check.

**Fix.** The plan refuses a sheet in which two rows share a key, or in which a new row has the key of a paid or open one that has left the sheet.

**Cost.** One more hash of each row, on all cores.

**What that fix missed.** A wallet whose book lacked the row that left, as TypeScript's always does, still called the new row paid. So did a refresh or a stop. That has one chance in 2⁴⁹ for each pair of a removed and a new row. It was first written down as a limit, which was wrong: the payment in its batch has the terms.

**Second fix.** Both wallets read the payer's history for the seconds of a payroll's new records, and prove the payment behind each. A row whose key another has taken is refused by name. It was tempting to skip the rows whose record has the since of the wallet's own payment, which would have cost a first run nothing. But two devices that start from one anchored block sign from the same second, and the tests do just that.

**Its cost.** A payroll now also reads and proves its rows once, from one node. [A payroll in seconds](../a-payroll-in-seconds.md) has the times.

**What remains.** If the book lacks the row and every node has pruned its payment, only the record is left, and it is the same for both rows. Refusing would stop every rerun of a pruned payroll from a new book, so the wallets go by the record.

**Tests.** `TestRowsThatTheLedgerCannotTellApart`, TypeScript's `TestPayrolls`, and `TestARowDoesNotPassForAPrunedOneWithItsKey`.

That last case [has since been mended](row-passes-for-a-pruned-one.md), and the test now shows the fix.
