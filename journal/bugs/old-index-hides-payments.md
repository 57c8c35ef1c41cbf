# A misplaced page in an index of version 1 hid payments

**Found by** a model, following a lead that such indexes have no checksums. It was shown in a unit test, not on real processes.

**How it showed.** A node did not know a payment in a block that it covered.

**Cause.** Only `a82e196` and `d42cbc8` wrote version 1. Its pages do have checksums, so flipped bits, zeros and short files were caught. But those [don't cover the place](../misplaced-bytes.md), so another page of the very same length passed.

**Fix.** A start works each such run out again from its batches, and replaces its file. The run keeps its list of batches, so settled orphans keep their receipts, which a plain rebuild would have lost. A run that does not fit is read as it is until a later start.

The other two indexes of version 1, the batch log's and the archive's, were already worked out again and never read.

**Cost.** The first start after those releases reads every indexed batch once. `TestVersion1StillOpens` had demanded that it read none, and now demands that of the second start.

**Test.** `TestMisplacedPagesOfVersion1HideNoPayment`, with a power cut or a full disk at each of the first writes.
