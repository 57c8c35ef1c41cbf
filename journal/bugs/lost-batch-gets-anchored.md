# A batch that nobody had was anchored, and the chain never paid again

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Three of four validators lost `data/` and kept `signer/`, one block after the fourth had stopped. They sent their recorded precommits again, the block committed, and it was anchored with the idle blocks above it. No ledger could ever pass it.

**Cause.** A node proved up to its head, which needs only headers. And only a missing carry led to a renewal.

**Fix.** A node proves a block only if it has every unanchored batch up to it on disk. It leaves its turn only to validators that say they have about as much, so leavers prove for a cold new set. Any batch that nobody supplies for 53 s brings a renewal. That includes one which only has a prevote quorum: its locks stopped the chain for good as well, which the test's second case shows.

Those 53 s are for a holder that is away. With them the tester's case took over a minute, and its script still failed. So when every voter of the block is heard and no peer claims the batch, nodes ask after 15 s, as for any halt.

One seed still hung. The emptied nodes asked only for the lost header, from the head down, so they never fetched the anchored batches below it and never counted as stranded. They now turn to the checkpoint's tip after six tries.

**Not done: custody for every proof.** The anchor could demand a quorum's signed custody whenever the tip moves. That would stop a hostile prover only where the block first commits after the loss. In the case that was found it had committed before, so its custody would have been signed and sent to all, and the same prover could post those words later. A signature can't say that a disk is still there. It would cost a signature a block and a heartbeat of finality, and would break every outside prover. So a hostile prover together with a quorum that loses its data can still anchor a lost batch.

**Cost.** A block is proved once it is published, where it was once committed. That is the same moment at a node that voted for it.

**Test.** `TestABatchThatNobodyHasIsNeverAnchored`.
