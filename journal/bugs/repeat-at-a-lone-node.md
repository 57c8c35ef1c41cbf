# A repeat that could not compare paid what another book had paid

**Found by** a tester, a model, and left open by [an earlier fix](failed-recall-is-never-retried.md).

**How it showed.** One device's posts were lost, and another paid the order. The first repeated it while only one node answered, and it was final twice. The new stories showed the same with every node up, during a reset of over 9 s. Another tester showed it on real processes with one node of three frozen, which used up a short call's time for comparing.

**Cause.** A comparison needs two nodes that are done with any reset. When it failed, the payment was sent all the same, since one node must be enough to see an order through.

**Fix.** No payment is sent again uncompared. If the witnesses fail, the wallet runs the same comparison with only the node that is to get the post. That is safe, since it takes in only signed payments and anchored proofs, and it does not count as having heard every node. A node that is cut off, behind or resetting gets no post, unless it calls the nonce anchored, when the post only fetches a proof.

Go also counted an order as attended before its recall, so another call on the same wallet sent it unchecked. It now waits for the recall, as TypeScript did.

**Cost.** A repeat waits out a reset, as a first signature does. A lone node is asked two more questions before each post.

**What no wallet can see.** A lone node that lies, or has not heard of the other payment, can hide it. Only refusing to send through one node would stop that.

**Test.** `TestARepeatAtALoneNodeComparesWithIt`, `TestALaterOrderSendsNothingThatARepeatHasYetToCompare`, and three stories in `TestTheBookOfOrders`. All were seen to fail first.

**Since the rewrite for orders,** its tests are gone. The ledger now pays an order once, whatever a wallet has seen. `TestWhatWasMendedForNoncesHoldsForOrders` has its story, which found [another bug](offline-start-needs-two-nodes.md).
