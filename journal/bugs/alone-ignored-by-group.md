# A group ignores --alone

**Found by** a tester, a model, on real processes.

**How it shows.** A group asked for `--alone`, and stayed halted when all its members were restarted with it.

**Cause.** The members resumed with no roll call, and the flag counted only in one. It also counted only at the leader.

**Fix.** [A restarted majority now holds a roll call](../votes-end-with-the-process.md). Hellos carry the flag, so any member's counts. It also counts outside a roll call, if a notice has waited 15 s.

**Cost.** The flag is now as dangerous at a follower as at the leader.

**Test.** `TestAnyMembersWordToSignAloneCounts`.
