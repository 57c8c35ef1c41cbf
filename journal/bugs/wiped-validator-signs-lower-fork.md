# A wiped validator signed for a lower fork, after a restore went by a replaced set

**Found by** a reviewer and a tester, both models. [An earlier entry](signer-of-a-lost-reset-signs-lower.md) admits the case.

**How it showed.** A reset gave a joiner most of the stake while three founders were down. The fourth voted on fork 1, and was wiped. The anchor was restored from before the joiner's registration, and only the three answered its roll call. It signed on at fork 0, and the wiped validator voted there.

**Cause.** Nothing in reach held a trace of the reset.

**Fix, in part.** Each member keeps the last reset in its machine's memory, before anyone can read it. A roll call also needs a quorum of that reset's set while the log lacks it. That quorum either hands the reset back, or shows that nobody can have signed for it. Unlike [the witness that members once kept](../votes-end-with-the-process.md), this file vouches for nothing, so one that is left behind can only cost a wait.

**What is left.** If the machine is lost or rebooted as well, no trace remains. The anchor and every running node are then in the same state as after a plain outage in which one validator lost its disk. No rule can go on in one run and stop in the other. `--alone` gives the guard up too, as it says.

| Option, not built | Why not |
|---|---|
| Sign nothing from a log that is over an epoch old, until the operator confirms the set | It is safe, but every power cut of over an epoch would then stop finality until an operator came. |
| Have a wiped validator refuse a fork that is older than such an outage | It would be benched after ordinary faults, and the other founders would lose the final blocks all the same. |

**Cost.** The anchor needs `/dev/shm`, as in the release before. A restore that loses a reset whose set is absent now waits for that set, or for `--alone`.

**Tests.** `TestARestoredAnchorWaitsForTheSetOfAResetThatItRemembers` failed before, and `TestARememberedResetThatItsSetNeverSavedIsGivenUp` guards the other side. `TestOpenARestoredAnchorGoesByASetThatAResetReplaced` still shows what is left.

## A second attempt

Four more ways to lose that trace are closed.

| Case | Fix | Test |
|---|---|---|
| The machine reboots | A second copy is in the user's cache folder, which is in no home's backup. | `TestAMemberKeepsItsLastResetWhereARebootLeavesIt` |
| `--alone` | It no longer overrules a kept reset. The operator must delete the file. | `TestAloneGivesUpNoResetThatTheMachineRemembers` |
| Only a follower's machine is left | Members tell the leader what they keep. | `TestAResetThatOnlyAFollowersMachineKeepsIsWaitedFor` |
| A second history's reset, or one that was given up, held a true log up | The file names the reset's history. | `TestASecondHistorysResetHoldsNoTrueLogUp` |

A folder that is missing, or a file that is damaged, no longer stops a start.

What is left needs every member's machine to be lost or rolled back whole. We again did not build the operator's confirmation. The anchor can't tell that case from a plain outage, so it would have to ask after every outage of two epochs, and the simulator rightly demands that those end with no operator. Naming the log's head for `--alone` was not built either, since the operator would read it from the old copy.

**Cost.** A small file for each chain stays in the cache folder. A pod has that copy only if it is given such a folder.
