# Payments that paid no fee held others up, and filled memory

**Found by** a model, by reading, while it mended [the reserve](rival-enters-past-the-reserve.md).

**How it showed.** A hostile old set certified payments from keys with no account. After two minutes a node still held all other payments back, and kept over 13 million that could never enter.

**Cause.** Every payment that was read and not settled bought 50 µs of the hold, and stayed in the pool until it expired. By reading, overdrafts and payments about to expire bought time as cheaply, and full batches of overdrafts left no room for others even with no hold.

**Fix.** Only a payment that is ready, that its sender's own balance covers and that has 10 s left buys time freely. Any other takes the capped credit, as a settled one does. Once the hold is over, a node rests for 2 s between large readings of those. It keeps 524,288 blocked payments, shelves the newest orphans beyond that, and reads them again later. It keeps 16 bytes of each shelved payment, which is enough to tell a rival.

| Weighed for memory | Why not |
|---|---|
| Stop reading at the limit | Ready payments in later orphans would wait until they expired. |
| Keep nothing of a shelved payment | It was built first. An honest rollback of 2.6 million with a lost orphan could then pass the limit, and a sender's rival won in the simulator. |
| Keep each sender's lowest shelved nonce | If the holder left, the sender could not post the very same payments again until they expired. |
| A filter of fixed size | A hostile old set could fill it, and every payment would then look like a rival. |
| Shelve senders with no account first | One real account with a gap in its nonces makes as many. |

**At first** the hashes had no limit. A key with no account can be given one at any time, so each of its payments needs a guard, and no bounded memory can tell the rivals of any number from all others.

**Cost.** If an honest fallback is mostly blocked or failing payments, other payments wait for it only as long as the old fork took to make them, plus 4 s. On a chain with no fee, valid payments still buy time for nothing.

**Tests.** `TestPaymentsThatCanNeverEnterBuyNoTimeAndFillNoMemory` replaces the open test. `TestPaymentsThatFailLeaveBatchesToOthers`, `TestShelvedOrphansAreReadAgain`. `TestShelvedPaymentsComeBackAheadOfTheirRivals` has 580,000 blocked payments.

## A limit on the hashes

That argument shows only that some guard must go. A tester, a model, measured 23 to 37 bytes an entry. At the rate above that is 10 to 17 GB in 70 minutes, so all validators would run out of memory together, and then forget every hash.

A node now keeps 16,777,216 hashes for each abandoned fork, which is seven times the rollback of the benchmarks. Later payments are shelved with no guard, and read again as before. The limit is by fork, or a hostile set would use up the guards of an honest one that a later reset discards.

**Still open.** This falls short of a promise. If an honest fork leaves more blocked payments than that, as 28 s at 600,000 a second behind a lost orphan could, a payer's own rival can take the nonce of one of the rest. Sorted files on disk would move the limit further, but would put disk reads into every vote, and were not built.

**Tests.** `TestOneForksBlockedPaymentsTakeBoundedRoomAndNoneOfAnothers`. `TestOpenABlockedPaymentPastTheLimitHasNoGuard` is expected to fail.
