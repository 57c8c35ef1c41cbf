# A moved member is said to vote before it has the log

**Found by** a tester, a model, on real processes.

**How it shows.** `kestrel group add NAME=NEW_URL` exited 0 at once, while the new process was a stray.

**Cause.** The status paired the new URL with the old process's last hello.

**Fix.** After a seat moves, the status counts only a hello that echoes a stamp from after the move.

**Cost.** A member that only gets a second URL shows as absent for a round trip.

**Test.** `TestASeatThatHasMovedIsNotSaidToVoteByItsOldProcess`.
