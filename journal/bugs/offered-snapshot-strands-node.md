# A snapshot that does not fit keeps a node from replaying batches that do

**Found by** a model that tested the real programs.

**How it showed.** A validator with 21 MB free called its disk full, and fetched none of the 7 MB of batches that it lacked.

**Cause.** The size of a peer's snapshot took the place of the node's own next one in every threshold, until a new block was final.

**Fix.** That size now only makes the node shed history.

**Cost.** None.

**Test.** `TestASnapshotOnOfferStopsNoBatchBlockOrPayment`.
