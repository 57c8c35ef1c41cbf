# An unquoted `1,200` paid 1

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Among rows of 500 with the references 1 to 199 and 201, the row `ADDRESS,1,200` paid 1 with the reference 200.

**Cause.** A running number vouches for its row. Only in the last row was the amount also compared with the others.

**Fix.** In every row, an amount under half of every other is doubted.

**Cost.** A numbered sheet in which one such amount is meant needs quotes or `--as-read`. `TestNumberedAmountsMayVary` held that a lone 1 among amounts of 6 and more is accepted, which is this bug, so its case now has 2s beside the 1.

**Test.** `TestASmallAmountAloneAmongLargerOnesIsDoubtedInAnyRow`.

**What no reader can tell.** If 200 is the one number missing from the references, and another row pays 2 or less, the file is byte for byte an ordinary sheet that pays 1 to row 200. Two stricter rules lost. Doubting every row that could run on flags 900 rows of any sheet of small numbered amounts. Doubting a row whose joined reading is nearer the median flags about one row in 60 of a sheet with even amounts up to 999. Either teaches scripts to pass `--as-read` always, which turns off every other doubt too.
