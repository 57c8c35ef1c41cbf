# Three leads about restores and rules

Each had been seen once, and had no test. We ran the restore's script on 500 more seeds, `-rules -validators 2` on 400, and `-rules` on 1,200.

## Two were bugs

Neither lost data or gave a wrong answer.

**A node whose first head a restore lost waited for its next challenge.** The anchor had answered a starting node, and then lost the entries that its answer named. The node's log could never agree with that head, so it signed nothing. A real node challenges again after 10 s, and the simulator's never did, so 4 of the 500 seeds stalled. A node now challenges every second until its log is fresh. `TestANodeWhoseFirstHeadARestoreLostAsksForAnother` runs the simulator's reader, which shares that decision with the node's but not the loop.

**A set could not grow by much.** The anchor raises `max_validators` only if a quorum of the larger set has said that it is ready. Since followers came to read the log through their tree, only the first key in line said so. A set of two was thus refused a rise to six, with all six nodes up, and a change that was already enacted never began. Now every follower with stake polls the anchor, and counts as ready if it is current. `TestASetGrowsByManyWhoHaveOnlyFollowed` holds that.

## One was harmless

`-rules` seed 722 fails at `17ae08cc`. Two of five members were down while a fifth of all messages were lost, so no election got all three votes for 5 s. The members then founded a new group, which holds a roll call. That is their way out of any long spell with no leader. It costs seconds, and keeps all that was committed.

## What else the sweep showed

These are seeds at `582cd635`.

| Seed | What happened | Verdict |
|---|---|---|
| 623 | The set shrank to two validators that had no link, and blocks stopped. | No promise covers that graph. The simulator now connects the sets of every proposed size. |
| 1217 | The leader signed a reset, and 9 ms later a power cut left it with an old disk. The new group did not sign that reset again, and the check for one history failed. | By the trace and the code, nodes had handed back a notice, whose block comes first. No quorum had saved the reset, so nobody could sign for it. |
| 1681 | A restore lost the proof that had let a leaver go. The simulator kept that leaver cut off, and finality stopped. | The leaver still said that it was needed. |

## A second judgement of seeds 1217 and 1681

Another engineer, also a model, traced both at `582cd635`. Both checks were wrong. With the checks mended at that commit, each seed runs to its end under all the others.

**1217.** The new group held the reset as a command that it did not know to be committed. It can't tell that from a run in which the reset was never committed and the noticed block became final, so [the block comes first](anchor-on-raft.md#a-new-group). Its proof had come before the deadline. Validators sign for a reset, and tell clients of it, only once a quorum has saved it. No acknowledged registration can be lost behind it either: a leader has one command in flight, so any disk that holds the next also shows the reset as committed. The check now allows the loss of just that entry, if it is the last, no quorum saved it, and a notice came back. The manual had left the case out, and now has it.

**1681.** Block 34 was final, and a restore lost its entry and kept its notice. The set of the fork block then had to save that notice again, and the simulator had left 3,000 of its 5,001 up. Promise 5 asks for over two-thirds of that very set. The simulator chose whom to take away by the final block, and now goes by the anchor's log too.

**4307419** of `-rules` fails at `75380697` as 722 did. A group of four lost its leader while a fifth of all messages were lost, so each election needed all three that were left. After 5 s they founded a new group. Without the loss, the same plan has a leader in 0.9 s. That check is unchanged.
