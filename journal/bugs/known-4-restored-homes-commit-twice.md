# Two restored homes committed a second block at one height

**Found by** reviews of the protocol, and shown on real processes by a tester. All were models.

**How it showed.** Two of four homes came back from a backup, `signer/` included, and the only peer in reach was as far behind. They committed a rival at a height that was already committed.

**Cause.** A node trusted its record when the chain could not do without it, and nothing in a record shows that it is old.

**Fix.** Something outside the disk must vouch for the record. Each write also puts its hash in `/dev/shm`, before the signature leaves. A record that this witness does not match is recovering, as a lost one is: the node sits out until a quorum of others has bounded what it can have signed, or a new fork opens. Its report to a carry counts as partial. So a killed process goes on as before, and a rebooted machine never signs on its disk's word.

That makes a whole cluster recovering after a power cut, so a renewal had to come in seconds, not after 15 or 53. `startup/missed.go` asks for one as soon as those who sit out are needed, by signs that a few liars can't fake.

**Cost.** If the quorum needs a rebooted machine, there is one reset, and so there is at the upgrade. In the simulator, with seven validators and three seeds each:

| | A block past the fork block | Fresh batches |
|---|---|---|
| All reboot, or three, or one while two are down | 1.4 to 2.0 s | 5.9 to 6.0 s |
| All reboot, and read the anchor up to 4 s late | 3.9 to 4.6 s | 7.9 to 8.6 s |

Before, all of them voted again 0.2 to 1.2 s after a power cut. Most of the difference is the carry's 4.5 s for reports, none of which counts as whole. No receipt was revoked. Of random seeds 501 to 2,000, 505 had a renewal, against 50 in 1,500 before. While so much honest stake is down that the quorum needs a liar, it can get renewals by saying that it sits out, where it could already stop the chain. A signature costs two more writes to memory, and each key leaves one page there until the next reboot.

## What was tried first

**The file's inode and time of change,** saved in the record. That exposed a restore by copying, but a snapshot of the disk brings both back. It is gone, and `chown` no longer costs a record.

**A new fork in place of all trust** (`alternatives/fork-in-place-of-trust.patch`) failed twelve directed tests, and was dropped untraced. It made a reset of every restart that the quorum needed, where the witness spares all but reboots. We did not run that patch again. The same kinds of test failed on this design, for these reasons:

| Test | Why | Now |
|---|---|---|
| `TestRestartIsQuick`, `TestVoteSignedBeforeACrashGoesOutAgain` | They cut the power, and wanted a vote on the record's word | They lose unsynced writes and keep the memory, with the same limits |
| `TestNoRenewalWhereAForkWouldNotHelp`, "a power cut" | That is now a renewal | Split into "all restart" and "two of seven reboot" |
| `TestClusterThatStopsBeforeADeadlineCommitsSoonAfterIt` | The wait for reports | The old limits for a restart, and 6 and 8 s for a reboot |
| `TestJoinersWithOnlyAKeyLosePowerDuringTheirFirstStart` | It watched one fork, and the block came on the next. This is what had looked like a missed promise. | The same 10 s on any fork, and a count of forks |
| `TestEmptyDiskIsBelievedOnlyAtTheFirstStart`, `TestUnclearedNodeVouchesForAWipedOne` | A renewal freed the nodes before the script looked | The anchor grants none meanwhile |
| The three that start released homes | The upgrade is a renewal | Exactly one, and each receipt keeps its batch and place |

Two random seeds, 618 and 1767, showed a real halt. A follower had saved a floor, rebooted and then got a seat. It would not ask for its first start until its record was sound, and an unstarted key can't sign the fork block that would have made it so. It now asks anyway.

The need for a renewal was at first weighed at every step, over all peers. It is now weighed every 150 ms. A tester then found two things that a reset after a power cut meets: [absent joiners](absent-joiner-blocks-renewal.md) and [slow clocks](slow-clocks-revoke-receipts.md).

**Peers as the witness** can't do. A restored node that hears one liar and one laggard sees just what a sound one sees when the fourth is down. And if all disks go back together, no peer remembers anything. **The anchor as the witness** would have to hear of every precommit, since a lease on heights ahead would leave those heights unsigned for good. No block could then commit while it is down.

**Not syncing the record** is now safe for promise 1, since nothing trusts it after a power cut. No random seed misses the sync any more, so its mutation now has a directed test.

## Still open

A machine that is restored with its memory takes the witness back too. [The key that moves back](moved-key-signs-twice.md) is fixed, and that entry says why this can't be. `TestOpenASnapshotWithItsMemoryCommitsASecondBlock` shows it.

**Tests.** `TestADiskSnapshotCommitsNoSecondBlock`, `TestAClusterThatIsRolledBackAsAWholeCommitsNoSecondBlock`, `TestOnlyTheNewestRecordIsTrustedAndOnlyUntilAReboot`, `TestAKillAtAnyWriteLeavesTheRecordTrusted`, `TestARebootThatTheQuorumNeedsCostsOneRenewalAndNoReceipt`, `TestARebootedNodeThatCannotReachTheAnchorBringsNoRenewal`. The simulator no longer excuses a restored node anything.

**Four of those tests had been loosened too far,** as a model found by reading the changes. The system passed each once it was strict again.

| Test | What it let pass | Now |
|---|---|---|
| The joiners' first starts | A needless renewal | Fork 1, unless power was cut |
| `TestClusterThatStopsBeforeADeadlineCommitsSoonAfterIt` | Any number of forks | One for a restart, and at most two for a reboot |
| `TestJoinersLosePowerAtEachStep` | A renewal after a mere kill, which half of its stops are | One only if a joiner's memory was emptied. Of 325 cases, 33 had a renewal, all of them among the 297 with a reboot. |
| The released homes | Any block at the locked height | None there on the old fork. The locked block must bring a batch, and the new fork must make that final. |
