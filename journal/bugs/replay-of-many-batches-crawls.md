# A replay of many small batches stopped new payments for minutes

**Found by** a tester, a model.

**How it showed.** A replay of 30,000 payments in 25,000 blocks paused new payments for 51 to 69 s. The same payments in 60 blocks paused them for 1 s. Default settings make ten blocks a second, so a deep reset leaves that many.

**Cause.** There were three.

- One counter said both that a proposer had more to try and that the orphans had changed. So each orphan that came, each peer's report and each block had the node walk all orphans several times, and build a map of them.
- A node asked for 32 orphans at once, however small. Over a round trip of 80 ms that is 400 a second, at any speed of the cores.
- On the holder, each final block looked every orphan up in the store, under the history's lock.

**Fix.** The orphans are walked only when they have changed. Arrivals are taken into stock together, once they repay a walk: each repays 32 steps, and one more for each of its payments. They wait for no longer than the fetcher's next look, and not at all if nothing else is coming. The fetcher goes straight to what each source offers. From protocol 9 it asks for up to 256 small orphans, which the holder keeps in line and reads many to a job. Their signatures are checked together too. The history looks for deleted orphans only after the store has deleted a batch.

Some walks are left. Each instalment takes a few, and each answer of 1,024 headers takes one. Among 26,277 orphans a voter's replay took 0.27 s of its loop in all, by a profile that ended a moment before the replay did. The census reads no orphan, and the search for rivals runs only outside a pause. Outside a pause each reading is still followed by a review of all that is held, but there are now about 32 readings for each filling of the memory.

The tester's script then held a new payment up for 3.4 s, on a loaded machine.

**Cost.** Among over 32 orphans, a small one may be read up to 0.1 s later. A holder reads one peer's orphans one after another, where it read up to 32 at once.

**Tests.** `TestAnOrphanCostsNoMoreAmongMany`, `TestSmallOrphansComeByTheHundredInARoundTrip`, `TestReportsAndBlocksCostNoLookAtAllOrphans`, `TestAnOrphanAmongManyIsReadThoughNoOtherComes`, `TestAPeersOrphansAreReadInLineAndManyToAJob` and `TestAFinalBlockCostsNoLookAtEachOrphan`.
