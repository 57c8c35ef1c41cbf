# How payments travel

This is the first choice, among three designs. [runs.md](runs.md) has the hybrid that replaced it.

**Problem.** At 30,000 payments a second, one batch spread at proposal time could not keep up. Runs here are single and short: 12 validators on separate 2-core machines, in three regions with round trips of 70, 80 and 140 ms, with 4 million wallets and uneven traffic. A range is over the three regions' clients.

We had guessed that TCP was at fault, since the links showed 4 to 7% of bytes retransmitted. The debug timeline of a block of 33,000 said otherwise: every stage was in series, and grew with the batch.

| Stage | One batch | Parts streamed ahead |
|---|---|---|
| Proposer checks, builds and stores | 180 to 300 ms | 100 to 230 ms |
| Shards reach a voter | 230 ms | 90 ms |
| Voter checks signatures | 300 ms | 55 ms |
| Voter executes and stores | 110 to 140 ms | the same |
| Due to committed | about 1.05 s | 0.42 to 0.59 s |

A cycle of over a second makes the next batch larger, which is a collapse.

## The three designs

| Design | p99 at 3,000/s | p99 at 30,000/s | Code |
|---|---|---|---|
| A. One batch at proposal time | 1.27 to 1.31 s | Fell behind: 66 to 71 s. Clients' unbounded resends, since capped, made it worse. | [patch](alternatives/payments-single-batch.patch) |
| **B. The coming proposer streams parts** | 1.25 to 1.30 s ¹ | 1.69 to 1.75 s | about 400 lines more |
| C. Each validator spreads its own, named by hash | 1.28 to 1.34 s ¹ | 1.66 to 1.72 s | [patch](alternatives/payments-spread-by-origin.patch), 250 lines with no bounds yet |

¹ Over only the first 3 s.

B and C tie on waiting, so the costs decide. On 30 one-core machines at 3,000 a second with no wait between blocks, B used 0.19 core and sent 1.16 MB/s a validator; C used 0.30 core and sent 0.64 MB/s. C halves the bytes because nothing is erasure-coded, but every node sends every peer a message each period, so its CPU grows with the square of the set. And with most clients on five nodes, each of the five would have to send 5,400 × 160 bytes to 149 peers a second, 129 MB/s, which is more than its link (worked out; the run is below). B spreads through relays whoever the clients use. We kept B.

None of the three touches the reset: a batch is the same bytes however it travelled, and the carry names batches.

## Parts are a dictionary, not the batch

The batch could have been the parts laid end to end. Then the proposer must fix an order before its parent is committed, and can't use a part whose nonces have gaps. Pointing into the parts costs about a byte a payment, lets the order be chosen last, and leaves validity exactly as it was: a node without a part pulls the batch.

Parts were first named by their Merkle root alone. Two proposers in a row streamed the same leftover payments, got the same root, and nodes filed the second under the first's height and then dropped it. A test that forbade pulls found it.

## Uneven traffic and a failing proposer

24 validators on separate 2-core machines in the three regions, 30,000 payments a second, a tenth of them from one sender. Both patches were applied to `d0b5258`. Each figure is a p99 over all three clients, and the designs took turns.

| | A. One batch | B. Parts ahead | C. By origin |
|---|---|---|---|
| Before the fault, five runs | 2.81 to 4.67 s ² | 1.59 to 1.68 s ² | 1.63 to 1.70 s |
| The largest validator hangs as its turn begins; the 18 s around it, two runs | 8.88 s ³ | 4.33, 4.58 s | 3.33, 3.33 s |
| Cores a validator | 0.75 | 0.85 | 0.91 |
| MB/s sent a validator | 9.7 | 10.5 | 4.8 |

² In four of the five. The fifth had 5.10 s for A and 4.88 s for B, because the hang that ended the phase caught its last payments.

³ In the other run A was so far behind that the turn came only as the load ended. It had 7.10 s with no help from the hang.

C recovers a second sooner. Both lose 2 s to the round. But C's stand-in already holds every payment and proposed 33,000, while B's had to be sent them again and proposed 8,500. Once a hung validator has been silent for 2.5 s its turns cost nothing in B: the round fails while the block is not yet due.

The first three rounds of this hung the validator at a fixed time, with new keys for each run. They gave B 4.84, 5.55 and 1.67 s, and C 1.82, 1.75 and 3.45 s, and we nearly concluded that C hardly notices a hang. A debug run showed that the figure says only whether the validator drew a turn in its first 2.5 s of silence. So the table's runs share one order of proposers, and the hang waits for a height.

Then B and C ran on 150 machines, once each for 20 to 80 s, at 30,000 a second:

| Traffic | B | C |
|---|---|---|
| One sender makes a tenth | 2.21 s; 10 MB/s a validator | 1.86 s; 5.1 MB/s |
| Nine payments in ten go to five nodes | 1.94 s; the busiest sent 13 MB/s | Fell behind, to 24,300 a second; the busiest sent 98 MB/s. 103,636 were unpaid when the run ended, 8 s after the load. |

We had expected C's all-to-all parcels to sink it at 150, and they did not: on spread traffic it sends half the bytes, and waits no longer. It may wait less, but its run was a quarter as long, and B's own runs at this rate range from 1.91 to 2.94 s. The crowd sank it, as worked out above. A few public nodes taking most clients is how such a chain is really used, and C has no bounds against hostile peers yet, so B stays. The best of both would be C with relays for any node that has more than its share. [That came later](runs.md). A was not run at 150, having lost at 24.

An earlier attempt, on 30 one-core machines, is void. Its single 2-core client fell over a minute behind, so each run's load spilled into the next run's chain. The checker then reported two blocks at one height, as it should when it is shown two chains.

## Seats with nobody in them

A relay refuses a shard that is too large a share of the whole, or one liar could make every node send megabytes to all. "Too large" was judged from the size of the set. In the 800-block run on 30 machines, waits doubled before the deadline, once the flood had put 121 absent keys in the set: proposers could find only 28 relays, and the rule asked for 40 or more. `bench/scenarios/steady-empty-seats.toml` shows it on one machine, with a p99 of 1.66 s before the rule counted only linked peers and 1.26 s after (one run each). No check had failed, because pulls hid it.
