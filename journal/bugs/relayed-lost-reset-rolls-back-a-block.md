# A lost reset that was relayed just after a roll call rolled back a final block

**Found by** a tester, a model, on real processes.

**How it showed.** One validator alone had read a reset, and missed the restore. The other three answered, and the anchor logged a block from their notice. Before they read that, the fourth came back and relayed the reset. They took it, the anchor exited on a second history, and after the next restore that height held a fork block.

**Cause.** An answer to a roll call bound its node to nothing.

**Fix.** From the moment that it reads its log for an answer, a node takes no entries from peers. The anchor's replies name the roll call until they have brought the node past that start's first entry, and only then does it take them again. A restart forgets this, but that node signs nothing until its log agrees with a fresh head.

**Cost.** A node that loses the anchor just after answering can't follow the log through its peers until it reaches the anchor again. During a roll call, a holder of lost entries must reach the anchor itself, or a node that has not answered.

**Test.** `TestNodesThatHaveAnsweredARollCallTakeNoLostResetFromAPeer`.
