# Two rows with one key were both reported as paid

**Found by** reading the Go wallet, while porting its payroll to TypeScript.

**How it showed.** A search of 2²⁶ rows found six pairs with equal keys. For a payroll of one such pair, the wallet called both rows final, though the ledger lets only one payment with a key enter. By chance that happens in one of 110,000 payrolls of 100,000 rows, and one of 18,000 at the largest size.

**Cause.** A row's key has 49 bits of its own, and the ledger's record names no terms. The manual said that a wallet checks a sheet for equal keys, but nobody had built that check.

**Fix.** The plan refuses a sheet in which two rows share a key, or in which a new row has the key of a paid or open one that has left the sheet.

**Cost.** One more hash of each row, on all cores.

**What remains.** A wallet whose book lacks the row that left can't see the second case. That has one chance in 2⁴⁹ for each pair of a removed and a new row.

**Test.** `TestRowsThatTheLedgerCannotTellApart`.
