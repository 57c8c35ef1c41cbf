# An unreadable snapshot stops a node by other roads

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** With EIO from the newest snapshot's open, every start failed. A running node also exited if it could not read back a snapshot that it had just written.

**Cause.** The sync of the whole home opened the file before the store could pass over it. Failures to write, restore or delete a snapshot, saved head or index all ended the node.

**Fix.** That sync leaves a file that won't open to its reader. An I/O error on any of those files is a flaw for the log. A failed sync of a log still stops the node.

**Cost.** None.

**Test.** `TestNoFailedCallOnASnapshotHeadOrIndexCostsTheLedgerOrTheProcess` fails each call in turn, and found the deletion of an index. `TestAFileThatWillNotOpenIsLeftToItsReaderButAFailedSyncIsNot`.
