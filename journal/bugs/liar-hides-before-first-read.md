# A liar can hide deposits from an exchange that has yet to read a second node (open)

**Found by** a tester, a model, on real processes.

**How it showed.** The one honest node was out of reach from the exchange's first start until it had pruned five deposits. A lying archive left them out, and the book kept no doubt.

**Cause.** `noteNewcomer` starts a doubt at the second furthest cursor. If there is only one, it takes that, and so the liar's word.

**Why it is open.** No fix was tried, for lack of time. A doubt from the lone node's first block would make a new exchange with one archive download the whole chain. The book should record the anchor's checkpoint at its first start, and doubt from there.

**Test.** `TestOpenALiarHidesDepositsUntilASecondNodeIsFirstRead`.
