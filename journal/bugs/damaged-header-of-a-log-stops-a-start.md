# A log's damaged header, or its missing file, stops every start

**Found by** a model that swept the files of a node's home for damage.

**How it shows.** The node names the file and won't start. Its `data/` must be emptied, and it then syncs from its peers.

**Cause.** A file's first 28 bytes say which chain and format it is of, and how far it was synced. Without them a start can't tell damage from a torn tail, or from a file that an operator has put in the wrong place. A missing or shortened file in the middle of a log is refused for the same reason.

**Fix.** None. [Damaged records are passed over](damaged-batch-stops-a-start.md), since their file's header vouches for the rest. The same could be done here if a sound record's checksum, which covers the chain and the file's name, were taken to vouch for the header. That was not tried.

**Test.** `TestOpenAStartRefusesALogWithADamagedHeader`.
