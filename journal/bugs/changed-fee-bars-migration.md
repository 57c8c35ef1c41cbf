# A changed fee barred a migration, and a key's payrolls

**Found by** a tester, a model.

**How it showed.** Once a key's plain payment or forced withdrawal had paid another fee than that of genesis, `wallet migrate` retried until its timeout, and `pay --file` could not compare its rows.

**Cause.** Both asked for the key's payments with no `version`, so the node refused as it does an old program.

**Fix.** They share one route, which names the version.

**Cost.** None.

**Test.** `TestTheLatestPaymentsComeFromTheNodeThatHasThem`, in "though the fee has changed".
