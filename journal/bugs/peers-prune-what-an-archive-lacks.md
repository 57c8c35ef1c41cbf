# An archive lost the blocks that its peers pruned while it was down

**Found by** a model that reviewed the journal.

**How it showed.** In the simulator an archive stopped at batch 60, and 90 s later a validator started at 143. With the defaults that takes about 70 minutes at 3,000 payments a second.

**Cause.** An archive held back only its own node's pruning. No other node knew that it was waiting.

**Fix.** [Every node keeps what an archive has yet to take](../archives-hold-pruning.md), while its disk allows.

**Cost.** As there.

**Tests.** `TestNodesKeepWhatAnAbsentArchiveLacks`, `TestAnAbsentArchiveFillsNoDisk`, and on real sockets `TestAnArchiveMissesNothingInAnOutageLongerThanItsPeersRetain`.
