# One changed digit from one node left a TypeScript order open for good

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** A skip adopted a rival whose signature a node had spoilt, and no node would take it.

**Cause.** A proof does not cover signatures, and its rival was saved unchecked.

**Fix.** A rival counts only with a good signature. Otherwise its nonce is looked up.

**Cost.** None.

**Test.** The story "a rival with a spoilt signature is not kept" in `TestTheBookOfOrders`.
