# The pull of a rival's header kept a small holder from being asked

**Found by** a model, by reading, as two suspicions of the [twelfth](../twelfth-review-of-the-protocol.md) and [fourteenth](../fourteenth-review-of-the-protocol.md) reviews: that many liars might outlast the search for a holder, and that a rival's header might get it passed over.

**How it showed.** Neither did harm alone in the simulator: 20 liars with a hidden block each revoked nothing, and nor did a hidden rival. With 20 liars, a hidden last block *and* a hidden rival, the carry timed out, and about 100 blocks' receipts were revoked, although their honest holder was up with 0.2% of the stake.

**Cause.** Only one request at a time could be sent to many peers. The pull of the rival's header, which nobody serves, renewed that turn every 400 ms. The pull of the true header asked one liar after another.

**Fix.** Pulls of headers widen each on its own, and take no turn from those of bodies. One that has asked all claimants starts small again. Five mixes of hidden blocks and rivals with 20 liars then revoked nothing, in eight seeds each.

**Cost.** More small requests while several headers are missing.

**Test.** The cases of `TestALiarCannotKeepASmallHolderFromBeingAsked` that have extra seats.
