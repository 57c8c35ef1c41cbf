# A liar keeps the turns when epochs are short

**Found by** a model, in the [coalition's](../coalition.md) sweeps. **Open.**

**How it shows.** With an epoch of 4 s, a liar with a quarter of the stake registers 20 times a second, and opens most heights. It needs a token that lets it register. A launch has epochs of 10 minutes, where the cursor rests and this does not work. Test chains have 10 s.

**Cause.** The last included registration seeds the draw, and a proposer chooses how many to include. The cursor can't rest for longer than a deadline allows.

**Fix.** None. These were worked through, and not built:

| Design | Why not |
|---|---|
| Draw by the cursor of some blocks ago | In each turn the liar wins a later one, and never loses it. It ends up with all. |
| A seed that no registration changes | Keys and stakes can then be chosen to fit it. |
| A forced move must go exactly to its epoch's end | The liar stops registering when it likes the seed. That wins about three turns, of the four in such an epoch. |
| Draw 16 heights at once, by the cursor at their start | This would work, but a node that has just jumped to a snapshot may lack that header, and would disagree on the leader. |

Next: put the draw's cursor in the block header, and let it move once in 16 blocks. A drawn validator that has since left gives its turn to the present draw. That changes the header's format for the anchor, both clients and the audit, and every simulated seed.

**Test.** `TestOpenALiarKeepsTheTurnsWhenEpochsAreShort`, which is expected to fail.
