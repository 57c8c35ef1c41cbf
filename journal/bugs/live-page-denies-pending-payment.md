# The live page denied a payment that was pending

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** It said "knows no such payment" at another node, and "has no payments of the account" at its own. The payment later paid.

**Cause.** Both sentences spoke of blocks as if they were all that there is.

**Fix.** Both say that a payment in no block may be pending, and may still pay.

**Cost.** None.

**Test.** `TestThePageThroughAReset`, `TestLookingThingsUp`.
