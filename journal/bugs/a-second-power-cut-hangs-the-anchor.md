# A second power cut hangs the anchor

**Found by** a tester, a model, before the rule that caused it was released.

**How it showed.** With one validator of four down, the members lost power for 12 s, and again just after they had begun to sign.
They then took themselves for a restored copy and waited for every validator, although all disks and notes were intact.

**Cause.** A member's notes count as whole if the log has gone on for under 10 s past them. That time included the outage,
in which nothing could be noted. And a start rested for 5 s after writing only what it had recalled, so the start's own entry went unnoted.

**Fix.** The time before a start's entry is left out, and a start notes its first change at once.

**Cost.** One more small write at a start.

**Tests.** `TestASecondPowerCutWaitsForNoMoreThanAQuorum` and `TestShortLivesBetweenPowerCutsAreNoted`.
