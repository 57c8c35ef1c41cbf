# A site's outage used up a follower's wait

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A follower and one validator were cut off for 130 s. The validator then skipped to a snapshot. The follower took that at once, and lost history that a quorum still served.

**Cause.** [The follower's wait](follower-skips-what-peers-retain.md) ran while it heard any peer, even one that was just as far behind.

**Fix.** It runs only while a linked peer lists a snapshot past the node's last block. An archive's does too. A peer that merely holds a later batch does not count, since that may be a proposal from just before the cut.

**Cost.** The wait of 5 s or 2 minutes can start later.

**Test.** `TestAFollowerSpendsNoPatienceBesideAPeerThatIsCutOffToo`.
