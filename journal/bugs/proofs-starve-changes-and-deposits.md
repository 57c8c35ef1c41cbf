# Proofs starve deposits and changes

**Found by** a tester, a model, on real processes.

**How it shows.** With a block every 100 ms and syncs of 150 ms, no deposit or change of rules got into the log, while blocks became final.

**Cause.** The leader has one command in flight, and chose the next by a fixed order. A newer block was always due.

**Fix.** After each final block, any other work gets one turn. The end of an epoch still comes before all else.

**Cost.** While other work waits, a block may become final one command later.

**Test.** `TestProofsLeaveTurnsForOtherEntries`.
