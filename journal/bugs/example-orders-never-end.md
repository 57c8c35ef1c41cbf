# Some of the example wallet's orders never ended

**Found by** a tester, a model, in Chromium on a real chain.

**How it showed.** An expired request, and a name that looks like a made ID, stayed open for ever and blocked an equal order. A cancel of the name could not be signed either. A request's preview had no total, fee or expiry, and a link that was opened in the wallet's own tab did nothing.

**Cause.** The list had no closed state for an order that can never be signed.

**Fix.** It has two: EXPIRED and NOT SENT. Both leave the name free. A link fills the field only while that is empty, so no other page can swap it before a click.

**Cost.** None.

**Tests.** `TestTheExampleSaysWhatHappened`.
