# A paused node won't take the snapshot that would free it

**Found by** a model that tested the real programs.

**How it showed.** With 12 MB free and 54,000 final payments, a validator refused all others, and had no snapshot.

**Cause.** A snapshot was taken only if the history outweighed its worst case, and the pause kept the history from growing.

**Fix.** For a node that is stalled, [the plan](../disk-plan.md) picks any snapshot that fits and frees something.

**Cost.** A small disk writes more snapshots.

**Test.** `TestEveryDiskWithTheDocumentedRoomKeepsTakingPayments`, of whose eight sizes six failed before.
