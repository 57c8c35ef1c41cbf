# `group status --check` passes a group that accepts no token

**Found by** a model that tested the real programs.

**How it showed.** Every member had a revoked token, and the check exited 0.

**Cause.** It looked only at whether the members' tokens differ.

**Fix.** It also fails on `token_revoked`.

**Cost.** None.

**Test.** `TestTheGroupsCheckFailsOnARevokedToken`.
