# The test of a storm of resends passed only because copies were free

**Found by** a review of the routes, by a model.

**How it showed.** The simulator charged nothing for a copy of a payment that a node holds, and refused all posts at a full pool. A real node pays about half a check, and does not. At that cost `TestABurstIsWorkedOffUnderAStormOfResends` needed 160 s, and is allowed 120.

**Fix.** The simulator now charges half a check, and no longer refuses early. The test is otherwise unchanged, and passes with [the changes to giving up](overload-any-order.md).

**The margin was thin:** 116 s on the test's seed, and 125 to 133 s on the next three. We blamed the model's full machines, wrongly. [The nodes made work for themselves](storm-feeds-itself.md).

**Load seed 127000025** failed at `2b20f4c`, with a coalition. Later changes had reshuffled it, so it passed at `bc27dc4` too, and proves nothing about these fixes. It and 91000098 are kept as regressions. Their cause, giving up what a slow client is about to need, has its own test now.
