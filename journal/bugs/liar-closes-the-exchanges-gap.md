# One node's empty page ended the exchange's warning

**Found by** a tester, a model, from reading.

**How it showed.** Every honest node had pruned some blocks. A liar said that it kept them and that they held no deposit, and the book forgot the gap.

**Cause.** An empty page has no proof that could fail.

**Fix.** Each gap is also kept as a *doubt*, which is logged each minute. A doubt ends when two nodes have been read through it, or when the exchange has read its batches. `Client.Scan` does that, from the anchored tip down, and credits whatever a list left out. A new node's doubt starts at the second-farthest cursor, since the farthest may be the liar's.

Two nodes alone would have left a doubt for good beside one honest archive. Checking batches whenever one node is ahead was weighed and not built, since it would cost downloads in ordinary running.

**Cost.** Beside one archive, a gap costs a download of all its payments. With two nodes and no archive, an outage of one that outlasts the other's history leaves a warning until an archive is added. That warning is true, since only one node was read.

**Test.** `TestAGapStaysInDoubtUntilTwoNodesGiveIt`, `TestTheBatchesShowADepositThatAGapsOnlyGiverHides`, and a step of `TestArchivesServeWhatNodesHavePruned`. They replace a test that was expected to fail. Its cursors lacked their batch's digits, and it looked at `Gaps`, which still holds only what no node has given.
