# The roll call ended before holders were heard

**Found by** a tester, a model, on real processes.

**How it showed.**

- A follower had shown the restored anchor later final blocks. Three removed validators then came back, and it signed on without those blocks.
- A follower offered one more epoch, and two validators took that by relay after they had answered. The anchor signed without it, and exited on a second history.
- The only founder lost its disk with the anchor's, and answered first. The anchor began the chain anew.

**Cause.** Entries were refused until a quorum had been heard, but the answer that made the quorum also ended the roll call. Only validators were waited for, an answer never lapsed, and all the stake of an old set ended the wait at once.

**Fix.**

- The anchor never signs while it lacks a final block that was shown as going on from its log.
- Any reader that was told to wait gets the time that a lone validator gets.
- An answer lapses when its validator shows a longer log, and nodes answer twice a second.
- Every start listens for 3 s.

**Cost.** A start takes 3 s, even a new chain's. If the only holder of such a block is gone, the anchor needs `--alone`. A reader's lineage bears no signature, so a liar that holds a longer and higher second history can hold up each start that it reaches.

**Tests.** `TestAnAnchorThatWasShownALaterFinalBlockWaitsForIt`, `TestAFollowerThatWasToldToWaitGetsItsTurn`, `TestAnAnswerLapsesWhenItsValidatorHasReadMore`, `TestAllOfAnOldSetCannotCutTheListeningShort`.
