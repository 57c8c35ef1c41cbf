# A cancel waited three minutes before it said why

**Found by** a tester, a model, as a lead.

**How it showed.** A cancel behind an order that is in no block named that order only in the error at its deadline.

**Cause.** The wallet knew after 3 s, but had no way to say so before the call ended.

**Fix.** `Wallet.Waiting` is told at once, and the command prints it. The call still waits, since the earlier order may yet commit or be repeated, and meanwhile the voids are posted again.

**Cost.** None.

**Test.** `TestACancelSaysAtOnceWhatItWaitsBehind`, seen to fail first.
