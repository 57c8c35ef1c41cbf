# A restarted anchor waits for a set that is absent

**Found by** a model's review. It is the cost of [another fix](restore-goes-by-a-replaced-set.md). **Open.**

**How it shows.** A joiner with a third of the coming stake never starts. The anchor is down at its deadline, or restarts after it, with its disk whole. It then signs nothing, and takes no removal, until it is started with `--alone`. Such a joiner halts the chain anyway, but without the restart a removal or its own leave would end that. Nothing is lost.

**Why no rule can mend it.** In one run the anchor loses power just before the deadline. In another it is backed up then, the joiner makes a fork block final while the founders are cut off, the backup is restored, and now the joiner is cut off. The anchor has the same disk, clock and answers in both, and signing in the second rolls back a final block.

**An attempt that failed.** A restart of the process alone keeps the machine's memory, so `alternatives/anchor-witness.patch` keeps the log's hash there, as a signing record does. The open test then passed. But an anchor that had run on another machine, and came back to the first, signed on without a final block. Today's rule keeps that block, and the patch has the test. Validators close that hole by having the anchor [list their records](moved-key-signs-twice.md), and nobody can do so for the anchor. We kept the wait, since it loses nothing.

**Test.** `TestOpenARestartedAnchorWaitsForAnAbsentSet` is expected to fail. It first shows that the chain comes back without the restart.
