# Hostile turns miss the 10 s

**Found by** a model in the simulator, in the fifth review of the protocol. **Open: no fix is possible.**

**How it shows.** If the draw gives liars the first four turns after a fork block, the next block takes 10.8 s, and with five 12.8 s. A turn that gets a large hidden batch locked can cost a few seconds more. The fork block itself needs no leader, and is on time.

**Why no fix is possible.** The block after the fork block holds a choice: how far to carry, or which payments to take. Agreeing on a choice can take one round of messages more than there are liars, under any protocol, even if delays are known. Drawing lots makes that unlikely, but never impossible.

Harbor also asks for leaders. A voter can't tell a silent leader from one whose proposal is on its way, so a hostile turn costs at least one hop to wait and one to agree to move on. That is 300 ms at the promised delays. Any order that does not know the liars can put all 49 of 150 first, which is 14.7 s.

These were worked through, and not built:

| Design | How liars beat it |
|---|---|
| Several leaders at once, and the best-ranked proposal wins | The best-ranked liar shows its proposal to half of the voters. That is a hostile turn again, and as likely. |
| A second block with no leader | It could hold nothing but what the log dictates. It would pass the test, and only put the first payment a block later. |
| After two failed rounds, all vote for the idle block unasked | Liars get a prevote quorum for their own block in an earlier turn, and show it to half. Those can't vote for the idle block. Sharing locks does not help, since liars can form a newer quorum in each round. An idle block would also bring no payment. |
| Skip a leader that has failed | Each of 49 liars has a first time. |
| Shorter first rounds | More turns fit in 10 s, and honest leaders fail while cold nodes start. |

A second model checked this argument, and built nothing. It holds for a certain bound, since any order of leaders can begin with liars. It does not show that today's turn of 2 s is the shortest possible, so the chance of a miss could be lower. In the simulator, five different liars in a row now take 10.8 s, and a draw that gave them eight turns took 18.6 s.

Pulling a locked, hidden batch in slices would shorten the worst turn. It was not built, and would not end this miss.

So [the manual](../../docs/promises.md#hostile-turns) gives the time of a turn, and the chance of each run.

**Test.** `TestOpenHostileTurnsMissTheTenSeconds` is expected to fail. `TestHostileTurnsDelayTheFirstBlockAfterAReset` and `TestALockedBatchDelaysTheFirstBlockAfterAReset` hold a turn to its stated time.
