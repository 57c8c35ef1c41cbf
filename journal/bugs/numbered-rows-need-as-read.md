# Ordinary sheets with numbered rows needed `--as-read`

**Found by.** A model that reviewed the changed tests.

**How it showed.** Any sheet of over 99 rows was refused, if its amounts were under 1,000 and a running number followed them.

**Cause.** The fix for an unquoted `1,200` doubted every such pair of cells, and two tests were changed to match.

**Fix.** A cell passes for a row's number again if the sheet counts up to it from 1. Now every row must also have a number, and the amount read as thousands must be over five times the largest. Both tests are back, and the `1,200` that was misread is still doubted.

**Cost.** Row 200 is still misread if its author left out just that row's number and meant 5,200, among amounts near 5. That sheet is byte for byte an ordinary one.

**Test.** `TestSmallAmountsMayBeNumberedPastNinetyNine`, `TestNumberedAmountsMayVary`, `TestAnUnquoted1200AmongNumberedRowsIsDoubted`.

**What is left.** Row 200 was [mended later](sheet-guesses-an-amount.md).
