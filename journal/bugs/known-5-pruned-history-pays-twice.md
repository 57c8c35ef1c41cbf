# One truthful `--held pay` let a paid ID pay again

**Found by.** A reviewer, a model, had listed it; a tester, a model, showed it on real processes.

**How it showed.** With a lost book and pruned nodes, an answer for a new invoice freed an old one, which paid twice.

**Cause.** The answer silently waived all unseen payments for good.

**Fix.** An answer covers its own order. `wallet waive`, `WaiveUnseen` and `waiveUnseen` are the lasting waiver.

**Cost.** One more command for a new book on a pruned chain.

**Test.** `TestSingleOrders`, and the story "paying one held order anyway does not free the others".
