# A log's damaged header, or its missing file, stops every start

**Found by** a model that swept the files of a node's home for damage.

**How it showed.** The node names the file and won't start. Its `data/` must be emptied, and it then syncs from its peers.

**Cause.** A file's first 28 bytes say which chain and format it is of, and how far it was synced. Without them a start can't tell damage from a torn tail, or from a file that an operator has put in the wrong place. A missing or shortened file in the middle of a log is refused for the same reason.

**Fix.** A record's checksum covers the chain and the file's name, so a sound record needs no header. A start reads such a file to its end, and writes on in a new one. A missing or shortened file is a run of damaged records, which [are fetched again](../damaged-files.md). A sound header of another chain is still refused, unless a record in that file is this chain's.

**Cost.** Each start reads a damaged file of batches whole, until it is pruned.

**Tests.** `TestAStartLosesNoBatchWithAFilesHeader`, and `TestANodeFetchesWhatAnyOfItsFilesHasLost`, which failed first.
