# A payroll's cancel did not stop the name that it was given

**Found by** a tester, a model, who attacked the fix on real processes.

**How it showed.** The last release's rows in NFD were on their way, and paid after a cancel by that very name.

**Cause.** [Signing the plain spelling](accented-name-pays-twice.md) gave what the last release left open a second key in the ledger. The cancel stopped only the plain one.

**Fix.** It stops the book's spelling, the ledger's, the plain one and the given one.

**Cost.** A fee for each that differs.

**Test.** `TestWhatTheLastReleaseLeftOpenUnderAnotherSpelling`.
