# A restored anchor lost old entries that one slow validator held

**Found by** a model, while listing what an earlier fix had left. A test of the anchor's server showed it.

**How it showed.** One validator of four had the whole log, and handed back two entries a second. The anchor went on from the others' summary, and the rest was gone for good.

**Cause.** Entries could come back only before the anchor signed. A slow holder looks like a liar that drips them to stop finality, so the wait had to end.

**Fix.** The wait still ends, but the gap can be refilled afterwards. The anchor names its end in each answer, and any node that holds the entries before that sends them, beside its polls. They are taken from the end backwards, so each is proved by the hash in the next, and a node that has only the newer part can help too. They go to `data/refill-*`.

**What lost.** Filling from the front: nothing proves such entries until the last one arrives.

**Cost.** Only the newest gap is refilled. The index and the nonces are not worked out again, so `/v1/registrations/{seq}` stays `gone` there, though `/v1/log` has the entry.

**Tests.** `TestASlowLoneHolderRefillsTheGapWhileTheAnchorSigns`, `TestANodeCrossesTheGapOfARestoreAndAnotherRefillsIt`.
