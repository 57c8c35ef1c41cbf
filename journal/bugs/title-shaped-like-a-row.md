# A title that was shaped like a row was paid

**Found by** a reviewer, a model, from reading. A test of the reader showed it.

**How it showed.** A sheet began with the paying account and the year, above its header. The line was read as a payment of 2,027.

**Cause.** Rows above the header are read, because a sheet may have been sorted with its header.

**Fix.** A row above the header is always a doubt, which names its line and the header's.

**Two fixes were too weak.** The first let a sheet pass if some column put all its lines in order, the header too. A tester, a model, added a column that was the same in every row, and the title was paid. The second ignored such a column, and still paid a title that sorts first: 2,027 above wages of 2,500 and 3,100. That file is a sorted sheet byte for byte, so no test of order can help, and its 92 lines are gone.

**Joined sheets.** A tester then joined two sheets, and the second one's title was paid. A row that a blank line parts from those before it, and that a repeated header follows, is now a doubt too. With no blank line it is the first sheet's last row, byte for byte, and to doubt that would refuse every joined or paged file. But sheets that are joined mostly share a form. So if a row stands above the first header, the row above each later one is doubted too, and whoever removes the first title is told of the rest. That refuses no file that passed before. `TestAFirstSheetsTitleCastsDoubtOnEachJoinedOne` holds it, and `TestOpenAJoinedSheetsTitleIsPaid` runs what is left.

**Cost.** A sheet that was sorted with its header needs a yes at the terminal, `--as-read`, or its header back at the top. A genesis needs a `Total` or the header moved. All its rows are then read, as before.

**Test.** `TestATitleShapedLikeARowIsDoubted`, whose last three sheets were paid before this fix, and `TestBalancesSortedWithTheirHeaderAreAllReadOnceATotalRulesOutATitle`.
