# Files of changes pile up on a small disk, until the node refuses payments

**Found by** a model that tested the real programs.

**How it showed.** Beside a base of 25 MB on a disk of 64 MB, some 17 such files took 14 MB, and payments stopped.

**Cause.** Each snapshot that freed history added a file that stayed for 32 more, and nothing counted those files as room to be had.

**Fix.** Now [the plan](../disk-plan.md) merges them into one. If that one does not fit, it takes ordinary snapshots, each of which lets the oldest file go.

**Cost.** A merge reads the whole base.

**Test.** `TestEveryDiskWithTheDocumentedRoomKeepsTakingPayments`.
