# `memory_low` was always on in the documented memory

**Found by** a model that ran a large chain.

**How it showed.** A node with 200 million accounts in 16 GiB always warned.

**Cause.** The warning wanted 40% of the memory free, but most of what a node needs besides its ledger does not grow with that.

**Fix.** It also needs under 2.2 GB to be left, or under an eighth of the ledger. Those are the largest pool and the longest jump, [by arithmetic](../memory-at-the-peaks.md).

**Cost.** A large node warns later.

**Test.** `TestTheDocumentedMemoryIsEnoughForTheLargestLedger` fails without the fix. It was not run at that size.
