# Liars that vote nil put off a renewal in a large set

**Found by** a model, by reading. The simulator then showed it. **Open.**

**How it shows.** One of 31 validators reboots. Ten liars answer no survey and vote nil, so nothing commits without it, and only a new fork can free it. That took 20.7 s, and in a larger set it takes up to 53 s. Nothing is lost.

One of 400 coalition seeds, 600126, missed the 10 s so, as its trace at `19116d1` shows. Two of ten validators sat out, so the quorum needed a liar with 30% of the stake. That one precommitted nil, so every round ended on time. Five sound validators' turns failed in the 10 s, but they held 3,972 of 12,112, just under a third. The seed has passed since `8c3876e` only because that reshuffled it.

**Cause.** The others see one validator that says it sits out, and turns that fail. They see the same if that validator lies, and hostile proposers show their blocks to too few. Only a failed honest turn tells the two apart, so they wait until the turns of a third have failed, or more in a row than luck gives.

**An attempt that failed.** `alternatives/renewal-after-three-turns.patch` asks after three failed turns in a row. The renewal then came within 10 s in all three seeds. But ten liars of 31 forced two resets in four minutes on a chain that was committing, where they now force none. Any rule that acts on *k* failed turns gives a third of the stake a reset about once in 3^*k* heights, and 10 s hold four.

These were weighed, and not built:

| Design | Why not |
|---|---|
| Believe each key quickly, but only once a day | Each of 49 liars then has a reset a day. |
| Count the sitters' stake toward the third | It does not help when one validator sits out, and liars that all claim to would need one honest failure. |
| All echo each proposal and lock, so that a nil vote has no excuse | This could work, but is another consensus protocol: voters could no longer refuse a block by their own view of registrations, the carry or the fallback. |
| Ask after a few rounds whose prevotes lacked only the sitters' | It would pass both tests, and fix nothing: a hostile proposer gets such a round by showing its block to just enough voters. |
| Count no validator as sound that answers no survey | The liars then answer. The rebooted validator still sits out the present height, at which they vote nil. |
| After two failed rounds, all vote for the idle block with no proposer, and peers survey on the sitter's behalf | Liars must then free the sitter or give themselves away. But it adds a rule on which safety rests, and two doubtful heights of three rounds each still take over 10 s. |
| Count a validator that sits out as a nil vote, so that rounds end sooner | The liars then vote at the last moment, and each round takes its whole timeout again. |
| End a round as soon as its prevotes and the sitters make a quorum | An honest voter may take the whole timeout too, as with a slow disk. A false sitter could then fail honest turns, and so force resets. |
| Act on three failed turns, but only once a day for the whole chain | The liars spend that one first. |
| Free the sitter on fewer answers | Of the 20 that answer, ten may lie, and the ten silent ones may be honest and hold its lost votes. |

While a round has one proposer, these leave a floor. A turn can't be judged sooner than an honest voter may take, and fewer turns than luck gives prove nothing. Only a round in which many propose at once would lower it, and that needs new messages.

A validator with [a lasting witness](../lasting-witness.md) does not sit out after a reboot, so for it this is left only after a lost disk. `TestLiarsThatVoteNilStopNoValidatorWithALastingWitness` holds that.

**Tests.** `TestOpenLiarsThatVoteNilPutOffARenewal` is expected to fail. `TestLiarsThatWasteTheirTurnsForceNoRenewal` holds what a fix must keep.
