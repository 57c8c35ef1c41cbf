# TypeScript paid an open payroll with a padded name again after the upgrade

**Found by** a tester, a model, who attacked the fix on real processes.

**How it showed.** The last release's post for `"January "` was late. The page reloaded with the new client, and paid it under the plain name.

**Cause.** [Signing the plain spelling](accented-name-pays-twice.md) gave what the last release left open a second key in the ledger. The wallet asked only the ledger.

**Fix.** It also reads the last release's note of open rows in its store.

**Cost.** None.

**Test.** `TestAPayrollThatTheLastReleaseLeftOpenGoesOnUnderItsPlainName`.
