# A cancel ended only the book's spelling

**Found by** a tester, a model, who attacked the fix on real processes.

**How it showed.** An order and a payroll in NFD were cancelled from their book, and then paid in NFC from another device.

**Cause.** [Signing the plain spelling](accented-name-pays-twice.md) gave what the last release left open a second key in the ledger. A cancel by the book's key knew only the first.

**Fix.** Every cancel ends the plain spelling too.

**Cost.** One more fee.

**Test.** `TestWhatTheLastReleaseLeftOpenUnderAnotherSpelling`, and a story of `model/spelling.ts`.
