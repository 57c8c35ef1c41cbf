# A standby's takeover revoked a receipt that its validator had announced

**Found by** a tester, a model.

**How it showed.** A validator with 40% of the new set had announced a block, and was down for 15 s at a reset. Its standby lacked the batch, and voted to go on without it after 8 s.

**Cause.** The promise rests on a voter never giving up an orphan that it has. The standby had the key, and not the orphan.

**Fix.** While a node that took a lease over lacks a block which its key had precommitted or saved, none of its carry's waits run, until 20 s after the takeover. That is how long a validator with no standby has before a rescue.

An endless wait was rejected. If all first nodes are lost with their site, it would halt the chain for good, and nothing tells that from a slow restart. So the promise now names the 20 s. Holding every wait after any takeover was tried first, and broke the promise of progress in the simulator, at the first seed with signers and a group.

**Cost.** If the block is gone for good and the quorum needs such a standby, payments wait up to 20 s longer.

**Test.** `TestATakeoverRevokesNoReceiptOfANodeThatComesBack`, and `TestACarryEndsIfTheNodesThatLostTheirLeasesAreGoneForGood` for the other side.
