# A slow link stopped the feed

**Found by** a tester, a model.

**How it showed.** At 2 Mbit/s an export downloaded the same 10 MB again and again.

**Cause.** The client ended every call after 33 s, and the node gave every reader 30 s, whatever the answer's size.

**Fix.** The node gives 30 s for each MiB. Both libraries double a node's stay, up to 32 times, when no node has given news in time. Extending it for as long as bytes arrive would let one dripping node hold the feed up beside sound ones. Keeping the whole batches of a cut answer would not pass one large batch.

**Cost.** The first tries on a slow link are wasted.

**Test.** `TestTheFeedIsWholeWhateverLiesBeforeTheArchive`, `TestALongAnswerSuitsSlowLinksAndProxies`, and "a feed gives a slow link more time" in `readers.ts`.
