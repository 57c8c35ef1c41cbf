# A client that sleeps through a restore can refuse the anchor (open)

**Found by** a tester, a model, on real processes.

**How it showed.** A restore lost the proof of a client's last checkpoint. The client made no call until nodes had pruned that block, and then refused the anchor. A new client worked.

**Cause.** To believe a changed log, a client needs the headers from the restored anchor's next proof down to its own checkpoint. Only an archive still has them.

**Why it is open.** Without those headers the restore looks just like a second history that has lost final blocks, which a client must refuse: the case "proves only a later batch" of `TestAnotherHistoryIsBelievedOnlyIfItLosesNoFinalBlock`. Nodes or the anchor would have to keep headers for longer. That was not tried.

**Test.** `TestOpenAClientThatSleptThroughARestoreRefusesTheAnchor`, for the Go client. The tester used TypeScript's.
