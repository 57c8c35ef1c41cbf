# The wallets took their time from the wrong nodes

**Found by.** A reviewer, a model, by reading.

**How it showed.** TypeScript kept a dead node's reading for ever, so two that had been fast went on moving its time. Go went by the last two answers, so one node could keep a wrong clock from being set right.

**Cause.** Neither counted the nodes that were answering.

**Fix.** Both go by most of the nodes that have answered within a minute of the last answer, and by two at least.

**Cost.** None.

**Test.** `TestMostOfTheNodesThatAnswerSetTheTime`, and the story "nodes that are gone have no say in the time" in `TestTheBookOfOrders`.
