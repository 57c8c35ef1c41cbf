# One validator of a second history stops the true anchor

**Found by** a tester, a model, on real processes.

**How it shows.** A second history had removed all validators but one. When that one came back, every member of the true anchor exited for good.

**Cause.** The anchor counted the set of the highest proof that it was shown, of any history, and the latecomer had all of that set. It also never forgot that a validator had differed, so two that were mended in turn added up to a third.

**Fix.** A shown set counts only if its history goes on from this log, or if this log left it by a start of its own. A poll that matches the log clears its validator.

**Not chosen:** counting no shown set once the roll call has ended. An anchor that a replaced set had answered would then go on signing after the true set had shown it the blocks that it lost.

**Cost.** If both histories have restarted since they parted, only the log's own sets can condemn it.

**Test.** `TestTheSetOfASecondHistoryStopsNoSoundAnchor` and `TestValidatorsThatWereMendedInTurnDoNotAddUpToAThird`.
