# Every member exited at a reset, once its folder in memory had been cleared

**Found by** a tester, a model. [An earlier fix](wiped-validator-signs-lower-fork.md) had brought it.

**How it showed.** A cleaner deleted the members' folder under `/dev/shm`. At the next reset all three exited together.

**Cause.** A member took a failure to keep its spare copy of the reset for fatal.

**Fix.** It warns, and goes on.

**Cost.** That member has no such copy until it restarts, as after a reboot.

**Test.** `TestAResetGoesAheadThoughItCannotBeRemembered` failed before.
