# A set that lacked old headers never answered clients

**Found by** a model, in the simulator: coalition seed 1658, the only failure of 2,200.

**How it shows.** A joiner became the whole set. Its only source was a liar, which gave it every batch and withheld the headers of three anchored blocks. The joiner voted, and the liar proved a fresh batch of its, so the old set was free to stop. The chain then went on with empty blocks, and the joiner stayed unready. No anchored data is lost, and starting one of the old set again should end it.

**Cause.** A vote needs only the batches, and an answer to clients needs the blocks too. Honest nodes prove only what they have announced, so it takes a liar, and a quorum that hears no honest holder.

**Fix.** Until a new set has a fresh batch anchored, a validator that lacks headers neither proposes one nor is among the first to prevote it. It reports the batches that it has announced, so idle blocks go on. An anchored fresh batch then shows that honest members can answer clients, and the old set stays until one does. Borrowers were at first left out, [wrongly](borrowers-free-the-leavers.md).

**Not built.** The first plan had the joiner take its own state for a snapshot after a minute. That gives up the receipts of final payments, and an archive's blocks, while honest nodes still hold them. Applying the rule outside a hand-over would let lost headers stop payments that go on today.

**Cost.** A joiner's first vote on a fresh batch waits for the headers, which come beside the batches and are far smaller.

**Test.** `TestLeaversStayUntilTheNewSetHasTheOldHeaders`.
