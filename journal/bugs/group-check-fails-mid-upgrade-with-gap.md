# `group status --check` failed a sound group in its upgrade

**Found by** a tester, a model, on the real programs.

**How it showed.** Every member had the same gap. With two of three upgraded, the check said that the group was not whole.

**Cause.** A member of `babb51e` tells of no gap, which passed for a whole log.

**Fix.** The check compares only the logs of members that tell of theirs.

**Cost.** None.

**Test.** The fix and its test went with protocol 8, since every member now tells of its gaps.
