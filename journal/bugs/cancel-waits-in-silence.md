# A cancel waited three minutes before it said why

**Found by** a tester, a model, as a lead.

**How it showed.** A cancel behind an order that is in no block named that order only in the error at its deadline.

**Cause.** The wallet knew after 3 s, but had no way to say so before the call ended.

**Fix.** `Wallet.Waiting` is told at once, and the command prints it. The call still waits, since the earlier order may yet commit or be repeated, and meanwhile the voids are posted again.

**Cost.** None.

**Test.** `TestACancelSaysAtOnceWhatItWaitsBehind`, seen to fail first.

**Since the rewrite for orders,** its tests are gone. It can't happen. Orders have no nonces, so none waits behind another, and no payment lets another in. A resume that finishes an earlier wallet's cancel by nonce can still lose to that payment, and the order is then `paid`.
