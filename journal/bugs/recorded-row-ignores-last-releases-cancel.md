# A recorded row ignored the last release's cancel

**Found by** a tester, a model, on real processes.

**How it showed.** An upgraded device's run of a payroll in NFD never reached a node. The last release then cancelled it, and the repeat paid.

**Cause.** A row that the book had was taken for one whose cancel the payer had answered, though the cancel came later.

**Fix.** The book keeps the second of the cancel that was answered. The run looks again after its seal.

**Cost.** None.

**Test.** `TestTheLastReleasesCancelBindsRowsThatAreOnlyRecorded`, which failed first. TypeScript keeps no rows, and reads the ledger each time.
