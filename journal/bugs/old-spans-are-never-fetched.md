# Old spans of orders were never fetched or mended

**Found by** two testers, both models.

**How it showed.** An archive that had filled in all history from its source could not prove an old dated order, so the wallet could neither pay nor cancel it. One flipped bit in a file of spans did the same.

**Cause.** A node had only the spans that it had written itself. An archive also deleted all of them after a gap.

**Fix.** A node rereads its spans daily, and fetches a damaged or missing one from its peers. An archive also fetches all that it lacks, from its sources too. Each span is checked whole against the trail that the next begins with, so nobody is trusted. Rebuilding spans from batches would need no other node, but would repeat the ledger's rules for records outside the ledger, and was not built.

**Cost.** A new request between peers, from protocol 9, and the route `/v1/spans/{end}`. A span of over 4 MB comes only from a source. Spans that no node has stay lost, such as those from before protocol 8's release, and so do those past the newest 16,384.

**Test.** `TestAnArchiveFetchesTheSpansThatItHasSkipped`, `TestAnyDamageToASpanIsMended` and `TestANodeAndAnArchiveProveOldOrdersAfterARestart`.
