# Deputies: the slower half cedes its turns

**Problem.** Among 150 validators the worst final wait was 0.9 to 1.6 s, and the typical one 0.47. A window of 10 s has about 50 blocks, so its p99 is its slowest block. In [two runs' logs](where-the-time-goes.md#with-fast-blocks), that block was always the turn of a machine whose host took a fifth to a half of its time.

## A machine knows that it stalls

The time from asking for a vote's signature to having it needs the disk and two wake-ups. The validators of the first run were ranked by its mean over the run's first half. The table has what a turn's work cost them in the second half: how late they saw the commit, how long they took to execute and store, and one signature.

| Fifth of the validators | Mean signing, ms | Typical, ms | p90 | p99 |
|---|---|---|---|---|
| 1 | Up to 1.2 | 10 | 14 | 21 |
| 2 | 1.2 to 1.6 | 12 | 18 | 28 |
| 3 | 1.6 to 2.2 | 13 | 22 | 37 |
| 4 | 2.2 to 3.8 | 16 | 35 | 78 |
| 5 | Over 3.8 | 24 | 72 | 172 |

That ranks as well as the host's own count of stolen time, and as the root of the mean square. So a turn is taken to cost the round trip to a quorum, and 15 times that mean.

## The options

| Option | Why not |
|---|---|
| A machine that stalls says that it is slow ([patch](alternatives/stalling-machines-stand-aside.patch)) | Passing a turn over costs a hop, and half of the heights would pay it. |
| The last proposer names the next, or a quick one keeps the turn | Liars would name liars, and could lure honest proposers by being quick. |
| Turns by the batches' dates | A proposer dates its own batch. |
| A list of those who stand aside, in the blocks | It changes the header, and a hostile proposer could keep an entry out. |
| Only the central sites propose | They hold 40% of the stake, so liars could have five turns in six. |
| **Each validator cedes its own first turns, for a range of heights that it announces ahead** | Chosen. It needs no agreement but on each validator's own word, and a lie spoils only the liar's turn. |

Liars can still say that they are the quickest, and so double their share of the first turns. That is why half of the stake keeps its turns, and why a height of 0.8 s takes every word back. To delay a payment by 2.5 s, a third of the stake needs one drawn turn, which it has with a chance of 0.33. As deputies it needs over three in a row, with a chance under 0.29. [A second reading](reading-deputies-and-early-cuts.md) showed that liars could get far more than double, so [one height in eight is now never ceded](kept-turns.md).

**The price** is in [the bounds on hostile turns](../docs/promises.md#hostile-turns): a streak of slow turns can begin with two ceded ones. Taking the word back at once would have saved one, but nodes would then disagree on the very next turn.

A first version forgot a validator's word with its link. Nodes lose links at different times, so they would have disagreed on the turns of one that had just died. A deputy must also offer to serve, or the dead would have taken more turns than before.

## What it gains

The 237 measured blocks were sorted by whether their proposer would have ceded. Those who keep their turns were in the three near sites, with 24, 9 and 21% of the stake.

| A block took, in ms | Typical | p90 | p98 | The slowest |
|---|---|---|---|---|
| Its proposer would cede | 209 | 329 | 423 | 986 |
| It would keep the turn | 189 | 220 | 238 | 321 |

`BenchmarkCalmDay` in the simulator has 40 validators in the four sites, at 300 payments a second for 30 s. Its machines lose the measured shares of their time. A first model with stalls alone showed nothing, since a simulated turn is so little work that a stall seldom hits it. With slower jobs too, its blocks are like the real ones, but its worst stalls are milder. These are two seeds, in milliseconds to the first commit.

| | A typical block | The slowest | A typical payment | The p99 in the worst 10 s |
|---|---|---|---|---|
| Drawn turns | 175, 187 | 314, 354 | 300, 310 | 530, 520 |
| Deputies | 168, 168 | 228, 245 | 290, 290 | 480, 460 |

## Among 150

One run on the reference cluster at 3,000 a second had deputies alone, in `64d14045`. The worst final wait at its four clients was 0.54 to 0.59 s, where earlier runs had 0.9 to 1.6, and the typical one 0.36. No block needed a second round. **These machines were robbed less than the earlier ones:** the worst tenth lost 0.2 core and not 0.7, and no build without deputies ran on them. So that run does not show how much of the gain is theirs. The sorted blocks above do.

With [batches that are cut ahead](cutting-ahead.md), the slowest payments were those whose proof was late. In a tenth of the blocks it reached the anchor over 43 ms after the median commit, about when a quorum's word does, and at worst after 96. All three provers cede in about as many blocks, so one that does not now joins them then. Drawing provers only from the quicker half would have doubled the liars' share of them, and a withheld proof takes no word back. That step has not been measured.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

A proposer must not be able to redraw the turns at will, so heights are grouped in stretches of 16. Once a block has included registrations, later registrations don't change a height's first four turns until the next stretch, except that a leaver's turn goes to another validator.

Every payment waits for a proposer that is far from the others, or whose machine stalls. So among more than 32 validators, once protocol 8 is on, the slower half of the stake *cedes* its first turns. Each validator says in its status how long its turns take, by its round trip to a quorum and the time that its votes wait to be signed. One that half of the stake beats cedes a range of coming heights, and the others offer to serve in theirs. A ceded turn goes to the first *deputy* that serves, of eight that are drawn by stake. A validator that has offered to serve at a height cedes nothing there. Later rounds keep their proposers.

- **Only a validator's own word moves its turn.** It gives that word at least 12 heights ahead, so all agree, and no hop is lost. A liar that tells two stories spoils only a turn that it could have had, and the word of a validator that has been silent for 3 s is forgotten.
- **The word holds only while blocks are quick,** since liars can say that they are the quickest. A height that lasts 0.8 s takes it back from the height after next, and so does a replay. A new fork and an idle chain have no deputies.
