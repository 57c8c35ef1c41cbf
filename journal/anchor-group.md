# The anchor as a group

**The problem.** The anchor was one process. While it was down nothing became final, and a standby behind a proxy ended in a second history. Raft mends that only while its members keep their disks: with one of three on an old copy, etcd's library lost a committed entry and committed a rival. [group-model.md](group-model.md) has the search of the rule below, and [docs/anchor.md](../docs/anchor.md#a-group-of-members) how to run it.

## The rule for old disks

Raft knows a member by a random *ticket*, which is not its name.

1. A member keeps its ticket over a restart only if its witness in `/dev/shm` names a write that its disk holds. A lone voter never does, since a copy of its home may have run elsewhere.
2. Any other is a *stray*, with a new ticket and its old log, which stands still. A leader admits it as a learner. It swaps its log for the leader's in one write, and a joint change then swaps its tickets, so a quorum never shrinks.
3. A majority of strays founds a new group on the best log. Each binds its ticket to that one call and saves its promise first. So all were strays at one moment, and the old group is dead from then.
4. Logs rank by whether they hold the newest known roster, and then by group, term, index and published length.
5. What the best log does not know to be committed goes to the anchor unsigned, and counts only if it still fits after the roll call.
6. A roster changes by one vote at a time, and Raft's voters follow only once the validators hold it. A leader that learns of a newer roster than its log's ends its group.

| First plan | Why it fell |
|---|---|
| The higher group number silences the lower | A backup from before the group grew founds a higher group beside the healthy one. The number now only ranks logs, and the roster ranks before it. |
| A member takes the new group's rank when it promises | A call that fails then leaves an empty group that outranks the live one, and the next power cut loses entries with no old disk. |
| Send the founder's snapshot, and its tail as ordinary entries | A member with only the snapshot outranks those with the tail. |
| Apply the tail when the group is founded | It may be the rival of an entry that validators hold, so signing it makes a second history. |
| Send the members' traffic to a second port | A running single anchor could not grow without a new setting and a restart. |

A single anchor ignores its Raft log at each start. At first it founded its new group on that log like any member. A script that rewrites a published log to age it then halted the chain, because Raft's commands put the old history back. A backup copied over `data/` would have met the same.

## Elections

Only the leader's Raft is ticked. The library draws a follower's timeout from `crypto/rand`, which no seed repeats, and with round trips of 140 ms two followers would often stand at once. Followers at first stood in a fixed order, the healthy first. That split votes too, and [was replaced](elections.md). Writes are asynchronous, so a slow disk stops no heartbeat: the leader hands over if a quorum is twice as fast, and is not deposed when all are slow. A slow write counts against its member for 30 s, which at first kept a hung leader for 20 s when another disk had hung for 10 s shortly before. So beside a leader that is stuck, only the others' last and unfinished writes count. Counting only the unfinished ones made the lead bounce among slow disks.

The longest pause of commits in the package's simulation, with round trips of 140 ms:

| Fault at the leader | Raft's own checks | Ignoring a leader that stops hearing | Ignoring one that answers 500 ms after a quorum |
|---|---|---|---|
| It sends but does not hear | 2.6 s | 1.5 s | within 1.5 s |
| Its links take 750 ms more | not run | 7.6 s | 1.1 s |
| The worst of 100 to 1,250 ms more | not run | 7.6 s | 1.2 s |

The slow leader's heartbeats came back in the middle of each election, and called it off. With the second design, over 25 seeds of three and of five members, a killed, frozen, cut or wiped leader cost 1.1 s at the median and 1.24 s at worst, and a hung disk 0.74 s.

The first form of the third design counted the quorum by the roster. One seed in 1,500 then found a halt: the only member that stayed was a majority by itself, and so ignored for ever the leader that was being removed.

On real processes, `scenarios/anchor-leader-dies.toml` has the same round trips and 1,000 payments a second. Over four runs on four shared cores, the longest time with no new final block was 1.4 to 1.7 s for a killed leader, 1.8 to 2.4 s for a frozen one, 1.6 to 1.9 s for a slow one and 1.5 to 2.0 s for one that was cut off. With no fault it is 1 s, the time between blocks. After a power cut the group signed again in about 3 s with all members, and 8 s with a bare majority.

## Can the tests fail?

Each of these changes fails them: trusting a disk with no witness, founding on any log, dropping the tail, ranking without the roster, not waiting for the last member, and answering reads with no round of heartbeats. Replying before a write was saved failed only one test by chance, so it got its own.

A sweep of 4,000 seeds found two more things. In three seeds, a member that was added again before its removal had ended kept its old ticket, and blocked all later changes. In one, the test was wrong. An old disk of the only voter founded a group while the validators had yet to copy a newer roster, and a log with that roster then undid the group, after a roll call. That is the loss which a majority of old disks is allowed, but the test blamed the second founding for it.

## Launching

Three members by default would have left an operator who follows the earlier manual with one process and no majority. So members that the operator did not name get their votes only once they start.
