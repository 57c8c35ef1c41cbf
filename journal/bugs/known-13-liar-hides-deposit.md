# One lying node could leave a deposit out of a statement

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A proxy dropped one row. The statement had two rows of three, and an opening balance that was 5,000 too high, so it added up.

**Cause.** Each page came from one node, and the opening balance is worked back from the rows.

**Fix.** Every row is proven, so lists can be joined, and need not agree. A statement joins those of two nodes that keep the whole span, or else those of all nodes. A row is proved once, whoever lists it.

**Cost.** A second list. If under two nodes keep the span, every listed node must answer.

**Test.** `TestAStatementIsWholeOrRefused`.

**The only node with the span.** That one could still hide a deposit. No node can prove a balance at an old block, and the chain commits to no account's list. But it commits to every body. So a lone list is now held against each batch from the anchored tip back to the span's start, and a missing payment is an error that names it. A list that leads back to an empty account needs no check, since a hidden deposit would leave a balance there. Such a list could still lack a payment that moved nothing.

That downloads 161 bytes for each of the chain's payments since the start, and about 364 for each batch, so a long span on a busy chain runs out of time and is refused. Setting the witnesses to 1 believes the node. `TestAStatementIsWholeOrRefused` has the liar alone, an honest node alone, and a forged body.
