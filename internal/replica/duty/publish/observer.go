package publish

import "harbor.example/kestrel/chain"

// An Observer follows the chain for clients. Its methods run on the loop and must not block.
type Observer interface {
	// Retained may come first. It says that the node means to show every batch after this one, though it may have lacked some for a while.
	Retained(afterSeq uint64)
	// Kept announces at the start, in order, each anchored block that a snapshot has parted from the later ones.
	Kept(block chain.Header, added []chain.BatchHeader)
	// Rebased says that unbroken history now starts just after this anchored block. It is
	// called next, and again after a snapshot is fetched.
	Rebased(base chain.Header)
	// Stored announces a batch that was checked and saved, and may never commit.
	// It is not repeated after a restart.
	Stored(batch *chain.Batch)
	// Decided names the round that has committed a block, and its proposer. It comes before Committed, and only for a block that the node awaited.
	Decided(block chain.Header, round chain.Round, proposer chain.Key)
	// Committed announces each block in order, once the batches that it adds are
	// stored. After a restart it is repeated for every block still kept.
	Committed(block chain.Header, added []chain.BatchHeader)
	// Finalized says that the anchored state has reached this announced block.
	Finalized(block chain.Header)
	// Doubted says that the node has read a reset which a restore of the anchor may yet lose. It holds until the next Reset.
	Doubted(checkpoint chain.Header)
	// Reset discards the announced blocks above checkpoint, if any. No restore can undo it.
	Reset(oldFork, fork chain.Fork, checkpoint chain.Header)
	// Orphaned lists stored batches that an abandoned fork had committed, after a restart and once the new fork has parted from some.
	Orphaned(batches []chain.BatchHeader)
	// Pruned says that blocks up to this anchored one, and their batches, are about to go.
	Pruned(through chain.Header)
	Equivocated(chain.Equivocation)
}
