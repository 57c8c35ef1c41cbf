# A node's status gave a fee that a reset had discarded

**Found by** a tester, a model, in a soak with many changes of rules and resets.

**How it showed.** Between a reset and its carry, `/v1/status` gave the height of the fork block with the fee of the discarded tip. No payment was charged wrongly.

**Cause.** The height came from what the node had announced, and the fee from its head state, which stays at the discarded tip for the carry.

**Fix.** Both come from the announced tip.

**Test.** `TestReceiptsAndProofsGiveTheFeeThatWasCharged`.
