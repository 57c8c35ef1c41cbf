# The advised withdrawal used up its ID

**Found by** a tester, a model, on real processes.

**How it showed.** It was dropped, if the key had to convert or the ID was in NFD.

**Cause.** [The check](first-withdrawal-costs-more.md) left out the fee of the conversion or forward.

**Fix.** Both wallets count them.

**Cost.** None.

**Test.** Only the tester's script.
