# A hidden block displaced a holder's own certificate

**Found by** a model, by reading, in the [tenth](../tenth-review-of-the-protocol.md) and [fourteenth](../fourteenth-review-of-the-protocol.md) reviews. Three scripts had failed to show it.

**How it showed.** In the simulator, a holder returned late, and a liar reported 11 last blocks that nobody serves. Once the holder had caught up, the liar reported a twelfth. The holder forgot its own certificate, and its revoked payment was not re-included. The earlier scripts had sent all 12 at once, and nothing is evicted unless a new one comes.

**Cause.** A batch counted as held once the anchored state had passed its number, whatever its hash. So a hidden block took the place that is kept for a node's own best commit.

**Fix.** For that place, a batch at or below the anchored number counts only if it is on disk.

**Cost.** None.

**Test.** The last case of `TestHiddenBlocksDoNotStopTheFallback`.
