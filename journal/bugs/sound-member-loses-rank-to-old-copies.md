# `--alone` at the sound member did not end the halt

**Found by** a tester, a model, on the real programs.

**How it showed.** Two members waited in a roll call on old copies. The third joined with its whole log and `--alone`. The manual said to restart all three, and the group formed on an old copy each time.

**Cause.** On joining, the member took the others' Raft log, and kept its later entries only as a surplus. Only a leader hands a surplus over, and founders are ranked by Raft's log first.

**Fix.** That member asks for the lead, and gets it. The restart is needless, and has left the manual.

**Not chosen.** Ranking by length, or taking any member's surplus. That may be a second history, which nobody has vouched for.

**Cost.** One change of leader.

**Test.** `TestAWordToSignAloneHoldsOnlyForTheLogThatItWasGivenOn` used to demand the halt. It now demands that the group signs, and only on that log.
