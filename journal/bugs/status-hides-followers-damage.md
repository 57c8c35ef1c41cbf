# The status hides a follower's damage

**Found by** a tester, a model, on real processes.

**How it shows.** A follower had found a damaged file, and no member's `/v1/status` named it.

**Cause.** The leader answers that call, and knew only its own files.

**Fix.** Hellos carry the damage, and the status names each member with its file. `group status --check` fails on it. A damaged member checks again each minute.

**Cost.** None.

**Test.** `TestANewDiskGetsWhatTheLeaderCantReadFromAnotherMember`.
