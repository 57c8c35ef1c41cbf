# A Go call that began offline then needed two nodes

**Found by** the model that mended the wallets, from an old story on the toy chain.

**How it showed.** A repeat began with no node in reach. One came back 11 s later, and the call still ran to its deadline.

**Cause.** One node's word that the account exists is enough. But if the first round heard nobody, the wallet went on to ask for a balance, which takes two.

**Fix.** It asks all the nodes again until one answers.

**Cost.** None.

**Test.** `TestWhatWasMendedForNoncesHoldsForOrders`.
