# Cutting the next batch ahead

**Problem.** With [deputies](deputies.md), a block among 150 validators still takes 189 ms. Its two votes take 105 of them. The rest passes between the commit before and a quorum's prevotes, while the batch is cut, sent, checked and executed. A payment waits for up to one block before its own, so that time counts twice.

## The options

The figures are worked out from the logs of 150 machines, for a proposer that keeps its turns.

| Option | Between cuts, ms | From a cut to its commit | What it needs |
|---|---|---|---|
| Before | 189 | 189 | |
| Most payments in an early part, and the rest after the commit | 177 | 177 | Little |
| All in an early part, and the proposal signed after the commit | 170 | 220 | Little |
| That, with the ledger's head moved ahead of the commit | 145 | 180 | The pool and the API read that head, and would answer from a block that may never commit. |
| The proposal signed ahead too | 110 | 185 | That, and a second slot in the signing record |
| **All in an early part, from which voters make the block themselves** | 125 | 183 | Chosen |

A voter already executed each part, and waited for the proposal only to find the same header in it. The proposal adds nothing else but the cursor. So a flag in the last part says that the cursor stays, and the proposer's own execution and its two syncs leave the path. Those were where a robbed proposer lost most of its time. That half also serves a busy chain, where voters had waited up to 370 ms for the proposer's execution.

The proposer lines its offers up on the state before the parent, since its ledger stays there. The parent's payments are among the offers, so their senders' next nonces follow, and it then leaves out those that the parent has. Voters skip whatever else may not enter, as they always did.

## What it costs

- A part is signed with no record, so a liar can give voters different parts and leave no proof of double signing. It could spoil its own turn before too.
- A voter can't pass an unsigned block on to one that lacks it. So voters do this only while their last three heights were quick, and a hostile proposer gets it once in a streak.
- Each payment is offered to one more proposer.
- There are half as many blocks again, and each costs every node its votes.

## What it gains by itself

Both sides have deputies. `BenchmarkCalmDay` gave these for two seeds, in milliseconds to the first commit. A batch costs the simulator almost nothing, so the guess that waits would fall there too was wrong: a payment waits less for its cut, and as much longer for its block.

| | A typical block | The slowest | A typical payment | The p99 in the worst 10 s |
|---|---|---|---|---|
| Cut after the commit | 168, 168 | 228, 245 | 290, 290 | 480, 460 |
| Cut ahead | 134, 147 | 163, 177 | 300, 310 | 460, 470 |

`bench/scenarios/calm-day-40.toml` ran for 22 s on one machine of 32 cores, with the builds in turn. Its host kept the cores waiting in some runs.

| | Cut after the commit | Cut ahead |
|---|---|---|
| Seconds that the cores waited for the host | 62, 6, 5 | 45, 28, 45 |
| p99 to `committed`, s | 0.46, 0.33, 0.34 | 0.34, 0.34, 0.33 |
| Worst final wait, s | 0.59, 0.43, 0.46 | 0.48, 0.45, 0.47 |
| Blocks | 159, 176, 178 | 225, 226, 224 |
| A validator's cores | 0.36, 0.34, 0.33 | 0.38, 0.39, 0.38 |

So it gains nothing where machines are quick and a block already takes 125 ms, and it costs a seventh more CPU. It kept that pace on robbed cores, where the one such run without it did not.

Among 36 simulated validators, neither this nor the deputies changed what a failure costs. With the central site cut off for 5 s, the worst wait to a commit was 1.41, 1.38 and 1.34 s without both, and 1.45, 1.32 and 1.40 with them. With two sites apart it was 0.61, 1.00 and 0.65, and 0.57, 0.76 and 0.91.

## Among 150

These are one run each on the same machines, at 3,000 a second. Waits are in milliseconds, typical and for the slowest 1%.

| | Deputies alone, `64d14045` | And cut ahead, `78f9338e` |
|---|---|---|
| A block | About 150 | 103, and at worst 136 |
| Until the cut | 111 / 229 | 89 / 184 |
| From then to `committed` | 157 / 207 | 160 / 190 |
| In all, to `committed` | 269 / 415 | 249 / 354 |
| From then to `final` | 87 / 151 | 121 / 175 |
| Worst final wait at the four clients, s | 0.54 to 0.59 | 0.44, 0.46, 0.50, 0.53 |

Every batch was cut ahead, and a validator spent nine-tenths of a height waiting for votes. Blocks now come at the pace that `block_interval` allows. The way from `committed` to `final` was slower, of which 16 ms lay between the anchor's log and the median node, and 10 before the log. The cause was not traced. A validator's process took 0.33 core.
