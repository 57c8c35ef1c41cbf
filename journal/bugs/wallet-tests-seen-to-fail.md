# The wallets' tests had not been seen to fail

**Found by** a reviewer, a model. Most stories were written with their fixes, one had lost a check, and the Go model accepted every token.

**The check.** 32 fixes were undone, one at a time: 20 in Go, 11 in TypeScript and one in `pay.mjs`. One went unnoticed: TypeScript's wait during a reset. Its story gave the repeated order a nonce that the carry took back, so it was held either way. It now gets a free one, and fails without the wait.

**The models.** The Go model's payer gives no token, an old one, or one whose list it has read and found true, and a row may take only a payment from an accepted list. It fails once tokens are ignored. It also takes one node away now. TypeScript's model no longer excuses a second payment if the first waited at a node throughout a call with no fault. Both draw resets that carry and that revoke, a node on an old fork, pruning and wrong clocks. The one excuse that is left is [a payment that no node could show](payment-waits-at-a-silent-node.md).

**The clerk.** `TestAClerk` could leave a month open if "no answer is sure to be true", passed any refusal that it did not know, and never answered a held order of a past month. All three excuses are gone. It still lets payments expire before it changes its book, since one that reached no node is the case that remains, and it gives a past month's changed sheet no new name.

**The lost check.** `TestARowIsNotCalledUnpaidBesideThePaymentThatPaidIt` once expected a first run to be held, because it took the payment that had overdrawn. That payment is no longer a candidate. The test now demands the hold, the refusal with no token, and the right payment.

**Since the rewrite for orders,** its tests are gone. `TestAWalletDoesOnlyWhatItIsAsked` has a clerk's stories, and `TestModel` draws them.

**A second check** undid 23 later fixes of the TypeScript wallet's single orders, one at a time. A story failed for 22. The other is leaving a node that splits the table without end: three new stories passed without that fix too, so none was kept.
