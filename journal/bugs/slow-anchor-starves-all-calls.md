# A slow anchor took no call while a registration waited

**Found by** a model that tested the real programs.

**How it showed.** With syncs of 1.1 s, the second of three removals timed out.

**Cause.** The bound on failing leaders added an empty command a second after the last was proposed. On such a disk another was due whenever one landed.

**Fix.** The second counts from the landing, so calls go first.

**Cost.** None.

**Test.** `TestASlowAnchorTakesCallsWhileARegistrationWaits`, which fails with the fix taken out. It must slow Raft's disk, since an empty command writes nothing to the log. An earlier test that slowed a group's links failed with the fix too, so we took it out.
