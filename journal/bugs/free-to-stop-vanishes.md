# "Free to stop" went away once a summary covered the leave

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A leaver that was left running for hours stopped saying `may_stop`, so a script that waited for it would wait for ever.

**Cause.** The word rested on the leave being in the node's copy of the anchor's log, and a summary forgets keys with no stake.

**Fix.** A key that the log no longer names has left if its signing record shows a signature.

**Cost.** None. A leaver that never signed, or has lost its record since, looks like any follower after that summary.

**Test.** `TestALeaverIsStillFreeToStopOnceASummaryHasForgottenIt`.
