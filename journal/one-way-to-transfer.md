# One way to transfer

## The problem

The catch-up, the table of peers, the fallback, the pull of runs and the archive each had their own timeouts. All saw only whole messages, and a peer that lacked a thing said nothing. So a slow source, an absent thing and a lost message looked alike, and the one answer to all three, another copy, choked slow links. Two tests that were expected to fail [showed it](bugs/slow-absent-and-lost-looked-alike.md), and so did joiners on 6 Mbit/s that went over 10 s without a block.

## What was chosen

A peer refuses what it will not send, and a link reports frames as they arrive. `peers.Table.Pull` holds the one window and the one rule for patience. [The manual](../docs/starting.md#one-way-to-transfer) states both.

A liar can send bytes as well as an honest source can, so no rule about one source's bytes tells them apart. Two things bound it. The link's own best rate shows when the link can't be at fault. And where a deadline runs, all the sources of one request share a fixed overtime, after which the skipped tries are made up at once.

## In the model

The real download over a modelled link, in `internal/replica/catchup`, with 200 orphans.

| Slowest link tried that keeps up with a carry, Mbit/s | The pace needs | Before | Now |
|---|---|---|---|
| Batches of 3,000 from 3, 10 and 99 holders | 4 | 5, 5, 6 | 5, 4, 4 |
| The same from 10 that are no quorum | 4 | 20 | 4 |
| Batches of 40,000 from 10, and from 10 that are no quorum | 52 | 60, 120 | 53, 53 |
| Batches of 130,000, the same | 52 | 160, 300 | 53, 53 |

| Carries that end, of 20 | Before | Now |
|---|---|---|
| 7 or 10 of 21 holders are silent, at 8 Mbit/s | 17, 11 | 19, 19 |
| The same at 15 Mbit/s | 20, 18 | 20, 19 |
| They drip junk, with batches of 130,000 at 1 Gbit/s | 20, 20 | 20, 19 |

800 batches over 1 Gbit/s take 3.47 s, as before. With a fifth of the sources silent it is 4.13 s against 4.12.

## On real processes

A new follower fetches a snapshot of 9.6 MB from four validators, behind a queue of 100 ms. The machine was shared.

| Link, Mbit/s | The data needs | Before | Now |
|---|---|---|---|
| 1 | 77 s | not in 240 s | 97 s |
| 2 | 38 s | 101 s | 46 to 48 s |
| 4 | 19 s | 26 s | 23 to 24 s |

Three joiners on 6 Mbit/s take all the stake, and must fetch 178,000 orphans while 300 payments a second come. Each row adds to the one before. The promise is 10 s.

| | The longest wait for a block, in each run |
|---|---|
| Before, as a tester measured it | 9.8, 11.0, 12.7 s |
| The window and patience | 12.2, 4.2 |
| No offers to a proposer that is fetching orphans | 5.5, 8.0, and later 9.1, 10.0, 10.1, 10.8, 11.8, 15.7 |
| Links drop offers that have missed their turn | 3.7, 5.0, 5.8, 10.8 |
| Such a link then takes only the start of each offer | 3.4, 4.1, 4.4, 4.5, 4.5, 4.7 |

The machine was busy with other tests, and the watching script itself stalled at times.

`scenarios/cold-joiners.toml` ran alternately on the commits just before and after the window and patience, three times each, on four shared cores. The reset wait was 1.30 to 1.31 s before, and 1.29, 1.32 and 1.43 s after. The joiners voted after 3.97 to 4.14 s before, and 3.77 to 4.56 s after. No real link of 1 Gbit/s was tried.

## What lost, and wrong guesses

- **Patience by the clock alone.** With 10 of 21 holders dripping, 4 of 20 carries of large batches ended. Each liar took 3.6 s, and a batch buys back 3.25.
- **Halving the link's best rate at each failed source:** 12 of 20. A few liars in a row taught the node that its link was slow. Letting the rate fade with time gave 16, and making up the skipped tries 19 or 20.
- **Counting only the streams that carry answers.** An answer waits behind its sender's other frames, so an honest source looked silent.
- **Blaming copies for the late blocks.** With the new rule alone the longest waits were 12.2 and 4.2 s. Of 41 MB that a joiner received, 27 were offers: each of its turns in the carry was sent all the waiting payments, ahead of the orphans. A proposer that is still fetching orphans now gets none. Two good runs then seemed to settle it, but five of the next six failed: the backlog was offered to every turn after the carry, at 5 MB a turn, and blocks came ever later.
- **[Shrinking offers after each slow round](alternatives/offers-shrink-after-slow-rounds.patch),** in place of the last row. The longest waits were 4.0 to 9.1 s in six runs, and 8.8 to 24.4 s in six on an overloaded machine, where each long gap ended many blocks on. But one hostile turn then cost honest payments a further block, and `TestABatchOfUnseenPaymentsCostsOneHostileTurn` failed. A link's own queue is evidence that no proposer can forge.
- **Trusting the model at 1 Mbit/s.** It passed, and real nodes got no snapshot in 240 s. TCP stalls one source of a full link for seconds, so silence now also takes so many bytes from others. And each new tip fetched all the headers below it again, which took a third of the link. With those two changes it took 119 and 134 s. A try that keeps the patience of its most crowded moment gave the rest.

## Costs, and what was left

- On a link that has shown no fast rate, a dripping liar keeps a request for up to 3.6 s where it had 1.2, and each further one doubles that, up to 29 s. That does not apply to a vote's batch, to the fallback while payments are held back, or beyond the overtime to a carry.
- Offers and hand-overs are pushed, outside the window. After a long carry on 6 Mbit/s, blocks came about 3 s apart for 20 s in one run of six, while the backlog drained. The simulator's links do not drop stale offers.
- A request can't be cancelled, so a copy that was asked for still arrives.
- The fallback keeps its own draw of sources, since it weighs old sets' stake and never forgives a failure. Its pulls of headers and reports keep their timers.
- `spread/pulls.go` was not moved. It asks for many runs in one message, within a fraction of a round, and can afford no patience.
- `archive/take.go` was not moved. Its limits are for a whole stretch from any source, HTTP included. Its source among the peers, `node/linked.go`, now asks through the table.
- It was meant to delete more than it added, and did not: outside tests, 870 lines of Go were added and 542 deleted. Refusals, counts of bytes and errands are new, and the choice of sources, which is most of the old code, was still needed.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### The wait for a sending peer

**A liar can send bytes too, so the wait for a sending peer is bounded.** It ends once the link, at the best rate that it has lately shown, would have carried all that is on its way three times over. On a link that has shown no rate, the wait starts at a few seconds, and doubles for each peer that runs out of time, up to half a minute. A carry allows much less extra time. A batch that a vote waits for gets none, and nor does an orphan for which the fallback holds payments back.

### Later pieces

The next piece that a download needs is always asked for, so that later pieces which nobody serves can't keep it out. Later pieces are asked for again only when other answers show that the link is not at fault.
