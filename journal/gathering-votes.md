# Gathering votes in a large set

**Problem.** With 500 validators, four to a machine, votes alone were 24,000 packets a second and blocks needed 2 s ([large-sets.md](large-sets.md)). At 1,000 each node would send 2,000 messages a block, and take as many.

| Option | Messages a node a block, at 1,000 | What else |
|---|---|---|
| Straight to all | 2,000 | |
| A few collectors send certificates | about 35 for most nodes | Statuses ride on votes, and presence, the cut-off rule, the carry's pace, wishes and the rule on absent joiners all read everyone's. They would need a second carrier, and a collector's word on them can't be trusted: it could make a proposer seem gone. Not built. |
| A grid, where each node relays for its row | about 130 | Tiny seats would relay as much as large ones. Not built. |
| **Collectors pass on signed statuses and votes, in bundles** | 132, counted in the simulator | Every node still verifies and decodes everyone's, about 1.4 MB a block. No other rule changed. |

The cost that mattered was packets, not bytes or signatures: 2,000 signatures take 3 ms in lanes.

Collectors are drawn evenly from the 256 largest seats. Drawn by stake, a validator with 27% would serve 69 of the 256 places, or 190 MB in each phase.

## What the simulator showed

| Validators | Messages a node a block | Fresh batch after a deadline |
|---|---|---|
| 300 | 126 | 0.85 s |
| 1,000 | 132 | 0.84 s |

Those are single runs with a delay of 35 to 70 ms, and the simulator's cores and links cost nothing.

A wrong guess: a third of the collectors being mute was expected to force the fallback at every height, since a quorum then needs every honest vote and a tenth of the paths are cut. It never did in 12 blocks. One node that hears everyone makes the certificate, and the others pull it. The test now also drops every bundle.

A profile at 300 found that the deciding loop looked through all its peers three times after every message: for a round's proposal (22% of the run), for peers far ahead (18%), and for the anchor's entries. Each now looks only when something has been claimed, or at most every 20 µs times the number of peers. The two lines that remove the first two were not timed apart; with all three the run went from over 100 s to 50 s, though its script was also shortened.

Three other things sent a message between every pair, and were slowed for large sets: the pings of idle links, the pings that measure the round trip, and telling silent peers that they are not heard.
