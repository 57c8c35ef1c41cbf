# In a long outage, certificates used up the room that pruning needs

**Found by** a model's reading of [this journal](../disk-room.md). It was then shown in the simulator.

**How it showed.** With proofs held, a full node stored no batch but went on saving blocks until no byte was left. Pruning needs a snapshot, so it could not have recovered when proofs returned.

**Fix.** Under an eighth of a margin, a node leaves consensus alone once it is eight blocks past its final one. That is as safe as a pause. It still sends proofs and follows the anchor, and the eight let it help with a reset.

**What failed.** Counting from the checkpoint let a node that had jumped there save every header between.

**Cost.** If a third of the stake gets that far, blocks without payments stop too, until a proof lands. The anchor's log still grows, by an entry an epoch.

**Test.** `TestALongOutageLeavesRoomToPrune`.

It left [one case](orphans-leave-no-room-for-a-snapshot.md), in which the ledger outgrows the room.
