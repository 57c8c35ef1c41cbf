# Measuring the worst final wait

Users may act only on `final`. The old `final_p99_s` was over a whole run and left out rolled-back payments, so a stall of 6 s in 1,000 did not show. [measuring.md](../docs/measuring.md#the-figures) defines the new figure. The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Choice | Passed over |
|---|---|---|
| What does an outage excuse? | A wait starts again at its end, and the wait before it counts if that was longer. | Counting only from its end would let a later outage hide an earlier stall. |
| When does a client know? | At the first of three event streams | A waiting call for each payment would be a load of its own. A sample makes such calls, and heard 0.04 to 0.21 s later at the p99. |
| How far is a node from the anchor? | Each site has its own proxy port at each member. | Nodes don't call the anchor from their own address, and the product should not change for a test. |
| How is a machine lost? | SIGSTOP, and a kill at its return | A kill closes connections, which tells the peers at once. |
| How is a disk slow? | The runner holds its child's syncs through seccomp's notifications. | A switch would be in the product. FUSE and device-mapper need privileges, and a tracer that attaches stops every call. |

## Mistakes

- `await-turn` went by the statuses that a guest hears, which can come as late as the next proposal. A lost site then missed its proposer's turn, and the p99 to commit was 1.26 s. With the turn really struck it was 2.82 s, though on a later build. The step now asks a node, and `min_turns_missed` shows that the fault came in time.
- The checker's model let a stop bar its series' 20 bits for ever, though the ledger bars only orders that are dated no later. In a run of 2.5 million payments it blamed the ledger for four. Signing the load again gave the same four IDs, as rows of other series that were dated 188 and 276 s after the stops.
- The first rolling reboot read a node's `/readyz` as JSON, and never saw it pass.

## Where it flatters

A new group of the anchor forgets the simulated lags, so after a power cut they are missing for its first 0.15 to 0.4 s of signing. Clients have no network delay, and a power cut keeps the page cache.

All the figures here are from single runs on a shared machine.
