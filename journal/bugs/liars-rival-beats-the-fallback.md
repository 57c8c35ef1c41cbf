# A liar's rival beat the fallback

**Found by** a model, by reading, in the [twelfth review](../twelfth-review-of-the-protocol.md). The documents were then weakened.

**How it showed.** In the simulator, a liar with just under a third opened seven heights in a row while every node was reading the orphans. Its seventh rival took a revoked payment's nonce. The same happened with no luck at all when honest proposals were lost for a few rounds.

**Cause.** Voters gave way after six failed rounds, whatever had failed them.

**Fix.** A voter counts only the batches that it has refused itself, since an owed payment was last included. Reports say who is at work on the fallback. With over a third of the stake beside it, a voter refuses 20, which liars draw in a row once in 3 billion. Alone it still refuses six. An idle block follows each failed batch while any validator is at work on the fallback, so blocks go on.

| Weighed | Why not |
|---|---|
| Never give way | A hostile old set can show needed voters rival orphans, or ones that no proposer can get. No fresh batch would ever commit. |
| Give way once over a third has backed a refused batch | Liars and one slow honest reader are that many. |
| Start the count again at any fresh batch | Liars could commit an empty one in each turn, and no voter would ever give way. |

**Cost.** Where a hostile old set has given over a third of the voters orphans that the proposers can't get, a rival for one of those costs 20 rounds, once. It used to cost six at every height.

**Test.** `TestALiarsRunOfTurnsDoesNotBeatTheFallback`, `TestFailedRoundsLetNoRivalPastTheFallback`, `TestAVoterGivesWayOnlyAfterItsOwnRefusals`.
