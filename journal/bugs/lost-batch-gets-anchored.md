# A batch that nobody had was anchored, and the chain never paid again

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Three of four validators lost `data/` and kept `signer/`, one block after the fourth had stopped. They sent their recorded precommits again, the block committed, and it was anchored with the idle blocks above it. No ledger could ever pass it.

**Cause.** A node proved up to its head, which needs only headers. And only a missing carry led to a renewal.

**Fix.** A node proves a block only if it has every unanchored batch up to it on disk. It leaves its turn only to validators that say they have about as much, so leavers prove for a cold new set. Any batch that nobody supplies for 53 s brings a renewal. That includes one which only has a prevote quorum: its locks stopped the chain for good as well, which the test's second case shows.

Those 53 s are for a holder that is away. With them the tester's case took over a minute, and its script still failed. So when every voter of the block is heard and no peer claims the batch, nodes ask after 15 s, as for any halt.

One seed still hung. The emptied nodes asked only for the lost header, from the head down, so they never fetched the anchored batches below it and never counted as stranded. They now turn to the checkpoint's tip after six tries.

**What no rule can prevent.** A hostile prover can still post the lost block. We meant to have the anchor demand a quorum's signed custody with every proof, and found that it would add nothing:

- Outside a carry, a block's first quorum of prevotes comes from nodes that have its batch on disk. So a certificate already says what custody would: a quorum once had it. A carry's does not, and needs custody already.
- Dated words would only shorten the time in which they can be replayed. Take any run in which the anchor accepts a proof, and destroy the holders' disks just after their last message. The anchor sees the same, so it accepts again. `TestOpenABatchThatAllItsHoldersLoseIsAnchored` shows this with honest provers alone.
- The same loss a moment after the proof has the same end.

So the hostile prover only takes away the second or two of luck in which the lost batch was not yet anchored. Only an anchor that kept the batches could do better, and it checks hashes by design.

**Cost.** A block is proved once it is published, where it was once committed. That is the same moment at a node that voted for it.

**Test.** `TestABatchThatNobodyHasIsNeverAnchored`.
