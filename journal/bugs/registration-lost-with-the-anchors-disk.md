# `register` reported success for what a restore could lose

**Found by** a review by a model, from reading.

**How it showed.** Not run. The anchor answered once its own disk had the entry, and a restore gets back only what the validators that answer hold.

**Cause.** Nobody counted the validators' copies.

**Fix.** Each poll signs how many entries are synced on the node's disk. A registration is `copied` once over two-thirds of the checkpoint's set has it, so every roll call of that set meets a holder. `register` and `remove` wait 5 s for that, warn if it does not come, and fail if the entry has gone. The post itself never waits, since a removal must work on a halted chain.

**Cost.** The anchor checks a signature for each validator's poll that brings news. A node holds its next poll for up to 200 ms while it syncs a registration. The commands take 5 s longer on a halted chain. A holder that lies, and `--alone`, can still lose an entry.

**Tests.** `TestARegistrationIsCopiedOnceAQuorumHasItOnDisk`, `TestOnlySyncedEntriesCountAsSaved`, `TestARegistrationIsSafeOnlyOnceItIsCopied`, `TestTheLogGoesBackThroughAProxyThatLimitsBodies`.
