# A simulated lag is lost in a power cut

**Found by** a tester, a model, on real processes.

**How it shows.** A lag that was set just before a power cut was gone afterwards, though a new group keeps lags.

**Cause.** Members save that a command is committed only with their next write. A new group kept only those unsure commands that had entries.

**Fix.** It keeps the lags of the last unsure command too.

**Cost.** None.

**Test.** `TestALagThatWasSetLastOutlivesAPowerCut`.
