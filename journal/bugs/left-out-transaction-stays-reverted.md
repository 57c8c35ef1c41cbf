# A transaction that the replay had left out stayed `reverted`, and a post hid its refusal

**Found by** a tester, a model, on real processes.

**How it showed.** Before a holder returned, a payer's later order took the money of a revoked one. The replay left that out, and yet its receipt said that the cluster was bringing it back. Posting it again gave the same receipt.

**Cause.** A receipt had a reason only while it was `pending`, and the door preferred any known receipt to its own refusal.

**Fix.** Once a node has read every orphan, a revoked transaction that neither the replay nor its pool holds has the reason `given_up`, and a post of it gets the ledger's refusal.

**What can't be mended.** The later order still wins. Until a holder is heard, the new fork gets the same bytes whether or not an earlier order was revoked, so it could keep the money only by holding up every payer for 70 minutes. The same goes for a copy that is posted again after the fee has risen. The manual now says so.

**The first fix said it too soon.** A tester, a model, showed that a transaction which waited for its account was called `given_up`, and then paid. The pool reserves nothing for such a one, and now notes it all the same.

**Tests.** `TestATransactionThatTheReplayHasLeftOutSaysSo` and `TestATransactionThatWaitsForItsAccountIsNotLeftOut`.
