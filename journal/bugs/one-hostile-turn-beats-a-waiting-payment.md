# One hostile turn, or one hostile run, beat a revoked payment

**Found by** a reviewer, a model, which put a deleted test back. Another found the owner's way by reading.

**How it showed.** A revoked payment waited behind a gap. A liar proposed the missing nonce with a rival, and won at its first turn. A hostile owner could also spread the two in a run, which honest proposers named once 30 s had passed.

**Cause.** [The replay](../replay.md) left the guard to the proposers' pools, and a run does not pass through those.

**Fix.** Voters refuse a first proposal with anything that a pool would keep out for an orphan which an instalment has read. Proposers name no run that holds such a payment, so an owner can't fail their turns. See [the design](../returning-holders.md).

**Cost.** While such a payment waits, each voter reads each batch once more before it votes. That was not timed.

**Tests.** `TestALiarThatKeepsProposingARivalWearsNoVoterDown`, as it was, and `TestAHostileOwnersRunBringsNoRivalIn`.
