# Kept turns: a bound on what deputies give liars

**Problem.** [Deputies](deputies.md) go by the validators' own word on who is quick, and liars can disturb the honest validators' timing. [A second reading](reading-deputies-and-early-cuts.md) had liars take 64 of 64 first turns, and mended that one way. Nothing bounded the other ways, so quick turns could leave a payment out for good.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Cede only heights that half of the stake has offered to serve | It gives liars twice their share if they can't choose which honest validators serve. But the draws are known ahead, and a sixth of the stake is enough to make up the half. Liars that steer the ranking can fill it with validators that are not drawn. |
| Rank by the least round trip ever seen, and renew offers whatever happens | It narrows that steering, and proves nothing. |
| A validator says that a payment has waited for 2 s, and all stop ceding | It costs nothing while all is well. But a payment may wait for a nonce or a ration. Either any client can switch deputies off, or liars can leave out whatever is rationed. |
| Stop ceding unless the recent proposers hold over a third of the stake | Among 150 it takes about 80 heights to tell a half from a third. |
| Keep a turn whenever the batches' dates cross a grid | A proposer dates its own batch, and so would choose which draw counts. |
| **One height in eight is never ceded, and the word holds only while eight heights take under 2.5 s** | Chosen. It assumes nothing about who serves, and changes no format. |

Eight is the most that a busy chain, at 245 ms a block, fits into the 2.5 s of one hostile turn.

## The bound

Let liars have every ceded turn. A lap of eight heights then costs them one drawn turn and gains them 2.5 s, as a drawn turn always did. A streak can begin with the rest of a lap, and end with two slow ceded heights before the word is back. That adds 7.5 s, within the 10 s that the promise allows. Ceding resumes only after 13 drawn turns, which must be quick, so a second ending gains nothing.

Liars can choose the lap in which they make the ceding stop. So a streak of *n* drawn turns can be made of kept ones and then ordinary ones in about *n* ways, and may come that many times as often. That was reasoned, and not measured.

In `TestLiarsThatHaveEveryCededTurnKeepToTheBoundOnHostileTurns` no honest validator serves, and the liars dawdle in four ways. On its first seed they had up to 124 of 200 turns as deputies, and the longest streak took 6.2 s. It fails without either rule.

## What it costs

`BenchmarkCalmDay` gave these for one seed, in milliseconds to the first commit.

| Heights that are kept | A typical block | The slowest | The p99 in the worst 10 s |
|---|---|---|---|
| None | 148 | 178 | 480 |
| One in eight | 149 | 179 | 480 |
| All | 150 | 354 | 570 |

The guess was that one in eight would cost 100 ms, since a ceder's block had taken that much longer. [Early cuts](cutting-ahead.md) have since taken the proposer's execution and syncs off the path. But the simulator's stalls are milder than real ones, so this table is too kind.

Among 150 machines of 4 cores at 750 payments a second, the time from one cut to the next block's commit was typically 281 ms at 30 kept heights and 280 at 214 others. The slowest were 325 and 329.

**On robbed machines they do cost the tail.** In one run of `bf41ac20` on the reference cluster at 3,000 a second, that time was 396 ms at 21 kept heights and 379 at 150 others, and the p90s were 563 and 421. The run's one failed round was a kept turn. Its proposer had lost 0.9 of its 2 cores, took 0.85 s to store the batch before, and kept its pulse meanwhile. So all waited a second for it, and the worst final wait was 2.05 s where the other windows had 0.5 to 0.65.

A second run had no failed round, and a worst final wait of 1.37 s. That was a kept turn too. Its proposer had lost 1.1 cores, stalled for half a second, and needed 0.2 s more to cut its batch. **So the bound is not free on such machines:** builds without it had 0.73 to 0.97 s, though on other machines and days.

The next thing to try is to pass over, at kept heights only, a validator whose own word says that its signatures stall. Liars can't steer that measure as they can a round trip. It costs a hop, and such stake would count in the bound as absent stake does.

Such a proposer could also give its round up as soon as it finds its ledger behind. But liars that held the batch before could bring that about, and so have a second draw in each lap. Waiting until the fault is plainly its own would have saved about 0.5 s here. None of these was built.

- A validator on probation is passed over at a kept height, which takes a round of about 60 ms. The test of calm deputies had to allow for that.
- A chain whose blocks take over 312 ms has no deputies.
- Earlier builds with deputies differ on the proposer of a kept height, which can cost a round while both run. The last release has no deputies.
