# A set that lacks old headers never answers clients

**Found by** a model, in the simulator: coalition seed 1658, the only failure of 2,200. **Open.**

**How it shows.** A joiner became the whole set. Its only source was a liar, which gave it every batch and withheld the headers of three anchored blocks. The joiner voted, and the liar proved a fresh batch of its, so the old set was free to stop. The chain then went on with empty blocks, and the joiner stayed unready. No anchored data is lost, and starting one of the old set again should end it.

**Cause.** A vote needs only the batches, and an answer to clients needs the blocks too. Honest nodes prove only what they have announced, so it takes a liar, and a quorum that hears no honest holder.

**Fix.** None, and none was tried.

Next: a validator that has the checkpoint's batch, and that nobody has sent the headers while blocks went on for a minute, should install its own state there as a snapshot. It then forgets the history before, so a node that is merely cut off, or has an archive, must not.

**Test.** `TestOpenASetWithoutOldHeadersNeverAnswersClients`, which is expected to fail.
