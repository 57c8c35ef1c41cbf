# A scripted `--repeated pay` paid a row that had been paid by hand

**Found by.** A reviewer, a model, had listed it; a tester, a model, showed it on real processes.

**How it showed.** Bob got February's wage early, and the monthly script paid it again.

**Cause.** The flag covered every like order, also those made after it was typed.

**Fix.** The wallet no longer decides. The preview lists every like order and payment, the pairs that it proposes, and a token that hashes all of that. A run needs that token, or a yes at a terminal, and saves the ruling with the row. Only `--repeated pay` stands by itself, and only for the rows of other payrolls that are finished. A row is checked again whenever it is signed. That deleted six errors and the rules that had guessed at months. Doubting only the orders since the last payroll, as first proposed, misses a wage that is paid by hand before an unrelated payroll.

**Cost.** A monthly script stops for a like single order until that is paired with a row, or called `--unrelated`. That holds for orders from before the upgrade too.

**Test.** `TestAnAnswerCoversOnlyWhatWasShown`.

**Since the rewrite for orders,** its tests are gone. `TestADoubtfulPayrollIsRefused` has its story.
