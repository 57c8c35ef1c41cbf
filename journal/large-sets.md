# What broke at 150 and 500 validators

**Problem.** Twelve validators on separate machines held 30,000 payments a second. The same code on 123 saturated near 12,000, and with 492 it stopped committing payments at 3,000. All runs here are single and 12 to 30 s long, on 2-core machines in three regions, with 4 million wallets. A range is over the three regions' clients. The machines' network goes through a tunnel that uses their own cores, so a packet costs about 90 µs, several times what it would on bare hardware.

## The bottleneck, as it moved

| Step | Validators | p99 at 20,000/s | At 30,000/s |
|---|---|---|---|
| Before | 123 | 20 to 30 s | about 12,000 committed |
| 1. Pace forwarding by the size of the set | 145 | 2.2 to 2.3 s | about 17,000 committed |
| 2. Move on to the next proposer when a proposal is due | 145 | 1.75 to 1.84 s | 28,300 committed; p99 5.1 to 5.9 s |
| 3. Parts in 41 KiB pieces, not 8 | 150 | | all committed; p99 2.1 to 2.2 s |

**1. Packets at the proposer.** Voters were two-thirds idle and blocks committed in 200 ms, but proposals came late and small. We guessed at page faults, then at something quadratic in the pool. A CPU profile of a voter showed nothing, since the trouble lasts one second in 150. Sampling each machine's CPU and packet counters every 200 ms, merged with its debug log, did: the coming proposer was receiving 11,000 to 13,000 packets a second, and took up to 870 ms to check 4,096 signatures. Every node flushed to it each 10 ms, a period chosen with 12 nodes. The period is now 0.4 ms a peer, which is 60 ms at 150. At 3,000 a second the p99 did not move (1.32 to 1.35 s before, 1.33 to 1.35 s after).

**2. Proposers in series.** Nodes sent to the next proposer only once they had seen the present one's proposal. One slow machine proposed late, the next had less time and a larger backlog, and so on for good. Meanwhile it received up to 32 MB of backlog, of which it could use a sixth. Now the hand-over comes when the proposal is due, so two proposers work at once, and the quota follows what blocks have really taken. "What the late proposer may hold" used to be judged by arrival time. It is now what was sent to it, or new payments would overtake a backlog.

**3. Packets at every node.** With the proposers fed, every machine was full, yet Kestrel had only 0.85 of the two cores, 64% of it signatures. The rest was the kernel and the tunnel, at about 7,500 packets a second, many of them shards and their acknowledgements. Nobody waits for a part, so it can go through fewer relays.

| Part bytes for each relay; proposer's patience; block interval | p99 at 30,000/s |
|---|---|
| 24 KiB; 400 ms; 1 s | 2.48 to 2.55 s |
| 24 KiB; 100 ms; 1 s | 3.35 to 4.50 s |
| 24 KiB; 100 ms; 500 ms | 2.18 to 4.75 s |
| 41 KiB; 100 ms; 1 s | 1.99 to 2.08 s |
| **41 KiB; 250 ms; 1 s** | 2.12 to 2.24 s |
| 67 KiB; 250 ms; 1 s | 2.14 to 2.28 s |

Which slow machines draw a turn differs by run, so only the step from 24 to 41 KiB is clear. The patience was set between the two tried. The size is a bound on one relay's burst, 12 MB, so it falls back to 12 KiB at 500 validators.

The first draft of this collapsed the cluster. A relay worked out the least number of shards from its own count of peers, which was one or two more than the source's, and refused. Every voter then pulled the whole batch from the proposer, which reached 2 GB of memory. The simulator's small sets had not noticed. The relay now allows for a source that sees a third as many peers.

The price is worked out, not run. If 49 of 149 relays withhold at random, 3.7% of parts fail at 16 shards, against 0.2% at 40, so about 70% of the largest batches would be pulled whole, against 7%. With a fifth withholding it is 2%. A Byzantine streamer can also make each relay send about 195 MB a height, up from 78.

A review of step 2 in the simulator found two more faults. Past saturation, payments over the late proposer's quota reached the next one ahead of older leftovers, and the longest wait rose from 3.35 to 8.9 s; nothing is now sent ahead while the quota is used up. And a stand-in that also had the next turn dropped what was sent ahead, and proposed an empty block.

Not tried: a code that needs two-thirds of the shards, not half. It would save a quarter of the bytes, but the cost here was packets, and it changes the wire format.

## Held for longer

Those runs were short, and flattered it. At `d0b5258` a 12 s step at 30,000 a second had a p99 of 1.91 s, but 75 s had 2.94 s, and 80 s with other keys 2.21 s. Every few seconds the longest wait jumps from 1.7 s to between 2 and 3, probably at a slow machine's turn. The cluster saturates at 29,000 to 33,000, so each such backlog takes several blocks to clear. For the same reason a region cut off for 10 s costs a p99 of 7.15 s here, where twelve validators with cores to spare had 2.3 to 4.9 s. We stopped there. What is left is signatures, which every node must check, and packets; [spreading by origin](how-payments-travel.md) halves the bytes but fails on crowds.

## Five hundred

Four validators to a machine each exchange two votes a block with 499 others: about 24,000 packets a second for the machine, which alone fills it. At a block a second, empty blocks took 0.5 s and full ones stopped. Rounds failed for 40 s on end with no proposal seen, after step 2 as well. That showed three real weaknesses:

| Seen | Change |
|---|---|
| Every starved proposer took just over the 1 s timeout, and only one round in four is much longer | Wait up to 1.5 s more while its parts keep coming. A Byzantine proposer could already get that by withholding shards. |
| Batches shrank only after a proposal that was seen, and the last check of signatures never shrank | Shrink both after any round that fails with its proposer present. |
| A stall sent heartbeats every 500 ms, and slow shards set off pulls after 350 ms, each adding to the load | Both waits grow with the set. |

With those and a block every 2 s, 500 validators hold 3,000 a second through a reset; [performance](../docs/performance.md) has the figures. The fix for a block a second is to gather votes at a few nodes and send out certificates. It was not built: votes also carry the status that presence, the carry's pace and the cut-off rule rely on, and it adds a hop to each phase at 150.

Votes were [gathered later](gathering-votes.md), and 500 then [ran on separate machines](starting-a-large-set.md).

## A run that measured nothing

The first run with a fifth of the stake killed gave the same figures as no fault at all. The check's own line said that it had questioned 151 nodes: the script's kill had never fired. It was run again.

Two runs of the full case at `478f514` were also lost unread, with the machines that they ran on. They were made again at `d0b5258`.
