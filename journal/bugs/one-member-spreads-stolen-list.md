# One cut-off member passes a stolen key's list to the running majority

**Found by** a tester, a model, that tried to break [the fix before](stolen-home-reseats-the-group.md).

**How it shows.** A follower restarts, and can't reach the others for 9 s. Meanwhile it takes a list that a removed member's home has signed. Once its links return, the other two take that list from its hellos, and finality stops. Nothing is lost.

**Cause.** To that follower this looks like a restore whose other members are gone. And any member believes the newest list in a hello, which is how a group that old disks formed gives way.

**Still open.** Two cures were weighed, and neither was built. Hellos could mark a list as hearsay, which running members would ignore. But a list that names only that follower would have it found a group and hold a roll call, in which the thief can add entries anyway. Refusing a list that is dated ahead would stop only this script, since any date after the follower's last entry will do. The manual now has the proxy refuse that path until the hand-over.

**Test.** The script `patches/one-member-spreads-stolen-list`, which is expected to fail.
