# One node could hide a deposit from before the exchange's first start

**Found by** a tester, a model, on real processes.

**How it showed.** Of two nodes, one left out a deposit of 5,000, and the other began at a later snapshot. The exchange never credited it.

**Cause.** Doubts began at the first start, to spare a download of the whole chain.

**Fix.** They begin at the chain's start, unless two nodes say that the addresses have no accounts.

**Cost.** With an address that exists, or with one node, the exchange downloads every old batch that only one node keeps. It warns for as long as no node keeps them.

**Test.** `TestThePastIsInDoubtUnlessTwoNodesSayThatTheAddressIsNew`.
