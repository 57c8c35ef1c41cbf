# A lost reset that was relayed just after a roll call rolled back a final block

**Found by** a tester, a model, on real processes.

**How it showed.** One validator alone had read a reset, and missed the restore. The other three answered, and the anchor logged a block from their notice. Before they read that, the fourth came back and relayed the reset. They took it, the anchor exited on a second history, and after the next restore that height held a fork block.

**Cause.** An answer to a roll call bound its node to nothing.

**Fix.** A start's first entry names its roll call. From the moment that a node reads its log for an answer, it takes entries from peers only if they include that one. A restart forgets this, but that node signs nothing until its log agrees with a fresh head.

Our first fix took nothing from peers until the anchor itself had shown the outcome. Another tester, a model, cut a node from the anchor during a plain restart, and it then followed the log no further.

**Cost.** During a roll call, a holder of lost entries must reach the anchor itself, or a node that has not answered. If a roll call never ends, a node that answered it can't follow the log through its peers until it reaches the anchor again. A tester showed that, and `TestOpenARollCallThatNeverEndsKeepsPeersEntriesOut` runs it. We tried no fix: without a clock, a later start's entry looks just like a lost one's.

**Tests.** `TestNodesThatHaveAnsweredARollCallTakeNoLostResetFromAPeer`, `TestANodeThatHasAnsweredARollCallTakesFromPeersOnlyItsOutcome`, `TestAStartsFirstEntryNamesItsRollCall`.
