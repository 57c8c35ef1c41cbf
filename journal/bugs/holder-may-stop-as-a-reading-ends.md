# A needed holder said that it may stop

**Found by** a tester, a model, once on real processes. About 100 more restarts did not show it.

**How it showed.** The only holder of blocked payments said `may_stop` for about 100 ms as it started.

**Cause,** by reading: when a reading of orphans ends, the fallback learns what they hold only at its next step. A status that was asked for in between saw no reading, and nothing owed.

**Fix.** A reading counts until that step.

**Cost.** None.

**Test.** `TestOrphansAreKeptUntilAReadingsResultIsKnown` failed before.
