# An upgraded exchange never looked for what the last release had passed over

**Found by** the fixer of [added addresses](added-address-misses-earlier-deposit.md), a model, by reading.

**How it showed.** A payment from just before that release first watched its address was neither credited nor reported.

**Cause.** The address was already in `book.json.addresses`, so it was not new.

**Fix.** The first start with such a book and `-addresses` reads every node from its start. What it finds [waits for the operator](exchange-credits-what-its-old-book-passed-over.md). Treating each address as new was rejected, since that leaves lasting doubts wherever there is no archive.

**Cost.** New deposits wait for that reading, once. Blocks that every node has pruned are not read, and the log says where each node starts.

**Test.** `TestAnUpgradeFindsWhatAnEarlierReleasePassedOver`, which failed first.
