# `wallet history` went by the fee account of genesis

**Found by** a tester, a model, on real processes.

**How it showed.** After a change of rules, the old fee account got the note about fees, and the new one none.

**Cause.** `Client.CollectsFees` read the genesis file.

**Fix.** It reads the proven rules, and also says whether the account once collected.

**Cost.** `CollectsFees` now takes a context, and can fail.

**Test.** `TestAHistoryNamesTheFeeAccountInForce`.
