# An anchor on a second history never noticed, once the set had changed

**Found by** a tester, a model, on real processes.

**How it showed.** `--alone` on an old backup signed on and said that it was ready, while every validator showed it the true log.

**Cause.** Readers were weighed by the sets of the anchor's own stale log.

**Fix.** A reader shows its newest proof. One that is past the anchor's checkpoint brings its own set into the weighing. While no quorum holds the anchor's log, it stops the anchor whoever shows it. `--alone` now listens for 3 s first, so with validators in reach it gets its log back and signs no second history at all.

**What lost.** Stopping on any contradicting entry: after one slip, whoever kept such an entry could stop the true anchor for ever. Preferring the entry that was signed first fails once the second history has grown the longer.

**Cost.** `--alone` starts 3 s later. The holder of a given-up history with a higher checkpoint could stop a sound anchor that had started without a quorum. Since [a roll call waits for one](restore-rolls-back-final-blocks.md), that is so only under `--alone`, until a quorum is back.

**Tests.** `TestAnyoneCanShowALoneAnchorThatItHasAnchoredMore`, `TestASecondHistoryThatWasGivenUpStopsNoSoundAnchor`, `TestASecondHistoryThatWasGivenUpStopsNoAnchorThatWaitsForAQuorum`, `TestANewestProofMustNameItsOwnSigners`.
