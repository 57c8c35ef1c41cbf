# A node voted for its own batch under another proposer's name

**Found by** a random seed of the simulator.

**How it showed.** A validator prevoted a block that it had made from parts, though the turn's proposer had promised no such block. The block was valid, so only that vote was lost.

**Cause.** Two validators each took a turn for their own, as they can where deputies stand in. One had begun to receive the other's parts, and then put its own part into that stream.

**Fix.** A node's own part ends any other's stream for that turn, as if the own part had come first.

**Cost.** If the other's batch commits, this node pulls it whole.

**Test.** `TestANodesOwnPartJoinsNoOtherStreamersParts`.
