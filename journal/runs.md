# Runs: no single funnel

**Problem.** With a fast verifier the proposer became the limit. At 80,000 payments a second its machine used 1.3 to 1.8 of two cores while the voters' were half idle, and a block's stages ran in series: build, arrive, check, execute. [Spreading by origin](how-payments-travel.md) had halved the bytes, but failed when five nodes took most clients.

## The roofline

Worked out for 200,000 a second on 150 machines with 1 Gbit/s, where a packet of up to 60 KB costs 90 µs.

| Limit | Floor | Through the proposer | Runs |
|---|---|---|---|
| Bytes that a validator sends, a payment | 80, the compact form | 340 measured | 80, or 160 through relays |
| The proposer's link, a block | nothing | 32 MB in, 64 MB out: 0.5 s | about 600 names to 149 peers: 5 MB |
| Packets that a validator receives a second | 270 | about 800 | 600, or 0.3 µs a payment; as many are sent |
| Left to do when the batch is due | the root and a sync | pick, execute, root and sync, and then the same at the voters | an eighth of the picking and executing, the root and a sync, once |

Packets decide how often runs leave. Only the last before a batch is due affects the p99, so there are four at uneven gaps, and the last gap is the shortest: a run that misses then costs 130 ms and not 250.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does the proposer give the order? | A bit for each payment of a run; each part is then sorted by nonce. | A pointer for each payment is about 1.2 bytes, since busy senders' nonces are scattered: 36 MB a block from the proposer, or a second hop. A rule with no bits would make the pool's rations part of the protocol. |
| When does a voter work out the root? | At the last part, beside the proposer. The proposal only names the result. | Waiting for the proposal's header puts two roots and two syncs in series, at about 0.1 s each. A hostile proposer gains nothing: whatever its parts say, what comes of them is a valid batch. |
| When does streaming begin? | Once the parent has committed. | [Drafting on an uncommitted parent](alternatives/draft-on-uncommitted-parent.patch) gains about 0.3 s of slack, but the pool would have to guess at two heads. |
| How does a busy origin use relays? | The half-rate code that shards already use. | Runs forwarded whole halve those bytes. But one hostile relay in five then opens a gap in every busy sender's nonces, and an origin can't tell, since the relay echoes to it. |
| How is a run named? | By 16 bytes of its hash. | With numbers, an origin could give two runs one name. As it is, equivocating is only sending more runs. |
| How does the proposer know that a quorum holds a run? | It doesn't. Voters that lack one say so, and it sends the run through relays once over a third do. | Acknowledgements add a hop to every block, and 600 packets a second at the proposer. |
| What bounds a hostile origin? | Room by stake, which comes back only as its payments commit. | A rate by stake alone would refuse the public node with little stake and most clients. |
| Quiet origins, and 1,000 seats? | They forward to the proposer, as before. A run needs 32 payments, or 1,428 at 1,000 seats. | Aggregators add a hop and a role, and the proposer already is one. |

## Beside the proposer's stream

12 validators with `GOMAXPROCS=2` on one 32-core machine, 80 ms round trips, 500,000 wallets and 60,000 a second for 14 to 20 s. The old design is `3804f68`, kept as a [patch](alternatives/payments-streamed-by-proposer.patch), with the same verifier and ledger. Each figure is one run, and other work kept the machine at a load of 58 to 85. So the bytes are sound, the CPU is a fair comparison, and the waits are rough.

| Traffic | p99, old; runs | Bytes a payment, median | Most MB/s sent by one | Cores, median (most) |
|---|---|---|---|---|
| Even | 1.60; 1.90 s | 300; 86 | 39.0; 5.5 | 0.51 (0.58); 0.37 (0.38) |
| One sender makes a tenth | 1.89; 1.47 s | 326; 84 | 34.6; 5.8 | 0.47 (0.54); 0.39 (0.40) |
| Most clients on five nodes | 4.30; 1.45 s | 286; 10 | 35.2; 11.9 | 0.39 (0.61); 0.29 (0.45) |
| A fifth of the stake is hostile | 15.9; 3.58 s | 443; 113 | 35.1; 7.0 | 0.47 (0.57); 0.40 (0.41) |
| 30,000 a second, and 32% of the stake is cut off for 10 s | 4.49; 2.21 s | 331; 114 | 21.0; 4.0 | 0.30 (0.34); 0.24 (0.25) |

The old design won the even row's p99. It was not run again; six validators with runs had 1.38 s at 150,000 a second on a calmer machine. Five of twelve nodes is too mild a crowd for relays, so that row went straight to all. With every client on one node, its runs went through relays and nobody pulled any, but its API took only about 55,000 a second, and clogged: the p99 was 15 s. The hostile validators wasted their turns, relayed nothing and answered no pull, but that seed spread no hostile runs.

Those were measured in the simulator, with 20 validators and 35 to 70 ms a hop (`runs_test.go`). With a fifth of the relays silent, a block commits 250 ms after it is due. A last run that is shown to the proposer alone makes that 455 ms, with no round lost.

## What each later change gained

| Change | Gain |
|---|---|
| A radix sort of each part | Lining parts up fell from 5.7% of a voter's CPU to 2.8%, at 150,000 a second. |
| Reading the table of seen nonces 64 buckets at a time | 2.9% to 1.6% |
| Pruning runs by what the batch picked, not by asking the ledger | 2.7% to under 0.5% |
| Between quick blocks, forwarding at once and to the next proposer too | The p99 from the origin to the commit fell from 550 to 512 ms, with 150 simulated validators at 3,000 a second. With 10 it gained nothing. |
| One write for 56 KB of TLS records, not one for each 16 KB | Not measured by itself. It takes a 45 KB run from three packets to one. |

## What went wrong

- A sender that used both a busy and a quiet node would have got a few payments a block. The proposer put off each forwarded payment until the ledger reached its nonce, though the earlier ones were in runs.
- Sorting a part by nonce broke the pool's guess at which overdrafts can pay, since a credit may now come first. The guess counts all of a part's money before it picks any.
- A review found three ways for one seat to do harm. A run sent again under the proposer's name got the proposer barred for the origin's forgery. 8,000 tiny runs hid all others from a turn. And parts planted for the next height outlived a new draw of proposers.

## What remains

- A hostile origin can add 0.2 s to every block, by paying for one payment that only the proposer sees in time. Signed runs would let proposers learn to name that origin's runs early or not at all.
- A client that posts the same payments to every origin within one gap has each spread 150 times. They are checked once, but sent and unpacked each time.
- With no least time between blocks, the batch still takes two hops at 150 validators. The coming proposer could spread most of it as its own run, which we reckon would take 60 ms off the p99.
