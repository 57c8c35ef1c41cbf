# A claim from TypeScript hides its own payout

**Found by** a model that followed the manual, on a devnet whose anchor had three members.

**How it showed.** One of three lone calls of `client.claim` returned `paid: 0` and `left: 0` for a withdrawal that nobody else had claimed. The library described `paid` as what that very call had paid. No money moved wrongly.

**Cause.** The anchor holds a claim's answer until a quorum has saved it, and after 750 ms the library asks a second member beside the first. The answer to such a repeat has the amount under `earlier`, and most likely came first. Go returns that field, and TypeScript left it out.

**Fix.** TypeScript returns `earlier` too, and says that it may be the call's own. Asking only one member would not do, since a lost answer has the same effect.

**Cost.** None.

**Test.** `TestARepeatedClaimTellsWhatTheFirstHadPaid`, which failed before the fix.
