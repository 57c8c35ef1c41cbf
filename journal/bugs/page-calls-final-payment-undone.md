# The example wallet called a final payment undone

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** A payment became final while the page reached no node, and a reset came later. The row said that a reset had undone it.

**Cause.** Our own [fix](page-says-committed-after-a-reset.md) took every certificate of an earlier fork for revoked. The anchor's fork does not say where the old one was cut.

**Fix.** The row says "Unconfirmed", and gives both possibilities, until a node proves one.

**Cost.** None.

**Test.** `TestTheExampleWhileNothingBecomesFinal`.
