# The Ledger lane, and the time between two blocks

## The problem

The target is 600,000 payments a second on machines of 8 cores, and 250,000 on machines of 2. The Ledger lane took about 1 µs for an order, and rests during the votes, so it left no room at 600,000. Orders and the shared array of accounts had never been profiled in a node at a high rate.

## How it was measured

One real validator ran beside a second that was patched to cut runs of 3,000 from a file of signed payments, in place of all the other owners. So the first paid what a member of a large set pays, less its share of posts and of links. Senders were spread evenly over 4 million wallets, and 1,000 sampled accounts were right after every run. The machine was a shared Zen 5, where one build took from 2.7 to 3.8 µs as other work came and went. The builds ran in turn.

| µs for a payment | `10d83d2` | Before | After | Target |
|---|---|---|---|---|
| CPU by nonces, at 250,000 a second on 2 cores | 2.89, 3.14, 3.07 | 3.16, 3.01, 2.66 | **3.30, 2.81, 2.99** | 2.7 |
| The same by orders | | 3.37, 3.72, 3.74 | **3.45, 2.94, 3.05** | 2.7 |
| CPU by nonces with AVX-512 and no IFMA, at 150,000 | | 6.49, 7.36, 7.26 | 4.77, 5.07, 5.19 | 8.5 |
| With AVX2, at 120,000 | | 11.64, 11.84, 11.17 | 7.94, 8.33, 8.14 | 8.5 |
| The lane's time, by orders at 600,000 on 4 cores | | 1.09, 1.24, 1.14 | 0.51, 0.51, 0.53 | 0.5 |
| CPU in those runs | | 3.64, 3.28, 3.82 | 3.46, 3.34, 3.44 | |

Two guesses were wrong. The features since `10d83d2` had cost nothing that these runs can show. And the Final lane does not execute blocks again: it applies the head's changes, in 0.01 µs a payment.

**The CPU for a nonce payment did not fall, and misses its target.** The roofline is about 1.35 µs. Signatures take 1.5 µs against a floor of 0.9, and their square roots are near the multiplier's limit. Hashing takes about 0.4 µs and unpacking 0.15, and nothing else takes over 0.2. [The verifier without IFMA](lanes-without-ifma.md#products-through-floats) has its own entry.

## The lane

Only the entering of a payment depends on the payments before it.

| Change | Why |
|---|---|
| Idle cores look up accounts and orders, 2,048 payments at a time | That was over half of the lane. The lane does a stretch itself if no core has begun it, so a full machine loses nothing. |
| A part is hashed and written while the next is executed | The hash of the body is serial, and the write waits for the disk. Both end within the same call, so nothing races with another batch. |
| The queries for orders stay on the stack, and links keep their larger buffers | Garbage fell from 930 to 520 bytes for an order. |

These were not timed apart.

## The time between two blocks

On 150 machines of 2 cores, 200,000 a second committed 150,000, with half of each machine idle. With a backlog, a block took 1.3 s and held only two or three parts. A proposer streamed for 400 ms from the round's start, and that time went before it had executed anything:

| Where it went | Mend |
|---|---|
| After a block, each run with one skipped payment was looked up whole. On 12 machines that was 1.5 s in 10. | A draft says which payments it skipped. |
| After a batch that came whole, all the backlog's runs were, for 1.1 s. The next proposer then missed its turn, which brought another such batch. | Only the oldest runs are. |
| Each order that had entered cost a binary search, with a cache miss at every step. | A window's searches take their steps together. |
| Later runs were being checked on both cores. The first part took 350 to 390 ms, and the second 100. | A late block has the cores first. |
| The 400 ms were fixed. | A proposer streams for up to 700 ms, and stops sooner if its own pace says that it would propose after 1 s. |

These and the lane's changes ran together on 12 machines of 8 cores, along with a faster door. The rate that held went from 300,000 a second with waits of 2.5 to 3 s, to 450,000 with a p99 of 1.55 s. Each is one run. The next limit was the pruning of the pool, which was also on the lane.

That run showed one more cost. The first proof of a receipt in each batch read and hashed the whole batch, which made a third of a validator's garbage. A new batch now keeps one level of the tree that sealed it.

## Nodes that are not in step

- A node fetched 600,000 payments ahead, which at this rate is one batch, so it waited for each in turn. It now fetches at least four. After a pause of 8 s at 400,000 a second, a node on 4 cores was level in 7 s. The old window was not timed.
- In that run it also pulled every run of each new batch from the proposer, since it keeps none while far behind. It no longer does.
- Followers were sent 161 bytes a payment, which is 770 Mbit/s at 600,000. A plea now says how many accounts the follower has seen anchored, and it is sent the compact form. An older build says nothing, and gets whole bodies. A reserve is sent runs, so it asks for no batches.
- [A validator with slow cores](passing-over.md#slow-cores) is passed over.

## The table of orders

The default table lasts 28 s at 600,000 orders a second, which is over five times the longest wait that the target allows, and takes 480 MB. So it stays. A carry keeps its batches, so a reset uses none of that time. These runs did not fill it; [the benchmark](orders-in-the-ledger.md#costs) does.

## Worked out, and not built

| Idea | Why not |
|---|---|
| Owners send each point's x, so that nobody takes a square root | It saves about 0.5 µs, and adds 64 bytes to 85. That is 715 Mbit/s at 600,000. |
| Sort a sum's points by digit, and add them in registers | About 12% fewer additions, each 12% shorter. Sorting takes a third of that back, which leaves 6% of a node. |
| Affine additions that share an inversion | About 7% of a node, but the formulas fail on equal points, which a payer can choose. |
