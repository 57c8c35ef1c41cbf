# The group's check passed a wrong clock

**Found by** a tester, a model, on the real programs.

**How it showed.** With one clock 15 s fast, `group status --check` exited 0. One sound member then stopped, and so did all deposits, with an error that named no member.

**Cause.** [Our fix for wrong clocks](../most-clocks.md) made them matter, and left them out of the status.

**Fix.** The status has `clock_ahead_ms`, the check fails on it, and a gauge and an alert follow it. The refusal names the members that differ.

**Cost.** None.

**Tests.** `TestTheGroupsCheckFailsOnAWrongClock` and `TestTheStatusNamesAMemberWhoseClockIsOff`.
