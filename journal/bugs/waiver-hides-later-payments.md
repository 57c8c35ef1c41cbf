# A waiver hid nonce payments that came after it

**Found by** a tester, a model, on real processes.

**How it showed.** TypeScript's `waiveUnseen` returned 0. An earlier release then paid an invoice by nonce, and the new wallet paid it again.

**Cause.** The waiver was a plain flag that ended all fetching. Go refuses a waiver before the conversion, but had the same gap for a key that had never paid.

**Fix.** TypeScript saves the nonce below which it has waived. An old flag covers only what no node shows when it is first read. Go's flag counts only in a book that knows of the conversion.

**Cost.** None.

**Test.** "a waiver covers no nonce payment that comes after it" in `TestTheBookOfOrders`, and `TestAWaiverGivesUpOnlyWhatNoNodeShows`.
