# While the anchor was down, one cut-off node denied a final order and a live grant

**Found by** a tester, a model, on the real programs.

**How it showed.** `show` said that a paid order was unpaid, and `grant end` that a live grant had been ended.

**Cause.** With no word from the anchor, the wallet's idea of the present was empty, so any old proof passed for recent. Only `Records` had a fallback.

**Fix.** That fallback is now the one definition of the present: the anchor's checkpoint, or else the height on which the witnesses agree.

**Cost.** With the anchor down, an answer that a later block could change needs two nodes.

**Tests.** `TestWhileTheAnchorIsSilentOneStaleNodeDeniesNothing`.
