# A node's health is one value

**Problem.** Testers showed six ways for a node that did no work to say that it was well. Ready, cut off, able and fit for the lease each had a test of its own, and each passed until some bad news came. A hung disk and a node with no links bring none.

**Choice.** `startup.Health` has the ages of five kinds of evidence, and evidence that never came is infinitely old. [The manual](../docs/starting.md#a-nodes-health) has the thresholds. The signer's calls did not change: the holder and the standby each send one bit, as before.

The danger was that a stall which all share would make every node unready, or move every lease. Three rules answer it.

- **A block counts as missed only once the next is committed.** That block's voters had saved the commit and held the batch, so some quorum is always level.
- **The standby must pass a stricter test than the holder fails,** for the whole 5 s. Before, the wait ran from the holder's last good word, so whichever node recovered first from a common fault won.
- **Each ousting doubles the next wait,** in case two nodes each seem well until they have to vote.

| Question | Rejected | Why |
|---|---|---|
| How far behind? | Blocks over the measured tempo | After a rest the tempo is low, so a burst would make sound nodes unready. The block interval gives a lower bound, and a queue of dated heights gives the rest. |
| Whom does a standby hear while the chain stands? | Join the mesh | Every standby would dial every validator in a halt. Its upstream already tells it whom it sees, and a lie can only move the lease from a holder that does not work. |
| Which node is better? | Send the stake that each hears | Two nodes that both lack a quorum would swap, and each takeover is a new start that needs a quorum. |
| Does a slow signer count as stuck? | Yes | The standby would use the same signer. |

The rule for *cut off* by silent peers stayed as it was, since it is already relative to what the others can do.

**Tried in the simulator,** with four validators and four standbys at ten blocks a second: every disk hung for 30 s, every disk slow for a minute, a split in halves, every link cut, a restart of everything, and twice the load that the machines can take. No lease moved. In the overload, at least three of the four validators were ready at every second.
