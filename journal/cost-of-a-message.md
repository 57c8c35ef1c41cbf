# What a message costs the whole machine

**Problem.** At 140,000 payments a second a reference machine used 1.3 of its 2 cores, and only 0.8 was Kestrel's. To reach 200,000, each payment must cost a sixth less of the machine, and each further one 3.5 µs of Kestrel and not 4.4.
This entry covers what lies outside the pool. **It did not find that 0.9 µs.** It found that the largest cost that can be avoided is the number of messages.

## The roofline for a payment

Six nodes on two-core machines at 100,000 a second, with 4 million wallets and the pool of `d42cbc8`; 15 s of profile from each, added up. The floors are those of [signatures](signatures-in-lanes.md) and [the ledger](ledger-speed.md), for a core whose other thread is idle.

| Work | µs | Floor |
|---|---|---|
| Signatures | 2.58 | 0.92 |
| Executing | 0.48 | 0.10 |
| Hashing the ledger; the body and receipts | 0.37; 0.28 | 0.30 together |
| Unpacking | 0.18 | |
| Moving the head and the final state; writing | 0.07; 0.10 | 0.21 together |
| History | 0.30 | |
| The collector's own threads; the scheduler | 0.11; 0.14 | |
| Links | 0.32 | |
| The pool and spreading | 0.92 | |
| The API, for a sixth of the payments; at 150 nodes it is a twenty-fifth of this | 1.63 | |

Signatures are the worst gap. The same code takes 1.3 µs on the development machine, so half of the figure is [the shared cores](cpu-per-payment.md) or small lots. No other row outside the pool has more than 0.4 µs to give, and each has been worked over once.

On 150 machines, in one run of an early build of the owners' path at about 190,000 a second, Kestrel took 0.97 core. Signatures were 44% of that, links 8%, the loop 6% and history 3%.

## The roofline for messages

One two-core reference machine had 150 links to meshes on 30 others, in three regions. Every link carried two votes a second each way, and runs. Nothing was checked or executed, and a step was a spin of 35 µs.
Cores are the whole machine's, with the network's tunnel. *Idle* is three turns of 6 s, in a fixed order, one of them with CUBIC. *Busy* is four turns in a shuffled order, beside work that takes 1.3 cores, which is subtracted; the machine was then at times full, so those are rough.

| Runs a second to each peer | Packets in, a second | Idle | Of which the process | Busy |
|---|---|---|---|---|
| None | 470 | 0.15 to 0.16 | 0.04 | 0.05 to 0.17 |
| 5, of 340 bytes, as at 3,000 payments a second | 1,580 | 0.49 to 0.53 | 0.15 | |
| 5, of 23 KB, as at 200,000 | 1,750 | 0.63 to 0.68 | 0.19 | 0.39 to 0.60 |
| 3, with the same bytes | 1,320 | 0.41 to 0.50 | 0.13 | |
| 5, of which 2 leave in one write with a vote | 1,330 | 0.47 to 0.48 | 0.15 | 0.34 to 0.38 |
| 5, on the same tick of every node's clock | 1,750 | | | 0.30 to 0.45 |
| 5, with `TCP_QUICKACK` turned off after each read | 1,700 | 0.51 to 0.59 | 0.18 | 0.43 to 0.58 |

**One message a second to every peer costs about 0.07 core, almost whatever its size.** Seventeen megabytes a second add only 0.14. Two-thirds of the cost is outside the process, where nothing but fewer packets helps.
Two in five packets are bare acknowledgements. Linux holds one back for 40 ms or a round trip, which is shorter than the wait for the next message, and no socket option lengthens that. CUBIC cost the same as BBR.

## What each change gains

| Change | By itself |
|---|---|
| All that one step has for a peer leaves in one write | It makes the fifth row possible: 420 fewer packets a second each way and 0.17 core, if runs are cut in the steps that vote. Otherwise it gains only where a step sends a peer two messages. |
| A message for later blocks wakes the loop no sooner than 5 ms after its last step | 975 steps a second become 464, in four alternating runs of `BenchmarkValidatorTraffic`. The links' own CPU did not move: 0.115 core in both. A real step took about 60 µs at 500 validators, which would make it 0.03 core. That was not run with real nodes. |
| Batches' bodies are sized for the recent peak | Near the limit, batches swung between 33,000 and 300,000, so few fitted an earlier one's memory: making room took 2.5% of the CPU, against 0.1% in a steady run. With those sizes played on one store, a payment allocates 221 to 239 bytes and not 333 to 351, in three runs; steady sizes take 146 in both. Its CPU fell by 1 to 2%, which is within the noise. It was not run on the cluster. |

[A timer for all messages](peer-links.md) was dropped earlier because it slowed every hop. This one holds no vote, and no run that finds the loop idle.

## What was not taken

| Idea | Result |
|---|---|
| Weights of 63 bits in a batch of signatures ([patch](alternatives/lanes-short-weights.patch)) | 40 additions and not 48. In three alternating runs on a shared machine, lots of 2,048 took 1.21 to 1.25 µs against 1.29 to 1.45, and lots of 8,192 took 1.13 to 1.17 against 1.19 to 1.33. A forged batch would pass one node with a chance of 2⁻⁶³ and not 2⁻¹²⁷. That seemed too much to give for 3% of a node's CPU. |
| Turning quick acknowledgements off | It saved 3% of the packets. Its seeming gain when idle did not show in the shuffled turns. |
| Passing runs through a dozen relays, which bundle them | Worked out: about 25 messages for each tick and not 149, or 0.3 core less, for one more hop and relays that can withhold. It is the next step if packets still bind. |
