# A returning holder's own proposals starved the fallback

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** The only holder of 300,000 revoked payments came back as a validator, on a link of 40 Mbit/s. About 35,000 were re-included, and then none in over 70 s, while 400 MB passed.

**Cause.** The holder read its disk at once, and at each turn proposed a body of 21 MB, which could not arrive within the round. A smaller batch was tried only within one height. The stale bodies went ahead of the orphans that the others had asked for, so those never left.

**Fix.** A proposer whose batch of owed payments fails offers a quarter as many next time, and half as many again after each success. And every eighth write of a link takes catching-up data first, so nothing can starve that.

**Cost.** On a full link that also serves a node which is catching up, a block's data gets seven-eighths of it.

**Test.** `TestAHolderOnASlowLinkStopsProposingWhatItCannotSend`, `TestBlocksDataCannotStarveCatchingUp`.
