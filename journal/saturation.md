# Past saturation, and a deep reset at the peak rate

This dates from when every payment went through the proposer. [congestion.md](congestion.md) has overload with runs.

Every run here was on one 32-core virtual machine that other work kept at a load of 45 to 150, with
4 million wallets. The rates compare designs, and are not what a validator can do. Each is one run.

## The problem

At 45,000 payments a second on two cores, throughput fell as the backlog grew. Block timelines from the
debug log showed one cause after another.

| Seen | Cause | Change |
|---|---|---|
| Half of a full batch was in no part, and it took voters 0.4 to 1 s to check | The proposer verified a whole backlog in one call, and streamed nothing meanwhile | Verify 4,096, stream them, repeat. Propose what was checked in time. |
| Payments were decoded, hashed and sorted only to be put off | Each offer was unpacked on arrival | Offers stay as bytes in a queue for each peer, read until the batch is full. |
| Busy senders starved | The quota took the nearest nonces, which put every cold sender first. The proposer then cut by arrival, dropping whole peers and so leaving gaps. | Forward oldest first, with a second quota for nonces that are ahead. Read the peers in turn. Verify nothing behind a gap. |
| Storing a batch took 0.5 to 0.9 s | It shared two cores with a goroutine for each of the next height's parts | One part at a time, needed ones first. |
| 8,192 payments were still in no part | The proposer went on checking while it built | Stop at the build. The parts then cover the whole batch. |
| A slow node fell further behind, and wasted three turns in a row | One block behind, it dropped its checked parts, pulled the batch and verified it again | Keep them for three heights. A proposer two batches behind passes at once. |
| Nothing was refused until waits reached 14 s | The limit was 131,072 a node, whatever the number of nodes | Three shares of a batch, once a queue has stood for 2 s. |

Six validators with `GOMAXPROCS=2`, 25 s at the offered rate, with resends on top:

| Code | Offered | Committed a second | Machine's load |
|---|---|---|---|
| Before | 45,000 | 21,200, and none in the last 4 s | 45 to 52 |
| After | 45,000 | 35,200 | 53 to 62 |
| After | 45,000 | 32,700 | 69 |
| After | 70,000 | 32,500 | 68 |

With each validator pinned to two cores, which other work also used, the first rewrite looked worse than
the old code: 18,100 at a load of 75 against 26,400 at 50. A later one made 13,900 at 90. The validators were
getting about 0.8 of a core, so those runs were good only for their timelines.

Letting the coming proposer go on checking while it stores the batch before gave 27,100 and 37,900. The code
that paused it gave 27,400 and 35,200, run side by side. That is within the noise; it stays because it idles less.

## When to refuse

| Option | Outcome |
|---|---|
| A fixed count a node | Right for 4 nodes or for 150, not both. The old rule, kept as the outer bound. |
| A share of a batch alone | Refuses a burst at one node that the next block has room for. Not built. |
| The oldest payment's wait alone | Refuses until the queue is nearly empty, so blocks would run dry. Not built. |
| **Both together** | Built. |

`go test -run - -bench Market -benchtime 1x ./internal/pool` runs 150 pools with a block a second and no
network. One sender makes a tenth of the payments, and in a crowd nine in ten go to five nodes.

| Offered | A block | p99 from acceptance | That sender's part | Checks a payment |
|---|---|---|---|---|
| 30,000, even or crowd | 30,000 | 1.0 s | 10% | 1.00 |
| 90,000 | 65,536 | 5.9 s | 7.0% | 1.00 |
| 90,000, crowd | 65,536 | 12.1 s | 8.5% | 1.00 |

A payment accepted behind a refused nonce waits for its client to resend, which probably explains the last row.

## How long an accepted payment waits

`bench/scenarios/overload.toml` has a p99 of 12 to 18 s, and the suspicion was a pool that admits far too much. Mostly it is
arithmetic: the clock runs from when a payment was due, and 25 s at 60,000 against 42,000 leaves over 10 s of work, wherever it waits.
So a temporary probe timed each accepted copy, from its arrival until its nonce was used. One run each, with the machine at a load of 10 to 20.

| Offered | Refuse beyond | Committed a second | From acceptance: p50; p99 | Refusals |
|---|---|---|---|---|
| 40,000 | Three shares | 40,100 | 1.25; 1.75 s | |
| 60,000 | **Three shares** | 38,900 | 3.75; 13.5 s | 638,000 |
| 60,000 | Three shares, forwarding sixteen when there is room | 42,500 | 2.75; 8.0 s | 449,000 |
| 60,000 | Two shares, the same | 44,900 | 2.75; 9.75 s | 678,000 |
| 60,000 | Three times what blocks lately took, the same | 44,300 | 2.5; 12.25 s | 559,000 |
| 60,000 | Three shares but never a nonce below one held, the same | 38,400 | 3.5; 11.25 s | 599,000 |
| 90,000 | Three shares | 38,800 | 2.75; 36 s | 1,802,000 |

Throughput holds, and the typical accepted payment waits three or four blocks. The tail is probably payments accepted behind a
refused nonce, which wait for the client's resends: it grows with the client's backlog, and a lower limit does not shorten it.
Another run of the second row made 42,400, so the rates differ by about the noise. Nothing was changed: a lower limit
would also refuse sooner after one failed round at the peak rate, and each refusal opens a gap.

## Small batches ran part empty under a backlog

The audit saw blocks 43 to 96% full with `max_batch` 1000. The first guess was that out-of-order nonces were
enough. They are not: in the simulator, 15,000 payments scattered at once over seven nodes filled every block.
Nor did `kestrel scenario` show it (2,000 a second, 300 wallets), probably as its client resends the oldest first and soon.
It takes refusals, and a client that leaves the gaps open for a while, as the audit's does for 5 s.

A node can't tell a payment behind a refused nonce from one whose earlier nonces are at other nodes. The blocked ones
are as near their sender's next nonce as any, so they used up the quota of 402, block after block, until stuck.

The simulator, with five validators, two followers and the audit's way of sending. Each figure is what blocks took, as a
part of what accepted payments with no gap could have filled. One seed each.

| Option | 5 senders, 2,000/s | 50 | 300 | 300, 3,000/s, 500 ms blocks |
|---|---|---|---|---|
| Before | 91% | 63% | 69% | 55% |
| Forward last the senders whose nonce stood still | 82% | 64% | 71% | 79% |
| Never refuse a nonce below one that is held | 95% | 90% | 87% | 73% |
| Sixteen shares after a block with room to spare | 92% | 91% | 93% | 93% |
| The last two together | 100% | 97% | 98% | 96% |
| A quota of at least 65,536 / validators | 96% | 95% | 99% | 100% |
| **The same for the proposer's own clients too** | 100% | 99% | 100% | 100% |

Ranking fails because a sender whose gap has just closed also stood still. Admitting lower nonces
([patch](alternatives/admit-below-held-nonce.patch)) lets one far nonce buy a sender its way past every refusal, and with a cap it
gained little. A quota that follows the last block is always a block late. The floor won: the quota is there to spare the proposer's
link, which does not shrink with the batch. It changes nothing at the default `max_batch`, where the same waste remains possible.
`TestPaymentsBehindAGapLeaveBlocksFull` got 38 payments of 100 without it.

## The deep reset

A reset that carried 9.3 million payments at 30,000 a second had a live p99 of 28.7 s. The guess was that
finalizing them blocked the head. It does not: a profile of a carry of 3.9 million, at 22,000 a second, showed
one core executing them again for 3.4 s, and next to nothing for the index. With the changes above, waits stayed under 1.8 s
through it. So the likely story is that the lost core started a backlog, which the old code could not clear.

The head has executed those batches already. So the final state now takes every account in which the head
differs, less the few batches that the head is ahead. For 3,600 batches of 3,000 that takes 0.11 s, where
executing takes 5.6 s (`BenchmarkReset`). It costs 16 more bytes for each cached change to an account.

With all the changes, four validators with `GOMAXPROCS=2` at 30,000 a second carried 4.4 million payments
with a reset wait of 2.02 s, and a steady p99 of 1.91 s. Two earlier drills missed:

- The one at 22,000 a second ended at 6.75 s, because of the slow node in the table above, 20 s after the reset.
- One at 30,000 a second with all the changes (8.5 million carried) fell behind half a minute *before* its reset,
  as the machine's load rose to 150. It committed about 22,000 a second, and then drained in full batches
  when the load fell. It broke no promise, but ended with 24,031 payments not yet paid.

## The critical path

At 22,000 a second a build took about 100 ms: 21 to order the pool, 15 to execute, 24 for the ledger root
and 10 to save. Two-thirds of the ordering was cache misses on nonces, so the pool now looks them up 128 at a time.
Payment IDs and the receipts root are hashed on all cores. The noise hid what either gained.

Not built: executing beside the signature check, and writing beside the packing. Each would save 10 to 20 ms.

At 3,000 a second ten validators used 0.18 of a core each. Half was signatures, a quarter the HTTP API
(which shrinks with more nodes), and garbage collection did not show. Nothing was cut.

## The same stall at 150 validators

The first run of `scenarios/brief.toml` replayed 1.58 million payments in 0.33 s, and then committed nothing for about 10 s: live p99 12.49 s. Three proposers in a row missed their turns. The shortcut above applied only when the carry held more payments than there are accounts, so with 4 million wallets all 151 nodes read and executed the whole carry at once, on one machine's cores and disk. The threshold had come from the cost of copying a state, but comparing an account is some 30 times cheaper than executing a payment. With the threshold at a sixteenth, the next run carried 1.76 million with a live p99 of 3.19 s. We did not profile what remains. The likely cause is 151 comparisons of 4 million accounts at once, on cores that were already 70% busy. Separate machines bear that out: with the same work on each node's own cores, the live p99 through the reset is no higher than the steady one.
