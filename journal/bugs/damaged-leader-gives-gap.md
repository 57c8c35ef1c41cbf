# One bad bit at the leader makes a new member skip the old log

**Found by** a tester, a model, on real processes.

**How it shows.** A member with a new disk voted without 20,000 entries, though a third member had them. Nothing reported the gap, and nothing filled it.

**Cause.** The leader answered any read error with its summary, and the member asked nobody else. A read error also passed for a match of two logs.

**Fix.** A member asks for a piece that skips nothing, from the leader and then from each other member in touch. It takes a summary only when all have said that they lack the piece. [The gap is then reported and filled](slow-member-leaves-a-gap.md). A member no longer takes its own log to hold what it can't read.

**Not chosen:** never skipping. With one member dead and one damaged, a bad bit in a file that signing does not need would then stop finality.

**Cost.** A few more round trips for each piece that the leader lacks. A leader of the last release still gives its summary at once.

**Test.** `TestANewDiskGetsWhatTheLeaderCantReadFromAnotherMember`.
