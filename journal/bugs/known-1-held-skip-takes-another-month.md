# `--held skip` took February's payment for January's row

**Found by.** A reviewer, a model, had listed it; a tester, a model, showed it on real processes.

**How it showed.** With a lost book, January ran with `--held skip` as its refusal advised, exited 0, and left a row unpaid.

**Cause.** The answer was a policy, and nothing on the chain says which month a payment was for.

**Fix.** The wallet no longer decides. The preview lists every like order and payment, the pairs that it proposes, and a token that hashes all of that. A run needs that token, or a yes at a terminal, and saves the ruling with the row. Only `--repeated pay` stands by itself, and only for the rows of other payrolls that are finished. A row is checked again whenever it is signed. That deleted six errors and the rules that had guessed at months.

**Cost.** A scripted skip, or `--held pay` for a payroll, needs a token.

**Test.** `TestAnAnswerCoversOnlyWhatWasShown`. The clerk of `TestAClerk` now answers each listed candidate, and has lost its second look and its excuse for months that were paid late.

## It came back

**Found by.** A tester, a model, on real processes.

**How it showed.** At `babb51e`, January's payroll again took February's payment for a row, and exited 0.

**Cause.** The wallet's rewrite on orders kept the skip, and dropped the list, the token and their test.

**Fix.** A skip lists each row with the payment that it would take, and needs that list's token as `--accept`, or an answer at a terminal. `--held-until` leaves later months out. Refusing only rows with several like payments would have missed this very row, which had one.

**Cost.** A scripted skip takes two runs.

**Test.** `TestASkipTakesOnlyThePaymentsThatWereAccepted`.
