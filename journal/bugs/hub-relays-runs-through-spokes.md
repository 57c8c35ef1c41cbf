# A hub sent its runs through relays that had no other link

**Found by** a model, in a sweep: seed 302858 at `a13fa50`. A later change reshuffled it, and we took it for an effect of the seed's tiny limits.

**How it showed.** After a carry of 5 s, six blocks were empty while a payment waited, so none came within the 10 s.

**Cause.** The trace shows a star. Only its hub was linked to a quorum, so it owned every sender and counted as far busier than the rest. It dealt each run to three relays, which could pass their shards only back to it. Nobody else ever had a run, and payments waited for the hub's own turn. A real hub does the same once a run times its peers passes 12 MB.

**Fix.** An owner uses relays only if half of their stake says that it is level and linked to a quorum. Otherwise it sends the run to each itself.

**Cost.** A very busy owner also does so while most of the stake is catching up, which takes its link longer.

**Test.** `TestAHubsRunsReachItsSpokes`. The fix reshuffles the seed too, so its pass shows nothing.
