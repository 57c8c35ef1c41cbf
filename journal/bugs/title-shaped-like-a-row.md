# A title that was shaped like a row was paid

**Found by** a reviewer, a model, from reading. A test of the reader showed it.

**How it showed.** A sheet began with the paying account and the year, above its header. The line was read as a payment of 2,027.

**Cause.** Rows above the header are read, because a sheet may have been sorted with its header.

**Fix.** A row above the header is always a doubt, which names its line and the header's.

**Two fixes were too weak.** The first let a sheet pass if some column put all its lines in order, the header too. A tester, a model, added a column that was the same in every row, and the title was paid. The second ignored such a column, and still paid a title that sorts first: 2,027 above wages of 2,500 and 3,100. That file is a sorted sheet byte for byte, so no test of order can help, and its 92 lines are gone.

**Joined sheets.** A tester then joined two sheets, and the second one's title was paid. Two narrow rules came first: doubt a lone row after a blank line, and doubt each join if the first sheet has such a title. Another tester got past both, with a title of two lines, and with a first sheet that lacked its last newline, so that 100 and the title 2027 paid 1002027. Each is a clean join byte for byte, so every repeated header after a row is now a doubt. That costs a clean joined or paged file a yes, `--as-read`, or the removal of its repeats. `TestEveryJoinOfSheetsIsDoubted` was seen to fail first.

**Cost.** A sheet that was sorted with its header needs a yes at the terminal, `--as-read`, or its header back at the top. A genesis needs a `Total` or the header moved. All its rows are then read, as before.

**Test.** `TestATitleShapedLikeARowIsDoubted`, whose last three sheets were paid before this fix, and `TestBalancesSortedWithTheirHeaderAreAllReadOnceATotalRulesOutATitle`.
