# The cost of a pass

**Problem.** The simulated test of 1,000 validators took 15 minutes before collectors and measured waits, and afterwards did not end in 40. The simulator runs the real node, so the same work was being done on each of 150 real machines.

The first guess was that probes of distance were half of the passes. Counting what began each pass showed something else. Among 160 idle validators a node made 370 passes a second and got under 100 messages, and among 64 it made 80.

## What was found

| Cause | Cure | What it gained by itself |
|---|---|---|
| A node always pulls the next commit and the next entry of the anchor's log. With no source, each request looked again after 20 µs for each peer, and woke the loop for that. The two were out of step, so each woke the other for ever. | Both ask a census first. Other requests look again at the same moments. | Among 160, 90 passes a second for 370. These pulls had been 13% of the profile. |
| Each pass walked all peers to ask who has saved the reset, who is warm, who warns of voids, who is indirect and who asks for the anchor's news. | `peers.Census` keeps the answer, and looks only at the peers that changed. The tally of votes keeps its stake by stage. | With the row above and the one below, 37 CPU-seconds for 85 among 160. |
| Collectors were chosen ten times a second, each time with a sort of all validators and a map lookup for each rank. | The sites are kept until a first trip, a lost link, a new set or a second has passed. | From 7% of the larger profile to 5% of the smaller |
| Start-up's looks, the owner's count of its quorum and the search for overdue statuses walked all peers by the clock. | Each skips while its last result must still hold. | 109 CPU-seconds for 115 among 300 |
| Every validator was measured three times in a row. | Only possible collectors are. The rest get a second trip at half the pace. | A block among 150 costs 67 messages for 83. |
| For a fork's first two blocks each node said that it was spared nothing, sent its status again at each height, and then took that back. Peers sent straight for one block more. | Senders go straight by their own rule, and nobody says anything. | A reset among 200 costs a node 6.7 messages for each peer, where it was 10.7 among 160. |
| Each first report of a fork walked all reporters, to forget silent guests. | Only a guest's report does, or each 64th. | It had been 27% of a reset among 1,000. |
| Each vote from a collector made a whole message, two copies of its claim, and three searches of its voter's last sixteen. Each peer kept an empty map of a kilobyte. | One message serves a bundle, and a search stops at the first older vote. | 95 CPU-seconds for 109 among 300. A third less is allocated. |

The single figures are from a busy machine, so small differences mean little.

The reset's cure has a price. The block after the first two now goes by way of collectors, which is a hop more. Where all simulated validators are 35 to 70 ms apart, the fresh batch came 715 ms after the deadline, where it had been 622. Inside a real site that hop is a millisecond or two.

The changed draws also showed that a proposer sent its shards twice to a collector that listened to it as well, and `TestABatchCrossesToEachSiteOnce` failed. It now sends one copy.

## In all

The same script of seven blocks and a reset, on one core of an idle machine. The old and new builds alternated. The new one lacked the last two rows above.

| Validators | Before, in seconds | After |
|---|---|---|
| 150 | 31; two more runs were lost with the row below | 16, 23, 17 |
| 300 | 129; two more runs were stopped at 130 | 60, 69, 63 |

With all rows, the test of 1,000 passed with its limits unchanged, and with passes that take no simulated time. A block cost each node 132 messages, and the fresh batch came 927 ms after the deadline. **It took 998 CPU-seconds on one core, and the aim was 720.** That machine was overloaded, and took about 1.7 times as long as the idle one for 300 validators. The test keeps 6.3 GB, and its process grows to the limit of 16 GiB.

## What did not pay, and what is left

- Huge pages for the simulator's whole heap saved 12% among 200. That needed a trick with the allocator, and was left out.
- The profile is now flat, and mostly misses of the cache. Each node takes two votes and a status of every other for each block, and that is the work itself.
- About two fifths of the test is the start, in which each pair exchanges about ten messages. Five are surveys that are asked again while no peer can vouch yet. Skipping those would touch the rules for a lost signing record, and was not tried.
