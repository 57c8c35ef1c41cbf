# A liar that said it sat out forced renewal after renewal

**Found by** a model, by reading. The simulator then showed it.

**How it showed.** Four validators were up, with the relay off, and one read the anchor 4 s late. Another said that it sat out, and signed only fork blocks. After one reset it got 16 renewals in 30 s.

**Cause.** Until the slow reader heard of a fork, the sound validators on it were no quorum. They asked after a second, so the reader never caught up.

**Fix.** In a fork's first 4.5 s, nobody asks while peers that are heard on an older fork would make up the quorum.

Reading showed a second way. Failed turns were remembered until the same proposer's next one, which is long in a large set. So liars' wasted turns and the odd honest failure could add up to a third on a chain that commits. They are now forgotten once the turns of a third have worked. Four simulated minutes with 31 validators did not show this one, so it has a unit test.

**Cost.** A second renewal can come up to 4.5 s later, if peers are on an older fork or say so.

While so much honest stake is down that the quorum really needs the liar, it can still get renewals. It looks just like a machine that keeps rebooting, and could stop the chain anyway.

**Tests.** `TestALiarAndASlowReaderBringNoForkAfterFork`, `TestFailedTurnsDoNotAddUpAcrossAnHonestOneThatWorked`.
