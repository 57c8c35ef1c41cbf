# A mend of damaged orders comes undone 32 snapshots later

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** With 38 million accounts, a bit among the base's orders was mended once in each cycle, and a clean restart between two mends lost the ledger.

**Cause.** When the file that held the mended orders left the cycle, the next one trusted the base for them again. A read-back covers only part of a large ledger.

**Fix.** Orders that a dropped file held are written again, as its accounts are. The same tester's leads changed the order of the two mends: a whole file comes first only with ample room, and either is tried if the other fails.

**Cost.** After a merge, orders that the base also holds are rewritten once a cycle, until they expire.

**Test.** `TestAMendOutlastsTheFileThatMadeIt`, `TestAMendTakesTheSmallerWayIfAQuotaRefusesAWholeFile`.
