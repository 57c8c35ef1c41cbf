# A waived book paid a retried row again

**Found by.** A tester, a model, on real processes.

**How it showed.** A row overdrew, a laptop waived, the office paid the row's second try, and the laptop its first.

**Cause.** The laptop could see the renewed seal, and not the failure that had moved the row on.

**Fix.** A row whose first try is older than a renewed seal takes a new round. A key's later payment also counts, if its first record is a failure.

**Cost.** One more fee and wait, to retry a row after its seal has run out.

**Test.** `TestAWaivedBookPaysNoRetriedRowAgain`. TypeScript's is `retriesInANewRoundAfterARenewal`, which fails with the rule taken out.
