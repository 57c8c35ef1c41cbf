# A resent payment fails before its holder returns

**Found by** a model, by reading. **Open** for nonce payments.

**How it shows.** A wage and the rent that spent it are both revoked, and no node in reach has their orphans. The tenant's wallet posts the rent again. It is not covered, so it fails for good, and the wage comes back later.

**Cause.** To the new set it is an overdraft like any other.

**An attempt that failed.** [A patch](../alternatives/uncovered-orders-wait-for-holders.patch) has owners and proposers keep out an uncovered order that is dated before the reset, while a quorum of the old set has not reported, or a certified orphan is unread. In a test of the pool the order then waits.

But 3 of 200 simulated seeds with orders (10, 117 and 123) failed: an overdrawn order was still pending three minutes after every node was back. After a carry, a node with no orphans sends no report, and a validator that has left is linked to few. So a node can't learn that nothing is owed, and such orders would wait until they expire. The check would have needed an excuse for that.

It would also have mended only a part. A nonce payment shows no date and holds up its sender's later ones, so it can't wait. And voters would still take the batch from a hostile proposer.

**Not built.** A resend could show its old receipt's certificate, which needs a new call and a new message. A wallet could post a payment that it saw paid only while its balance covers that, which would not stop a payee or a second device.

**Fix for orders.** That patch's wait, with [the replay's](../replay.md) bound of five minutes. Nodes now also ask the old set's nodes for their reports after a carry, so the wait ends as soon as those are back.

**Why nonce payments stay open.** Take a sender with a payment that its balance does not cover, and a covered one at the next nonce. Both are posted after a reset, and no node of the old set is heard.

- In one run they are new, and the old set stays silent. New payments may be held up for 35 s at most, so the first must fail by then.
- In the other they had paid on the old fork, and a holder returns after a minute. The first must not fail.

For that minute the new set gets the same bytes in both. The only date is the expiry, which the signer chooses freely within the hour.

| Attempt | Result |
|---|---|
| [Both wait, as an order does](../alternatives/uncovered-nonce-payments-wait-for-holders.patch) | In the simulator a new, covered payment behind an overdraft took 296 s, against 0.27 s without the patch. Any old set could cause that by its silence, for every sender that overdraws. |
| Wait only while no later nonce is there | Not built. A new overdraft would still get no result for five minutes, and a resent chain would still fail. |
| The resend brings its old receipt | Not built. It would tell the runs apart for a program that is changed to send it, but such a program can pay by orders or transactions, which are safe. |

**Narrowed later.** A nonce payment now waits too while the ledger's arrears lack an orphan, as when a holder dies in mid-replay. Silence alone still holds nobody up. The cost is that an old set which names an orphan and hides it can keep a sender that overdraws waiting, until that payment is covered, replaced or expired. The orders' wait now lasts their whole life.

**Tests.** `TestANoncePaymentThatIsSentAgainWaitsForAHolderThatHasDied`, `TestAnOrderThatIsSentAgainWaitsForTheOldSet`, and `TestASilentOldSetHoldsUpNoPaymentBehindAnOverdraft`, which the patch fails. `TestOpenAResentNoncePaymentFailsBeforeItsHolderReturns` is expected to fail.
