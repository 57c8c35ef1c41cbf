# `Kestrel-Covers` was worked out before the lookup

**Found by** two testers, models that had not written the code. One saw a single repost in 56,000 get `nonce_used` for a payment that the header covered. The other showed that a wait's header was from before the wait.

**Cause.** The header was set once, as the call came in. By reading there was a second way to the first symptom: the store deletes batches before history hears of the pruning, and a read between the two said "gone" of a covered block. A unit test shows that; the one repost was not reproduced on real processes.

**Fix.** The header is set just before the answer. Its heights are from just before the last look, and `first` is the later of then and now, so it claims only blocks that the lookup could see. A covered batch that the store has lost makes the call look again, or gives a post 503.

**Also.** `timeout` was not parsed without `wait`, so `?timeout=banana` got 200. It now gets 400.

**Not a bug.** A losing rival's `dropped` receipt becomes 404 at a restart. It was in no batch, and `docs/api.md` says that a node knows those only since it started. Posting it again gives the receipt.

**Tests.** `TestAWaitSaysWhatTheNodeKnewAtItsEnd`, `TestAnAnswerDoesNotCoverWhatWasPrunedOrCommittedDuringItsLookup`, `TestNothingIsGoneFromWithinWhatHistoryCovers` and `TestABadTimeoutIsRefusedWithoutAWaitToo`.
