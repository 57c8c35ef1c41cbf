# The live page said that a cancelled payment may still pay

**Found by** a tester, a model, in Chromium.

**How it showed.** At a node that had never held it. So did a mistyped address.

**Cause.** One sentence stood for all that the node did not know.

**Fix.** The page says that the node can't tell.

**Cost.** None.

**Test.** `TestThePageCallsThingsWhatTheyAre`, in Chromium.
