# A rescue could outrun its witnesses

**Found by** a second reader, a model that had not written the code. No release had it.

**How it showed.** The witnesses polled until just before a rescue, and never read it. The anchor was then restored with no notes, or a restored copy ran beside it, and the old set answered the roll call. It took no liar.

- Those who had been suspended were a quorum of the new set. Their copies were enough to begin a change of rules that the old set had never heard of. Deposits, claims and admissions waited for the same copies.
- The rescue seated a joiner with nearly all the stake, before its deadline. Its fork block became final, and the restore lost it, though the backup held the registration.

**Cause.** Only blocks waited for witnesses. And witnesses were counted among the new seats under the old lists, so the joiner was its own witness.

**Fix.** No entry counts as saved by a quorum until the rescue has its witnesses. If it has changed the seats, it also needs witnesses of the old seats, until the deadline has passed and a roll call would wait for the new ones.

**Tests.** `TestNothingCountsAsSavedUntilWitnessesHaveTheRescue` and `TestARescueThatChangesTheSeatsNeedsWitnessesOfTheOldOnes`.
