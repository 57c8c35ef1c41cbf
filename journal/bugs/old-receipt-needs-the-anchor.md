# A receipt from before a hand-over needs the anchor

**Found by** a model, as a cost of [the design](../replacing-the-anchors-key.md#old-receipts). It got its test in `b7c276fb`.

**How it shows.** A payment is final, the anchor's key is replaced, and the anchor stops. A wallet that knows the new key then gets no receipt for that payment.

**Cause.** The receipt's proof is signed by the retired key, with which a thief could sign any other. So the wallet asks the anchor to sign that block again.

**Fix.** None. A hand-over could commit to the earlier proofs, but nodes forget old entries, a restore can leave gaps, and every stored proof would need a path.

**Test.** `TestOpenAnOldReceiptNeedsTheAnchorAfterAHandover`.
