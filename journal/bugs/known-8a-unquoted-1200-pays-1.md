# An unquoted `1,200` paid 1

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Among rows of 500 with the references 1 to 199 and 201, the row `ADDRESS,1,200` paid 1 with the reference 200.

**Cause.** A running number vouches for its row. Only in the last row was the amount also compared with the others.

**Fix.** In every row, an amount under half of every other is doubted.

**Cost.** A numbered sheet in which one such amount is meant needs quotes or `--as-read`. `TestNumberedAmountsMayVary` held that a lone 1 among amounts of 6 and more is accepted, which is this bug, so its case now has 2s beside the 1.

**Test.** `TestASmallAmountAloneAmongLargerOnesIsDoubtedInAnyRow`.

**What no reader can tell.** If 200 is the one number missing from the references, and another row pays 2 or less, the file is byte for byte an ordinary sheet that pays 1 to row 200. Every numbered sheet has that second reading in each of its rows 100 to 999 that pays under 1,000, so a rule that closes the case refuses them all.

Two stricter rules were built, and given 100 sound sheets of each kind, with 300 rows numbered from 1. These many were refused:

| Amounts | Today | Doubt every row that could run on | Let only rows with one reading vouch for a small amount |
|---|---|---|---|
| All 500 | 0 | 100 | 0 |
| Even, from 200 to 999 | 0 | 100 | 0 |
| Even, from 1 to 999 | 29 | 100 | 55 |
| Log-normal about 2,500, with σ = 0.5 | 3 | 100 | 4 |

The first closes the case, but a spreadsheet can't easily be told to quote a number, so scripts would always pass `--as-read`, which turns off every other doubt too. The second only moves the case: the row that pays 2 must then be among the first 99. Doubting a row whose joined reading is nearer the median was tried earlier, and flags about one row in 60 of the third kind.

`TestOpenAnUnquoted1200PaysOne` shows what remains.

## The last case

**Found by.** A reviewer, a model, who showed that this limit had a fix.

**How it showed.** `1,200` paid 1 if the references ran from 1 to 199 and another row paid 2 or less.

**Cause.** Running references were taken to settle the doubt.

**Fix.** They settle nothing. Every amount that can run on into the next cell is a doubt.

**Cost.** A sheet with commas, unquoted amounts under 1,000 and references of three digits needs `--as-read`.

**Test.** `TestAnUnquoted1200AmongNumberedRowsIsDoubted`. That cost was too high, so [the rule is narrower now](numbered-rows-need-as-read.md).
