# A second history's joiner could spoil a restore

**Found by** a model, while mending [an earlier fix](second-history-passes-for-the-first.md). A test of the anchor's server showed it. **Partly open.**

**How it showed.** A key with a stake of 1 had joined on a history that was given up. It was heard 15 s before any validator, and the restored anchor took its entries.

**Cause.** Only the entries before a reset could show whom it had seated. So the anchor took them on the word of anyone who had registered.

**Fix.** An entry that opens a fork holds its fork block's hash, and that block names its set. A reader can thus prove a reset's set, as it could already prove the newest proof's. The anchor takes entries only from a quorum of some set, and the two exceptions are gone. A quorum of a set that the copy does not know waits 15 s, and lets in only its own history. Before, one that a proof named did not wait at all.

**What lost,** on paper. Taking entries on trial and undoing them would have to roll back the log, its index, the table of departed keys and a gap.

**Cost.** One more field to hash, in the audit too. A restore from a copy that knows no quorum of today's set takes 15 s longer. It needs `--alone` if the last proof's signers have lost their quorum and no reset has followed, or only one under an earlier release.

**What no rule can mend.** A second history may have seated a whole quorum of its own. If only that is heard, the anchor sees exactly what it would see had that history been the first. `TestOpenASecondHistorysQuorumThatIsHeardFirstSpoilsARestore` runs that.

**Tests.** `TestASecondHistorysJoinerThatIsHeardFirstCannotSpoilARestore`, `TestAQuorumOfANewSetLetsInOnlyItsOwnHistory`, `TestARestoredAnchorLearnsOfAResetFromTheNewSetAlone`, `TestARestoredAnchorLearnsOfAResetFromItsSurvivors`.
