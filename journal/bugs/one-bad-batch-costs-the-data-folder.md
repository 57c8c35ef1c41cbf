# One bad byte in a node's history cost it all its data

**Found by** a model that held the code against the rule that damage is mended when it is seen.

**How it showed.** A node stopped whenever it reread that batch. The only cure was to empty `data/`, with its ledger and any orphans.

**Cause.** Nothing could fetch a batch that was already stored.

**Fix.** The node asks its peers, checks the body against its hash, and writes the record again in its place. A read error that passes needs no more.

**Cost.** If no peer has the batch, the node claims it for 15 s more.

Damage that a start, an execution or the fallback meets has [a fix of its own](damaged-batch-stops-a-start.md).

**Tests.** `TestADamagedBatchIsMendedFromAPeer`.
