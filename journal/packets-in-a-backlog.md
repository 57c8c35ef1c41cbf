# Packets in a backlog

## The problem

The reference cluster has 150 validators of 2 vCPUs, and should hold 250,000 payments a second. At `5cf4663c` it committed under 200,000. The median validator's process used one vCPU, so the first guess was that blocks waited for something other than cores. That was mostly wrong.

The debug logs of all nodes gave each height's timeline, and ten machines gave profiles and `top`.

| What they showed | Figures |
|---|---|
| The machines were nearly full | 6 to 25% was idle. The node had about 1.0 vCPU. The test network's tunnel, the kernel and steal had about 0.8. |
| That cost goes largely by packets | The tunnel's process took 0.05 vCPU on a follower, which has a few links, and 0.23 to 0.37 on validators. Each of those received about 1,200 messages a second. |
| About a third of the nodes were far behind in their checks | They had up to 1,500 runs unchecked, and the median node about 15. Votes go straight to all at this size, so collectors played no part. |
| Offers lay on the critical path | 2% of the load is stops and voids, which are offered to proposers. They made most parts large enough for relays. In seven heights whose first part had 0.4 MB or more, it took 170 to 440 ms to reach the median voter, and all later parts waited behind it. |
| A large block counted as a stall | So every node sent heartbeats to all, twice a second. |
| Pulls did not bind | Usually under 20 nodes pulled in a height. |

At 4.7 µs a payment, 250,000 a second need 1.2 vCPUs, on machines that hold two-thirds of the stake.

## What changed

A chain *lags* while its batches leave waiting the runs of a third of the stake that are over half a second old. Only then:

- Beats are at least 4 ms apart for each owner, which is 600 ms among 150. With blocks of a second, sets of up to 40 keep their beats.
- Nodes write to coming proposers a quarter as often.
- A node that has not voted sends no extra heartbeats while the proposer's parts are coming.
- The third part carries the stops and voids, and travels while voters execute the first two. A stop or void that ends something in a listed run still goes with that run's part, so none is overtaken.

After a reset, one slow proposer also lost its round, which cost 1.8 s. It had sent its last part with two others still to execute, on the pace of the first alone. A last part now waits for the ledger as the others do, and lists no more runs if the pace has fallen too far. The runs below were before that change.

## What it gained

These are one run each, offered 250,000, and on different machines. The rates count the 2% of overdrafts. The four changes were not timed apart.

| | Before | After |
|---|---|---|
| Committed a second, in the first 40 s or so | 193,000 | **216,000** |
| In the last 25 s of those | 199,000 | 233,000 |
| From a commit until the median voter begins the next batch | 457 ms | 178 ms |
| Until it has stored that | 1,011 ms | 796 ms |
| Until the next commit | 1,411 ms | 1,271 ms |
| Messages that a node received in a second | 1,200 | 900 |

The second build also had [the door's later work](400000-posts.md), which took the pool's sweeps off the Ledger lane, so some of the gain may be that.

One seed of the simulator had 100 validators, with dear messages and no orders. Offered 1,500 a second, it paid 1,184 before and 1,249 after. At 1,250, which both builds about held, the p99 was 2.58 s before and 2.64 after.

## Why 250,000 is still missed

The slowest machines of the quorum are now what binds. The median voter has stored a batch 360 ms before a quorum has. In the second run, 31 validators fell behind and stayed there, so a quorum needed most of the others, and four of the ten sampled machines were under 7% idle.

| Left | What it costs |
|---|---|
| Signatures | They are a third of the node. Merging a busy sender's keys would save about 4% of it, by reckoning. |
| A snapshot, which is read back twice | It was 6% of the ten seconds that held one, and two blocks then took 1.8 and 1.9 s. |
| A proposer that is behind, and has yet to say `slow` | Two turns in 29 brought an idle block after a second. |
| Copies, from slow owners and from clients that resend | They are 3% of the payments in runs. |
| The largest stakes own most senders | They sent 30 to 73 MB/s, and others 20 to 46. |
