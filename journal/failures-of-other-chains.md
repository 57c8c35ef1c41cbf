# Failures of other chains

Each of these has broken another system, so a directed test tries it here.

| The test does this | It broke | Test |
|---|---|---|
| Cut each log at every byte of its tail | Tendermint | `TestNodeRecoversFromEachLogCutAtEveryByteOfItsTail`; `reclog.TestCutAtEveryByte` |
| Crash between signing and sending | Tendermint | `TestVoteSignedBeforeACrashGoesOutAgain` |
| Restart over a third at each step | Tendermint | `TestOverAThirdRestartsAtEachStep` |
| Race a block vote, a nil vote and a fork change | Horcrux | `signer.TestSignaturesOnlyRise`; `TestSignerRefusesALowerForkThatAStaleAnchorAsksFor` |
| Pick the same proposer after sync, restart and rollback | Tendermint | `TestSyncedRestartedAndRolledBackNodesPickTheSameProposer` |
| Roll back to a set change, and two either side | CometBFT | `TestRollBackToEitherSideOfASetChange` |
| Sync while the set changes at every block | Malachite | `TestSyncWhileTheSetChangesAtEveryBlock` |
| Zero stake, an unknown leaver, all leaving, the largest stake, a swap | Penumbra | `anchor.TestLeaving`, `TestEveryoneLeavingAtOnce`, `TestLargestStake`, `TestSwapInAFullSet` |
| Lose a round's votes, then send nothing new | Malachite | `TestRoundWhoseVotesWereLostMovesWithNothingNewToSend` |
| Show a prevote quorum to one node, round after round | Malachite | `TestPrevoteQuorumShownToOneNodeRoundAfterRound` |
| Ten minutes' partition, then dead proposers | CometBFT | `TestLongOutageAndThenDeadProposersInARow` |
| Votes for many future rounds, heights and forks | Monad | `TestVotesForTheFarFutureKeepMemoryFlat` |
| Pause a node for 500 blocks | CometBFT | `TestNodePausedFor500BlocksUnderLoad` |
| Sync from peers that overstate or have pruned | CometBFT | `TestSyncFromPeersThatOverstateOrHavePruned` |
| Sync across three forks, with a peer on an old one | Dymint | `TestSyncAcrossThreeForksWithAPeerOnAnAbandonedOne` |
| Miss a deadline while consensus is silent | Dymint | `TestDeadlineMissedWhileConsensusIsSilent` |
| Submit a proof that mixes forks | Dymint | `anchor.TestProofThatMixesForks` |
| Another deadline during a reset | OP Stack | `TestAnotherDeadlinePassesDuringAReset` |
| Reset while a block is built, executed or proved | OP Stack | `TestResetWhileABlockIsBuiltExecutedOrProved` |
| Query receipts through a rollback with empty blocks | Aztec | `TestReceiptsAllThroughARollbackWithEmptyBlocks` |
| Lose a payment on one node, commit it through another | Celestia | `TestPaymentLostByOneNodeCommitsThroughAnother` |

`reset_test.go` adds deadline skew, a proof in the last millisecond, crashes in mid-rollback, a flood of 5,000, a dead old set and the fallback.
