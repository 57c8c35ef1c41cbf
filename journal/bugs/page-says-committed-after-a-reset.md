# The example wallet said "Committed" of a payment that a reset had undone

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** While the new fork waited, the API said `reverted` and the row "It is in a block", also after a reload.

**Cause.** The row showed the last certificate in the book, whatever its fork.

**Fix.** While an order rests on a certificate, the page asks the anchor for its fork, with the new `client.fork()`. A certificate of an earlier fork shows as "Unconfirmed". A node's word would not do, since no node may answer during a reset.

**Cost.** A call to the anchor every 2 s meanwhile. The row stays so until it is final.

**Test.** `TestTheExampleWhileNothingBecomesFinal`.
