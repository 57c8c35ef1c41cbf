# A wallet's error could be a liar's alone

**Found by** a tester, a model.

**How it showed.** One honest node refused a call, and a liar refused it for a made-up cause. The caller heard only the liar's.

**Cause.** Two refusals end a call even if they differ, and both libraries kept one of them.

**Fix.** The error still has the commonest cause's type, and its text now gives every other cause too. Demanding two equal refusals would have left such a call retrying until its time ran out, since honest nodes differ too.

**What is left.** A program that reads only the type can still get the liar's. Neither says that an order has ended.

**Test.** `TestALiarsRefusalIsNeverACallsOnlyError`, which was the open bug's, and the same case in a browser.
