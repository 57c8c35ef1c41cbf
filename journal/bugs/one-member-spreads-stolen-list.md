# One cut-off member passes a stolen key's list to the running majority

**Found by** a tester, a model, that tried to break [the fix before](stolen-home-reseats-the-group.md).

**How it shows.** A follower restarts, and can't reach the others for 9 s. Meanwhile it takes a list that a removed member's home has signed. Once its links return, the other two take that list from its hellos, and finality stops. Nothing is lost.

**Cause.** To that follower this looks like a restore whose other members are gone. And any member believes the newest list in a hello, which is how a group that old disks formed gives way.

**Fix.** A posted list is marked as hearsay, and the mark goes with it into hellos and Raft's log. Only a member that has no list, or has heard no majority since its start, takes hearsay. A member drops it, and any group that it founded on it, once it hears a leader with a sure list or a majority of its own. A group that was founded on hearsay ends no roll call until the validators have handed that list's entry back.

**Not chosen.** Having only a group with a leader ignore hellos' lists leaves the members open during an election or a restart, and keeps a backup's group from learning that it is out of date. Refusing a list that is dated ahead would stop only this script, since any date after the follower's last entry will do.

**Cost.** A backup that hears its old members drops even a true list, and gets it back in their roll call. A thief can still add entries in the roll call of a member that it has cut off.

**Tests.** `TestAStolenListSpreadsToNoMemberThatHearsItsGroup`, `TestABackupFromBeforeItsMembersWereReplacedFindsTheNewOnes`.
