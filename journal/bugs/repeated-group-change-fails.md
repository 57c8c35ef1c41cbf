# group remove and group replace fail when repeated

**Found by** a tester, a model, on real processes.

**How it shows.** The second run exited 1, though the manual calls it safe.

**Cause.** The check for a mistyped name also caught a member that had been removed.

**Fix.** The group remembers the last ten names that it removed, outside the signed log. A repeat waits for the change to end, and succeeds.

**Cost.** A leader of the last release remembers none.

**Test.** `TestASingleAnchorGrowsAndItsMembersChange`.
