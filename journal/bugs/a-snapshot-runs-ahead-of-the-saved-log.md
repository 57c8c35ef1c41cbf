# A snapshot ran ahead of the saved log, and a restored anchor lost final blocks

**Found by** a tester, a model.

**How it showed.** The syncs of four validators' copies of the anchor's log stalled for 16 s. All were killed, and the anchor was restored. It signed terms at height 24, though block 52 had been final, and every node then exited at each start.

**Cause.** A snapshot was written of a block whose entry was only in memory. The next start could not place that ledger, so it kept the chain closed. It still answered the roll call, without the commits that it had acknowledged.

**Fix.** Every job of the Saving lane waits for the Durable lane. A job that makes room copies the anchored state when it likes, so meanwhile that state stays within the saved log. A node whose chain is closed counts in no roll call, unless its log shows loss. It then answers as a wiped node does, and counts among the faulty. The first fix had that one abstain too, and a lone validator with a deleted log then never came back from a restart of its anchor, which shows no entries during a roll call. Moving the anchored state only to saved entries would be simpler, but would put a sync before every final receipt.

**Cost.** A roll call waits if over a third of the stake has a copy of the log that looks whole and ends before its snapshot, and may then need the operator's word.

**Test.** `TestARestoreKeepsEveryFinalBlockWhicheverLaneHadStalled`, `TestWhileRoomIsMadeTheStateStaysWithinTheSavedLog`, `TestALoneValidatorThatHasLostItsLogEndsARollCall` and `TestANodeWhoseChainIsClosedCountsInNoRollCall`. Every run of the simulator also checks each snapshot against the saved log.
