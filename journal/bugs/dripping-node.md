# TypeScript: one node that dripped its answers made calls give up

**Found by** a tester, a model, on real processes.

**How it showed.** The first of three nodes sent a space each second. `pay` and `payMany` gave up after their minute.

**Cause.** Each request could take 30 s, a call makes several, and a node that had answered at last stayed first.

**Fix.** A node whose answer takes over a patience to arrive goes behind those that don't drip, and a wait leaves it once. If all drip, the link is slow, and nothing changes.

**Cost.** None.

**Test.** "a node that drips its answers costs one stay" in `TestTheBookOfOrders`.
