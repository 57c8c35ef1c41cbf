# Accounts behind gaps kept others' out-of-order payments from a node

**Found by** a model that reviewed the journal.

**How it showed.** With 1,000 accounts' chains waiting behind gaps, a node refused another sender's nonce 50. It was shown on the pool alone.

**Cause.** A crowded node went only by a payment's distance from its sender's next nonce. A client that spreads its payments over many nodes has few at each, but those are far apart.

**Fix.** While payments don't queue for blocks, the node goes by how many it holds of that sender, if that is less. In a backlog it still goes by distance, since the tails of chains would then only be more to check.

**Cost.** A sender that holds as many as each of the crowd is still refused for the few seconds until those are set aside.

**Test.** `TestAccountsBehindGapsKeepOutNoSenderThatTakesLessRoom` was an expected failure. `TestChainsBehindGapsSoonKeepOutNoOtherThatIsOutOfOrder` took this bug as its sign of a crowd, and now looks for a refusal among the first tenth of its chain. `TestARefusalNamesTheNonceToSendFirstAndAReceiptSaysWhyItWaits` needs one more payment to get its refusal.
