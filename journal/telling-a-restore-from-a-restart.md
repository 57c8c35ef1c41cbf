# Telling a restore from a restart

## The problem

Three known bugs had one cause. A roll call ended on a bare quorum, or on `--alone`, whether or not the anchor had any reason to believe its disk.

- A rescue is saved by 11/30 of the stake, which shares only a thirtieth with a quorum. So [liars with a thirtieth could hide it](bugs/few-liars-hide-a-rescue.md).
- A closing is saved by no validator at all. So [validators that returned opened the chain again](bugs/restore-opens-a-closed-chain.md).
- `--alone` [believed any copy](bugs/alone-on-an-old-copy.md), even on the machine that had signed the rest.

The members already noted resets and closings outside their homes. But a missing note meant both "there was none" and "this is a new machine", so the notes failed open.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| More witnesses | To outvote a third of liars in a quorum they would need two-thirds of the stake, and then no rescue is needed. |
| Every roll call waits for 29/30 of the stake | Safe, but one dead validator of four would then halt every restart. |
| `group backup` marks its copy | It fails open for `cp`, `rsync` and a volume's snapshot. |
| The home notes its own inode | A volume's snapshot keeps that. |
| A restore must name the expected fork | A new flag, and every restore becomes attended, also where all validators answer. |
| **Each member notes the log's length, and a roll call without such notes needs more** | Chosen. |

## The rule

A member's *reach* is the length at which its machine last saw the log in a group that signs. It goes to `/dev/shm` after each change, and to the cache folder every 5 s and at exit, on a goroutine of its own. No reader waits for either.

The notes are *whole* if most of the log's members have a reach, and the log has not gone on for 10 s past the longest, [outages aside](bugs/a-second-power-cut-hangs-the-anchor.md). A majority noted each reset and closing, so one of them would tell of it. The second condition catches a snapshot of a whole machine, and a machine that the group left long ago.

| The notes | The roll call ends on |
|---|---|
| Whole | A quorum, as before |
| Not whole | So many validators that the silent and a third of liars could not have been witnesses, or on a quorum and `--alone` |
| Not whole, and the log is old enough to have closed | A quorum and `--alone` |
| Any reach is past the log | Never `--alone` by itself |

The second and third rows wait for protocol 9, since a member of the last release keeps no reach, and its first start must not look like a restore.

## What attacking it found

- **A founder replays the commands of its old Raft log,** whose stage says that the group signs. A restored copy would have noted a reach at its first start, and trusted it at its second. So nothing is noted between `Restore` and `Seat`.
- **A sound member that joins a group of old copies told of no reset,** since its own disk had it, but its reach would have counted. It now tells of its notes until the group signs.
- **The reach is written again and again, and the other notes once.** A cache that was cleared under a running member would have got back only the reach, and passed for whole. So a reach names the notes that it needs.
- **A change that the last group may have committed is not in the log until the roll call ends.** A member that had applied it would have barred `--alone` for good, so such changes count as held.
- **A home keeps its name on another member's machine,** so [it reads that member's notes too](bugs/alone-ignores-another-members-notes.md).
- **The suspended count.** With half the stake suspended, a third of liars are witnesses by themselves, and the suspended are the new quorum. So their answers are now heard, and needed.

## Cost

A restore on new machines needs `--alone` if over a thirtieth of the stake is away, and so does one after a rescue whose lost validators stay lost. So does a reboot of machines that keep no cache folder. Each member writes one small file to memory for each change, and syncs one every 5 s.

## What no rule can mend

| Two runs that look alike | Why they need different answers |
|---|---|
| The stake is lost, and the members then lose power. Or they rescue or close the chain, and are put back whole, with their notes, to that same moment. | The first must sign with a quorum, or no power cut would end by itself. Deleting the notes from such a snapshot tells them apart, and the manual says to. |
| A new machine has the newest backup, and all nodes are gone. Or it has an older one. | `--alone` must work for the first, or the escrow is never paid out. For the second it closes at an old block. |
| Every validator is lost. Or all have gone on with a restored copy, and an old member still runs. | It must close the first chain. It can no longer rescue the second, since all but a thirtieth of the stake has answered the later roll call. |
| The anchor is lost while the founders are cut off. Or before that a joiner registers and a reset seats it, which no founder reads. | All founders answer in both. Only an operator at every restore could tell them apart, and he would have to ask the same nodes. |
| The true validators have all been replaced since the backup, and the new ones answer. Or they are slow, and a set that a second history seated answers. | The first must end, or an old backup would restore nothing. The notes can't choose, since the machines that signed the second history are the ones on which it is undone. |
| A thief of the anchor's key shows a joiner and a reset that he has forged. Or a true joiner shows them, to machines that were put back with their notes. | The entries must be taken in the second, where they may be the only trace of final blocks. Trusting a note in memory that the log is whole [has lost blocks before](bugs/wiped-quorum-proves-old-log-whole.md), when the anchor went back to a machine that it had left. Taking entries only from a third of the stake would lose a final block that one honest validator of the roll call holds. |

## What a second reader found in the tests

The rule trades liveness for safety: six of the 36 runs of `TestARestoreAtEachStepOfARescueKeepsEveryFinalBlock` used to recover alone, and now need `--alone`. The simulator's power cut also no longer loses a member's notes, as the real one does not. `TestPassingTroubleClosesNothing` and `TestAStandbyLeavesTheLeaseAloneWhileTheAnchorIsDown` depend on that. Two gaps are left. No random fault moves a member to a new machine, and the simulator keeps the newest note through a power cut, where the real one can be 5 s old.
