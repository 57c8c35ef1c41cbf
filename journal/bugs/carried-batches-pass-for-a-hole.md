# Carried batches passed for a hole

**Found by** seed 162 of `TestReplaysUnderRandomFaults`, once the simulator's last check stopped taking the ledger's word for a hole.

**How it showed.** Every holder was up, and yet 23 revoked orders waited until their last call, and their payers' new orders with them.

**Cause.** The arrears may begin before the first orphan, since their proposer need not know where the forks part. Voters that have those batches on their chain settle them at once. Here the set changed first, to nodes that had pruned them, and so took them for missing orphans. The nodes that still had them offered only orphans.

**Fix.** Once the arrears have passed such batches as a hole, a node offers those that are on its disk. The voters read them, and find nothing open.

**What is left.** If every node has pruned them, they still look like lost orphans, and the orders behind them pay at their last call.

**Test.** `TestACarriedBatchIsServedOnceTheArrearsTakeItForAHole` fails without it. The seed then ends in 3 s, where it was followed for 50 minutes.
