# The signer's horizon

**The problem.** [A thief](bugs/denied-thief-leaves-a-dead-key.md) could take a key to any fork and height. The signer calls nobody, so it must learn from its own node how far the chain has come, and can't trust that node.

| Option | Why not |
|---|---|
| Tell operators to retire the key. | That is no fix. |
| Bound heights by the anchor's checkpoint. | Payments must commit through hours without the anchor. |
| Bound them by time since the last checkpoint. | A busy chain makes ten blocks a second and an idle one makes one, so the thief would gain nine a second. |
| Demand the commit of the height before, at every vote. | It puts 14 KB and 51 signatures on each prevote's path among 150. This was only counted. |
| **Demand a commit within 32 heights.** | Chosen. A node shows one every 16 heights, and on each new fork. |

The evidence is what a restored anchor already takes: the newest proof and the last reset, each with its set. Between those, a commit counts if over a third of the last known set has signed it, and its own set is then the known one.

**What a node only says.** A copy can name a far ballot, lock or floor. An honest copy does so too, when the signer's disk has gone back, so the signer takes it. It drops all that lies past the horizon when a node with another copy applies, and doubts the record. It has signed nothing there, and a recovery covers the rest.

**Cost.** Protocol 9, since an earlier node shows nothing. One more file is replaced every 16 heights, on a vote's path, which is not timed. If over two-thirds of the stake changes hands at once while nothing can be anchored, signers pause after 32 blocks.

**What it does not bound.** Rounds at one height, and a thief's marks while the signer has lost its own record.
