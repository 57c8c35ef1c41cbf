# A node called a block final, and then its payments only `committed`

**Found by** `audit/run`, with seed 219810185 on `8edc45c`, while the machine was overloaded.

**How it showed.** Two nodes gave `final_height` 287 in `/v1/overview`, and in the next 0.2 s five receipts of blocks 286 and 287 said `committed`. Their `Kestrel-Covers` truly said 285.

**Cause.** The overview took its heights from the replica. Receipts come from history, which takes in the replica's announcements from a queue. `/v1/status` already went by history. The first guess, that a wait's header was at fault, was wrong.

**Fix.** The overview's `height` and `final_height` stop at history's, and so do those of `kestrel status`, the live page and the metrics. `head_height` still shows what the replica knows.

**Cost.** None measured.

**Test.** `TestTheOverviewIsNeverAheadOfTheReceipts`, seen failing first.
