# On a slow link a joiner's own retries choked the carry, and receipts were revoked

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A joiner fetched 26 MB of orphans from their one holder at 10 Mbit/s. The link stayed full, but new batches stopped after 15 s. The carry timed out halfway, and 155,000 receipts were revoked.

**Cause.** The joiner asked again for every open batch each 1.2 s, though the answers were only queued. The holder answered each repeat, and the copies filled its queue. The fallback and snapshots repeat their requests in the same way.

**Fix.** A link drops a batch or a piece that it already has queued, or is writing. The tester's case then passed 28 MB for those 26, and every receipt was carried. The asker's timeouts stay as they are: any rule that waits longer for a source which is still sending lets a liar hold a download up by dripping.

**Cost.** A scan of the link's queue for each batch or piece that is sent.

**Not covered.** A joiner whose own link is slow, and that has many sources, [still got copies](copies-choke-a-joiners-link.md).

**Test.** `TestAnAnswerThatIsStillQueuedIsNotSentTwice`.
