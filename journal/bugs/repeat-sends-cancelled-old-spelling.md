# A repeat sent the old payment of a cancelled order

**Found by** a tester, a model, on real processes.

**How it showed.** The last release signed an ID in NFD, and its post was lost. Another device cancelled it in NFC, and an upgraded repeat paid it.

**Cause.** The book's live entry went before the void of the plain spelling.

**Fix.** Go's `Pay` and `Sign` void such an entry if the plain spelling is cancelled. Only reporting the cancel would leave the old payment able to pay. This does not mend the TypeScript wallet, which has the same bug.

**Cost.** One more lookup for such an entry, and a fee for its void, which even `Sign` sends.

**Test.** "is not repeated once another device has cancelled it" in `TestWhatTheLastReleaseLeftOpenUnderAnotherSpelling`.
