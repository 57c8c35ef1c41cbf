# A new validator signed twice, once a restore had lost its start

**Found by** a tester, a model.

**How it showed.** A validator started for the first time, read its own `started` entry, and voted. It and the anchor then lost their disks, and no node in the roll call had the entry. The key counted as new again, forgot its lock, and prevoted nil in the same round.

**Cause.** A key signed as soon as its own log held the entry. A reset had to be saved by a quorum first, but a start did not. The entry for a key's move to another machine could be lost in the same way, and the old machine's record would then have passed for sound.

**Fix.** An answer to a survey names the record that the sender's saved, fresh log lists for the asker. A node signs, and answers firmly, only once a quorum of the set that the anchor requires has named its record. Names never repeat, so an answer from another history can't count. A record that has voted under its name on the present fork skips the wait, so a plain restart needs no more than before.

**What lost,** on paper.

| Design | Why not |
|---|---|
| Doubt an unstarted key if a roll call follows its registration | It needs no wait, but does nothing for a move. |
| Put the saved length of the log in each status | A length does not tell two histories apart, and every start would need a prompt status from everyone to everyone. |

**Cost.** A first start, a reboot or a move takes one more round trip among peers, after the slowest reader of a quorum has the entry. A validator that reboots while the last anchored set has no quorum up waits for that set, or for the reset. A peer of the release before counts as having saved any start, so the guard is whole only once all have upgraded.

**Tests.** `TestAJoinerSignsNothingUntilAQuorumHasSavedItsStart` and `TestAMovedKeySignsNothingUntilAQuorumHasSavedItsStart` both failed before.

**Seen on the way.** The new messages reshuffled the simulator's dice, which showed one bug and three wrong tests.

- Turns that failed only for want of a slow reader still counted once it had read the reset, so a liar that claimed to sit out got a needless renewal. They are now forgotten. `TestALiarAndASlowReaderBringNoForkAfterFork` showed it.
- `TestForgedAnnouncementsCostAPeerFewChecks` left to chance whether its guest had a link. It now makes one.
- `TestAMovementOutlivesARestoreAtEachStep` took a withdrawal for final after 3 s. It then waited until it was, for up to 10 s at each node. It demands the 3 s again, at every node, unless two of that node's own lags after the anchoring end later. In one seed they do.
- `TestFollowersThatReplaceADeadSetAreCutOffOnlyUntilTheReset` gave every follower 2 s to notice. One that turns to a fellow has an upstream that answers, and so has its lease. The others still get 2 s. That hid [a bug](followers-keep-one-another-in-touch.md), and the test is back as it was.

`TestAJoinerWhoseStartWasLostAsksForItAgain` waited for a joiner to vote by a start that had been lost, which is this bug. It now demands that the joiner does not, and that it votes once it has a new entry.
