# A liar kept the turns when epochs were short

**Found by** a model, in the [coalition's](../coalition.md) sweeps.

**How it showed.** With an epoch of 4 s, a liar with a quarter of the stake registered 20 times a second. It opened 88 of 123 heights, and payments waited up to 13 s. It needs a token that lets it register. A launch has epochs of 10 minutes, where the cursor rests and this does not work. Test chains have 10 s.

**Cause.** The last included registration seeds the draw, and a proposer chooses how many to include. The cursor can't rest for longer than a deadline allows.

**Fix.** In each span of 16 blocks, only the cursor's first move draws a height's first four turns again. In ten runs the liar then opened 22 to 38% of the heights. Payments waited 7.1 s in one, and under 3 s in the rest. Where the cursor rests for 16 blocks, the turns are as before.

No header changed. A node works the span out from its blocks and the anchored ones. One that has just jumped ahead may lack a block that matters. It then guesses, and bars nobody for a proposal that doesn't fit. From the fifth turn on, the draw is the old one, so a wrong guess can't stop a height.

The simulator's coalition may now register without limit, where it was held to 12 times.

**Cost.** With short epochs, a joiner may wait 16 blocks for its first turn. A node that guesses wrong loses up to four rounds a height, and if it proposes out of turn, peers bar its batches for a while. Coalition seed 710284 fails so at `d2ff9a1`, as one of 3,000: with a bare quorum, a fresh payment missed its normal wait. Its nodes prune within a few blocks, and its summary ended inside the present span, so they guessed differently. A real summary lies 4,096 batches back, but a real node that has jumped ahead guesses too, so real settings don't rule it out.

**The guess has since been cut short.** A node keeps the last 32 headers apart from its history, serves them, and fetches by hash those of the present span that it lacks. It also keeps the anchor's entries for that span. `TestANodeThatJumpsIntoASpanAgreesOnItsTurns` failed before that. Holding pruning back for the span would have needed no copy, but a node that installs a snapshot has no place for the blocks below it. A node still guesses for a round trip, and for the whole span if every peer has pruned within 16 blocks and restarted, or its summary lies inside the span. Only the simulator prunes or summarizes so soon.

A header field for the draw's cursor would spare the guess. It would change block hashes for every client, and was not built. Nor were these:

| Design | Why not |
|---|---|
| Draw by the cursor of some blocks ago | In each turn the liar wins a later one, and never loses it. It ends up with all. |
| A seed that no registration changes | Keys and stakes can then be chosen to fit it. |
| A forced move must go exactly to its epoch's end | The liar stops registering when it likes the seed. That wins about three turns, of the four in such an epoch. |

**Tests.** `TestALiarDoesNotKeepTheTurnsWhenEpochsAreShort`, `TestOnlyTheFirstMoveInASpanDrawsTheFirstTurnsAgain`. The guess that is left is **open**: `TestOpenANodeWithNoneOfASpansHeadersGuessesOtherProposers`.
