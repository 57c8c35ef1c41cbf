# A replay counted a transaction as one payment

**Found by** a tester, a model. The carry's part was found by a model that read the code for the same mistake.

**How it showed.**

- A holder with a disk of 300 MB restarted every 3 s in a replay of transactions, and the chain halted where the quorum needed it.
- A replay of 4,000 payrolls of 1,000 rows took 2.5 GB at every validator.
- A carry of imports or passkeys earned almost no time, so a download that kept up was given up, and its receipts revoked.

**Cause.** The disk's budget and the carry's clock took a batch for 161 bytes an entry, and a header does not tell the bytes of the transactions themselves. A thousand imports are two entries. The replay's memory and its instalments counted items, so a thousand rows were one.

**Fix.** Each item has a `chain.Cost`, and a known batch has its whole size once its body has been checked, or after a start from the length of its record. The disk's budget, snapshots for restarts, runs of fetched batches and the carry's clock go by that size. An instalment is bounded by both room and bytes.

The replay's memory counts room. That alone would stall it, since the ledger moves the window on only once `MostWaiting` items wait, and memory would be full long before. So both count by `ledger.WaitingRoom`, which is room from protocol 9 on. On protocol 8 both still count items.

`endsStretch` still goes by headers. Every node must choose the same block for a snapshot, also one that has only headers, and an earlier build.

**Cost.** A kept block takes 8 more bytes of memory. A node pauses payments sooner on a small disk, as it should.

**Tests.** `TestANodeKeepsRoomToReplayTransactions`, `TestAnInstalmentOfAnyShapeFitsTheDiskAndTheRound`, `TestAReplayHoldsAsMuchOfEachShape`, `TestTooManyWaitingRowsMoveTheWindowOn` and `TestADownloadThatKeepsUpIsNotGivenUpWhateverItsBatchesHold`.
