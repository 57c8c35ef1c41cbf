# A holder that skipped to a snapshot never called a beaten payment `dropped`

**Found by** a tester, a model, on real processes.

**How it showed.** A rival became final while the holder was down. The holder came back by a snapshot, and answered 410 for the revoked payment. The other nodes had never seen it.

**Cause.** A used nonce proves nothing without the block that used it, and the holder had skipped that block.

**Fix.** A node with committed payments that are off the chain skips only what no peer serves.

**Cost.** Such a node may take longer to catch up. It offers its orphans meanwhile. If every peer has pruned the rival's block, nobody can say `dropped`, as before.

**Test.** `TestALateHolderSaysThatABeatenPaymentIsDropped`.
