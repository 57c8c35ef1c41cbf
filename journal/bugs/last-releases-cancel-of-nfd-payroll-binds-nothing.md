# The last release's cancel of a payroll in NFD bound no upgraded device

**Found by.** A tester, which was a model, on real processes, in the first version of [one name](../one-name-for-a-payroll.md).

**How it showed.** The cancel exited 0, and the next plain run paid every row.

**Cause.** Any stop of a former name after the seal passed for the run's own.

**Fix.** A second such stop is a cancel, in both wallets.

**Cost.** Rows that are already on their way can still pay, since that release can't stop their series.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, "makes later", which failed first. TypeScript's is `keepsToALaterCancelInItsSpelling`.

**Later.** A Go run that was retrying its posts, and `pending --wait`, still sent the rows after that cancel had exited 0. Each now reads the stopped spellings before it posts to a node, as TypeScript did. Both cases of `TestNoRowIsSentAgainAfterTheLastReleasesCancelInAnotherSpelling` failed first.

**Still open.** Only a stop of the plain series can end a row that a node holds, and the last release never signs one. Nor can a run tell that release's stop from its own first one, since they can be the same bytes. Signing the rows under the given spelling would mend both, and is [the design that failed](../one-name-for-a-payroll.md).

`TestOpenTheLastReleasesCancelInAnotherSpellingMissesRowsOnTheirWay` shows what is open.
