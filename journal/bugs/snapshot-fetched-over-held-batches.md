# A node that restarts in a deep reset fetches a snapshot, though it holds the batches

**Found by** a tester, a model, in the logs of a run on 150 machines.

**How it showed.** Restarted validators began 21 downloads, and installed none. It did not repeat on one machine.

**Cause.** A node measured how far it was behind from its published block. After a reset that is the old checkpoint, however many of the carried batches it holds.

**Fix.** It measures from the last batch that it need not fetch. It counts on its orphans until the headers show that the chain has left them aside.

**Cost.** A node whose orphans were not carried begins its download only once it has those headers.

**Test.** `TestNoSnapshotIsFetchedInPlaceOfBatchesThatAreHeld`.
