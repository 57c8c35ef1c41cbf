# A title that was shaped like a row was paid

**Found by** a reviewer, a model, from reading. A test of the reader showed it.

**How it showed.** A sheet began with the paying account and the year, above its header. The line was read as a payment of 2,027.

**Cause.** Rows above the header are read, because a sheet may have been sorted with its header. Nothing checked that it had been.

**Fix.** The first such row is a doubt, unless some column puts all the lines in order, the header too. A lone line above a header that has rows below is always one.

**The first fix was too weak.** A tester, a model, added a column that was the same in every row, and so in order, and the title was paid. Such a column no longer counts.

**What lost.** Doubting every sheet with a row above its header, which would refuse each sorted file.

**Cost.** A sheet that was shuffled with its header, or sorted by rules of a language that differ from plain lower case, needs an answer. A title is still read if the sheet below it was sorted with its header and the title happens to sort first, and that file is a sorted sheet byte for byte.

**Test.** `TestATitleShapedLikeARowIsDoubted`.
