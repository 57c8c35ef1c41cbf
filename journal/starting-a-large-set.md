# Starting a large set

**Problem.** At `d42cbc8`, 600 validators on 150 machines made no block in two minutes, and a node with 449 peers down used half a core. Dialling was blamed. It was one of four causes, and not the worst.
Each was work that grows with the links that are missing, and that takes the CPU needed to make them.

| Cause | How it showed | Change | By itself |
|---|---|---|---|
| Each unlinked peer was dialled more than once a second | 30 of 600 real nodes up, on one machine: dials were 63% of a node's profile | Dials take turns: 200 first tries and 100 further ones a second | Over 700 dials a second, worked out, become 100 |
| A stall sent every heartbeat over every link, in an envelope for every unlinked validator | 60 of 250 up, in the overlay's test | Spare hops have a budget | 59 probes a node in half a second become at most 4. With a quarter of the links among 80 missing, 4,388 hops a node for a heartbeat become 830. |
| A starting node asked every unready peer for its survey every 400 ms | 175 messages a second with 29 links, after the first two changes | The gap grows by 2.5 ms for each peer asked | At 500, 1,250 questions a second become 400 |
| Envelopes were multiplied on their way to nodes that were still linking | 500 machines; below | Few addressees pass an envelope on, and a starting node is left alone | The first block after 11 s, and not 115 |

With all four, a node among 30 of 600 uses 0.07 core where it used 0.14, in two runs each on a shared machine, over loopback.

## On 500 machines

These are single runs, on machines of one core in three regions, with a million wallets and 3,000 payments a second through a reset. The released code was not run there.

| | The first three changes | All four |
|---|---|---|
| From the first node's start to the first block | 115 s | 11 s |
| Until the last node had it | 140 s | 13 s |
| Links dropped before then, counted at both ends | 3,527 | 723 |
| Messages sent by then, at a few nodes looked at | over 140,000 | about 13,000, by the fifth block |
| Steady p99, in the worst region | 2.60 s, with nodes still catching up | 1.64 s |
| Reset wait | 1.63 s | 1.63 s |

I had expected the first three to be enough. In the first run the node that I watched had all its links within 21 s, yet went on sending 1,800 envelopes a second, of about 5 KB, for over a minute. Some machines were too full to answer a request for metrics.
An allocation profile showed the overlay; the rest is from reading it. A relay delivers to the addressees that it is linked to, and each of those then tried to reach all that it had missed. That is hundreds of copies for each node that is slowest to link, and the backlog stayed valid for a stamp's life of a minute.

- **An addressee passes an envelope on with a chance of four in the number already served.** A link that the relay chose as a known way is left out of that list, so it always does. With four or fewer served nothing changes.
- **For 12 ms a validator, or 6 s at 500, a node that starts seals no envelope, and gets none over a new link.** So it never becomes indirect to anyone merely by being slow to link. A validator behind NAT pays that once at each start: 1.8 s at 150, where it was 1 s.

The two went in together, so their gains are not known apart. In a test of 60 nodes the first gained nothing, since few are served there.

## Choices

- **A rate for dials, and no limit on how many are open.** A link takes four round trips, so 32 at a time would add about 2 s to a power cut at 150, and dead addresses would hold the places.
- **Two queues.** In one, a newcomer or a lost link would wait behind every dead seat.
- **A budget for spare hops, and no cap on their number.** A hop's cost depends on how many addressees it may lead to. Small sets stay within the budget. The price is that a large set short of many links finds its one honest way by chance, over several heartbeats, and not at once. That case was not run.

## Left

At 500 a validator sends 1.3 MB a second, and the busiest nearly 8. Checking others' bulletins is 17% of its CPU. A thousand were not run on machines.
