# Tests that a second reader found weaker

Models that had not made the changes read these.

| Test | Finding | What was done |
|---|---|---|
| `awaitsItsMoney`, in the simulator's settlement | The old check was wrong, but the excuse is wider than needed. | It uses the fee in force, and counts only funders that the cluster owes and that may yet enter, orders included. |
| `TestPaymentsOnAStrandedLoanPayOrHaveAReceipt` | Its waits add up, so a payment that was left out can expire and pass. | Expiry is judged first, and all that were just freed share one wait of 5 s. |
| The test of the word to sign alone | Its oracle is the product's own guard. | It compares with the model's log, and fails with the guard taken out. |
| `TestASlowHonestDownloadRevokesNoReceipt` | Under a third of holders drip faster than before, since slower ones are now given up. | The old case is back, as [an expected failure](bugs/slow-download-from-few-holders-revokes-receipts.md). |
| The test of an offered snapshot | Its disk is no longer tight. | It tries every size from a full disk up, and the offer must change nothing. |
| `TestChainsBehindGapsSoonKeepOutNoOtherThatIsOutOfOrder` | Its precondition is looser, as its fix requires. | |

## A later reading

Another model read every test that changed after `de412ac3`, the changes above, and [the adapted scripts](outdated-scripts/README.md). It found most as strict, or the old test wrong. That includes `TestAGroupWaitsForNoAbsentSet` and the simulator's checks of roll calls, since a group in which no voter has run throughout must hold one. These it found weaker:

| Test | Finding | What was done |
|---|---|---|
| Scripted simulations | They stay on protocol 6 to keep their draws, and two fail on 7. | They run on the newest protocol again. Of those two, one was a wrong test and one is fixed. Two more failed on 7: [a small disk](bugs/snapshot-after-a-power-cut-fills-a-small-disk.md) and [a silent site](bugs/silent-site-misses-its-bound.md). |
| The checkers' yields | All three accept one before protocol 7, before any reset, or of a payment that had paid. | Each refuses all three, and has a test for each: `TestTheModelRefusesAYieldThatNoFallbackMayMake`, `TestOnlyARevokedPaymentThatHadFailedMayYield` and `TestYieldsThatNoFallbackMayMakeFail`. `kestrel check` knows the past results only of its load's payments. |
| `dateOf`, and the audit's `Enacts` | The first takes any rising number, and the second goes by the last protocol. | Both are replaced by a list of the exact numbers, dates and rules, by the protocol at each enactment. `TestTheModelTakesAChangeOnlyWithItsOwnNumberAndDate` and a doctored number in `TestDoctoredChangesOfRulesFail` fail with the old ones. `dateOf` had also taken a distant change's rule at an urgent one's date. |
| `TestLastingWitnessesSpareAPowerCutItsReset` | Its 4 s became up to 14, and nothing asserts the roll call. | It asserts exactly one roll call. The old 4 s is an open bug, `TestOpenAWitnessedPowerCutStopsFinalityForOverFourSeconds`. |
| `TestEveryRevokedPaymentThatHadPaidPaysAgain` | It runs only with yielding, and gives overdrawn senders no gaps. | It also runs its former stories with no yielding. `TestAGapBehindAFailureStallsNoRevokedPayment` has those gaps, and found [a stale line](bugs/voter-keeps-shelf-notes-too-long.md). It can't demand that all pay, because of [an open bug](bugs/no-batch-reaches-the-payment-to-yield-to.md). |
| `TestANodeThatDripsDoesNotUseUpAShortCall`, `TestShortCallsGetPastFrozenNodes` | Neither has one working node with the default witnesses. | `TestOneWorkingNodeServesShortCallsWithTheDefaultWitnesses` has both cases, with the old limits, on a simulated clock. Its anchor is up, since a lone page now needs that. The frozen case showed [a bug](bugs/short-page-waits-for-frozen-witnesses.md). |
| The adapted `stolen-member-learns-new-token` | It does not try the overheard tokens before the second replacement. | It does now, and demands that some were overheard. It shows the bug on `babb51e`, and passes today. |

## The last reading

A model that had written none of these compared each with what it replaced.

| Test | Finding |
|---|---|
| `TestNoDiskBringsAVoteWithIt` | Stricter. The old test let a witness vouch for the newest disk, which was the bug. Now no disk starts as a voter, and the damaged, old and newest logs are still told apart. |
| `TestAMemberNeedsNoWitnessVolume` | The old one tested the moves of a member's witness, and members have none now. |
| `TestOnlyPaymentsThatCanEnterCountAsOwed` | It keeps the open and owed counts. It lost the forecast of which will pay, since the hold now counts what has paid. The fallback's `shelf_test.go` holds that, with full batches of which one payment pays. |
| `rulesAfter`, in `awaitLedgerRules` | The same demand. It takes the changes in place of their count. The weaker line beside it was `dateOf`. |
| `TestABacklogAtEveryNodeDoesNotSwampItsOwner` | Stricter: eight seeds in place of one, which is still among them. |
| `TestAMovementOutlivesARestoreAtEachStep` | Not restored, since the old one passed by luck. It slept 3 s and asked one node at random. On `babb51e` too, a node with a lag of 0.8 s or more is not final by then in seeds 1, 3 and 4, and the old test fails on seed 4. The new one asks every node. |
| `TestNoPaymentExpiresBehindOneThatHadFailed` | It looks for 35 batches, not 15, since a yield now waits longer. The payment must still pay before it expires. |
| "a 429 is obeyed", in `TestSingleOrders` | It allows 11 calls, not 10. The check of aliases makes the other one. |
| `TestANodeThatDripsDoesNotUseUpAShortCall` | Its old form can't be restored: with one working node and the default witnesses, the page now times out. That is the cost of reading history from two nodes. |
| `TestAPayrollKeepsTheFormOfItsAccents` | It went with that design. What it guarded is among the open bugs, as the last release's payrolls in another spelling. |

The other changes in the 60 commits before `16843372` are as strict, move a test, or make an expected failure an ordinary test.

After `16843372`:

| Test | Finding |
|---|---|
| `TestALastingWitnessLetsNoOldDiskCommitASecondBlock`, `TestARestartedValidatorDoesNotWaitOutItsLagIfAPeerIsPrompt` | **Deleted by mistake,** with the rewrite of the test above them. Both are back, unchanged. |
| `TestAHolderOnASlowLinkStopsProposingWhatItCannotSend` | The old count was wrong: it blamed the holder for a proposal that it had only passed on. The link still drops those. |
| `TestDamageInASealedBatchStopsTheNode` | It demanded the stop that was the bug. Its successor demands that the node lets the batch go, and says so. |
| `neverWrong`, in the store's tests of damage | It refills the batches that a start passed over, and so checks more states than before. |
| The fees of a payroll's former name, in both wallets | One more fee, for the new forward. The figures are still exact. |
| `admit`, in the tests of proxies and gateways | They have no validators, so they now pass over the wait for a quorum. `TestNoAdmitSucceedsBeforeAQuorumHasSavedItsGrant` holds that. |
| The tests of a thief's history, in `retired_test.go` | The true chain now comes first, and the demands are the same. The old sequence let an empty validator fetch blocks that its own key had certified for the thief, which no assumption allows. |
| `TestEveryRevokedPaymentThatHadPaidPaysAgain` | Its stories with yielding are the same, and it has more. |
| `TestOrphansMakeRoomForAGrownLedger` | Its bug is fixed, so it runs on the newest protocol with its old limits. |
| `TestDamageUnderALongProofThatTheAnchorHasLostIsMendedFromASource` | **Weaker:** to save minutes under the race detector, it compared only the rows of blocks. It checks the count and every proof again, except with `-short`. |
| `loadInParts` | It gives the load 20 s to get ready, not 5. No check depends on that. |
| The script `deposit-first-takes-opening-fee` | **Weaker.** It passes only with a new fee that the tester's script did not pay. On an idle chain the committed payment is still dropped. `TestOpenTheFeeAccountsRevokedPaymentFailsIfNoFeesCome` now keeps that case. |
| The scripts `raised-grant-is-lost-in-upgrade` and `waiting-admit-undoes-newer-grant` | They accept `admit`'s new refusals, and the first repeats the command as it advises. What each demands of the token is the same. |
| `TestAMemberWithNoDateVouchesForNoClock` | Its last row is reversed, since believing a lone clock was the bug. |

## The reading for protocol 8

A model that had written none of these read each changed test against its diff, but for the replay's.

### Scripts that a shift of the dice had turned red

| Test | Finding | What was done |
|---|---|---|
| `TestSignersOnDeclaredVolumesSpareAPowerCutItsReset` | Its four seeds passed by luck, and 10 of 40 failed. Giving the `.copy` files dice of their own had kept them green. Two real delays hid there. A new group refused polls until it had named its roll call. And nodes did not acknowledge a notice again after that call. | Both are mended, and it plays all 40 seeds with its old limits. `TestANoticeThatIsOutAtAPowerCutWaitsForNoSlowReader` aims at the second, and showed a third: `TestOpenANoticeThatOnlySlowReadersHoldCostsARollCallAnotherRound`. The separate dice stay, since the copies are still torn. |
| `TestTinySeatsThatRelayNothingDoNotStopShards` | The test was wrong, and failed 10 of 110 seeds. In four, a round failed. The one that was traced was a tiny seat's own turn, whose shards the script drops. In six, its random wallets got ten payments or fewer committed. | It posts 20 payments, and all must commit. Only a tiny seat's turn may fail. It passed 60 of 60 seeds. |
| `TestTheBatchThatEndsACarryTakesWhatOwnersGotAfterTheDeadline` | The test was wrong, and failed 2 of 16 seeds. The batch held all 66,000, and one payment of another wallet's, as the check of progress posts them. | It counts its own senders' payments. |

The reader wrote those last two changes, so another model read them. The second is as strict. The first demands 20 payments where it demanded 11, and excuses only the turns of seats whose shards the script itself drops.

### The rest

| Test | Finding |
|---|---|
| `TestNoncesAndUnhappyOutcomes`, `TestACutOffNodeAndARestart` | Weaker, and so was the product: [a retired set could commit](bugs/retired-set-commits-in-an-outage.md). Both now refuse a set that was anchored over an hour ago. |
| `TestAnAmountThatCanBeReadTwoWaysIsNamed` | The four files that it lost are valid, and must pay. But [the new rule](sheets.md) passed more than those, so four refusals are added. |
| `TestANewerRivalBeatsOneThatIsInARun` | Stricter: the same bound on more seeds, and at a follower. The test beside it keeps its bound on protocol 7, where its rule still decides. |
| The tests of lasting witnesses | As strict, with the same limits. `TestNoSignatureRestsOnAnOldRecord` has more kinds of restore than the test that it replaces. |
| The tests of damaged incidents, headers and snapshots | As strict. Each demands a report of the damage and believes none of it. The test of flipped bits also demands that the copy makes up for each. |
| `TestAForgeryIsFoundInItsOwnGroup` | As strict. The case of entries that were checked before went with that parameter. |
| `TestStatusNoticesWhatTheChainHides`, `TestNoHelloShowsTheTokensHash` | Stricter |
| The deleted tests of protocols 5 and 6 | Their code is gone. |
| `desk.want`, in the ledger | It no longer tells `Stopped` from `Taken`. `TestEndingAPayrollThatIsInRunsMakesAnOwnerWary` fails if the ledger always gives either, so nothing is lost. |

## The replay's tests, and CI

A model that had written none of these compared `bd7aef42` with `3a79a525`. The verdicts are model-labelled. It only read, and ran no test, so the edits that it proposes are untried.

| Test | Finding |
|---|---|
| `isBehindARevokedOne`, in the simulator's settlement | Eased, and it can hide a loss. The manual lets an entry keep its sender's *later* entries waiting, but the excuse ignores the sequence. A revoked nonce 1 can't enter, so it excuses the revoked nonce 0 that it waits for, or the new payment that fills its gap. A replay that stalls on a sender with two nonce payments therefore passes. A payment whose nonce a rival has used also counts as waiting. The other payment must come earlier, and `mayYetEnter` must hold for it. |
| `wasLeftOut`, in the same check | Eased, and it can hide a loss. Leaving out an unfunded transaction is the design's rule. But any refusal just *before* the settling batch excuses, so a transaction whose funder is in that very batch may be left out unnoticed, where the manual says that it pays. Before the batch, only `isBarredAt` should excuse. `arrearsAt` also matches orphans by number alone, so after two resets it can read another fork's arrears. |
| The settlement's five more minutes | A result that the design changes: the wait behind a hole, and before a holder is heard. It is bounded, and an ordinary payment of the simulator lives 20 minutes or more, so it hides delay and hardly any loss. It is wider than the rule, since after one passed hole any owed payment gets it for the rest of the seed. |
| `witnessed` ignores Byzantine witnesses | Sound. The promise needs an honest holder. |
| `attackBeyondAHole` | Eased in part. The order and the row wait five minutes by the rule for holes. The nonce payment waits only for the silence, yet its limit also rose from one minute to six. A case of `TestWhatComesOfARevokedPayment` holds that rule, but only in the store. |
| `fillThenRival` | Eased in part. The silence grew by 8 s, and the limit by 12 s. Two new callers get that too, with no orphan missing. |
| `TestAVoterThatLacksAnInstalmentsOrphansStopsNothing` | A changed result that no list names. All revoked payments used to come back while a needed voter never got the orphans. Now only a new payment must commit, and the voter hears again before the rest are demanded. It follows from each voter making the batch from its own copies. |
| `TestALiarCanNeitherFailNorForgetAPaymentThatWaits` | The design changes the result, since after the pause only honest proposers keep rivals out. The liar's turns fell from 100 to 30 with no stated reason. |
| The rival tests, and `TestNoRivalEntersTheBatchThatEndsACarry` | The design changes them: a rival can win until a block names the certificate. Within the pause they are as strict. |
| `TestPaymentsThatThereIsNoRoomForComeBackAheadOfTheirRivals` | Its bound on memory is one batch looser, which the journal does not explain. Its demands on payments are unchanged. |
| The stories of deposits, which run only on protocol 8 | The design changes them, since it keeps no fallback for protocol 7. |
| `TestAHolderOnASlowLinkStopsProposingWhatItCannotSend` | As strict. It keeps its protocols and limit, and an instalment has no body to send. |
| `TestPaymentsOnAStrandedLoanPayOrHaveAReceipt` | Its file, seeds and limits are unchanged. Its second seed, which had failed on the fallback, now runs only with the `faults` tag. |
| The anchor's tests | As strict, or stricter. `--alone` changes only their set-up. The test of a lone teller of dates and the script of a lost admit needed protocols 5 and 6, which the design lets go. |
| The tests of `status`, the page and the alerts | As strict. "All is well" beside an absent validator was the bug. The page's two checks of the anchor now go through a real node. |
| The simulator's model of transactions | Stricter. It took fees and holds from the batch, and now works them out by the restated rules. `checkBill` still judges repeats without those rules. |
| The load's workers post a rolled-back transaction again | Promise 4 asks that of a payer whose holders have gone. A worker that never gets a receipt leaves its job unended, which skips the check of that promise. Every scenario fails on an unended job, but outside one the report still says that the promises held. |
| `.ci/run`, `shards.sh` and `mutations.sh` | Each step can still fail. A shard that does not report breaks the count, and a trial that does not end is a miss. Every old mutant remains, with its seeds, and every old scenario is unchanged and still played. The models no longer run under the race detector, and start no goroutine. |
| `play` with one seed, and `slow.NeedsFaultsTag` | Nothing is lost in the full CI, which runs every package with the tag. Under 16 cores, `.ci/run` now runs less than it did. |
| The limits that the hook prints for the replay | They are the rows above, or lines that were reworded with the same limit. Those of the signer were left to their own reading. |
| The tests that are gone | Compared mostly by name. Most have a successor, or tested forecasts, shelves, yields or refusals, which the journal says are gone. Two stories of two forks have neither: `TestAnotherForksMissingOrphansHoldUpNoHolder` and `TestNoNonceWaitsBehindItsSendersLaterOneFromAnotherFork`. |

These were then put right. The settlement excuses only what lies behind an earlier payment that may yet enter, and a transaction that was barred before its batch. The nonce payment beyond a hole has its minute again, `fillThenRival` has 8 s more and not 12, and the liar has its 100 turns. The check lists unended jobs as unchecked, and the two stories of two forks run in the simulator. The five more minutes, and `arrearsAt` after two resets, are as the reader found them.

## The standby, and the tests that were put right

A model that had written neither read `b53e766c` and `68a15c51`. The verdicts are model-labelled.

| Subject | Finding |
|---|---|
| Signing twice after a takeover | None found, by reading and in 466 seeds with signers. |
| Acknowledgements after a takeover | [One could be lost](bugs/standby-in-doubt-answers-roll-call.md), if the signer had rebooted. That is mended. |
| The roll call that a key has answered | The signer does not keep it. So a standby may count for an earlier group that still runs, after its active node has answered a later one. This is only reasoned. |
| Roll calls after a takeover | One seed of 300 with `-signers -group`, 143, never ended its roll call, with or without that fix. One needed key had inherited holdings that its signer did not know, and both nodes of another stood by. `TestOpenARollCallWaitsForEverAfterATakeover` shows the first. |
| The changes of `68a15c51` | Each is as strict as before, or stricter. The story of a nonce on two forks no longer says which fork's earlier nonce wins, since its holders race. |

## Fast blocks, collectors and suspension

A model that had written none of them read the changes since `fa1baa9a` to the tests of the simulator, the anchor, the replica, the node and `cmd/kestrel`, and to the scenarios. It did not read the wallets' deleted tests. These check less than they did:

| Test | Finding | What was done |
|---|---|---|
| `TestAPayrollKeepsToAGatewaysLimitOnCalls` | It could not fail. A payroll now makes so few calls that the gateway refused none. | The gateway shuts for 2 s at the third post. The test demands a refusal, and at most 40. It met 8 to 13. A steady limit on the rate is no longer tried on a payroll. |
| `payRows`, in those tests and that of TLS | It no longer looked at the rows. | It demands again that every row has paid. |
| `TestAPayrollKeepsToAGatewaysLimitOnBodies` | Limits of 4 and 16 KB used to pass. A step can't shrink, so that is a loss in the product. Nothing checks a gateway that hangs up on a large step. | [The manual](real-networks.md#failing-over-between-the-anchors-members) now gives the least limit. |
| `TestHeldBackBulletinDoesNotReplaceANewerStatus` | It was deleted with the old collectors, though its guard stayed. The package's other tests pass without that guard. | It is back, and fails without the guard. |
| Seeds with `gather_from = 1` | Half of their links became 16 times as fast, after seed 222 missed its limit. No seed now holds equidistant validators with collectors to the normal waits. | [The links are as they were](what-holds-fast-blocks-back.md#seeds-with-collectors). |
| `withRunOfSmallLiars` | It turns collectors off, so its hidden lock is not tried among them. | |
| `TestFaultScenarios` | Five scenarios keep a block a second, after they failed at the default pace on shared cores. They are as strict as before, but CI plays no cold joiner, crash in a rollback, payout worker or flood at the default pace. | |
| `await-blocks` with `for` | It asks for as many blocks in as much time as before, which is a tenth of the default pace. | |
| `TestABackupFromBeforeTheGroupGrewJoinsIt` | It now sends every node to the old backup. Nothing checks a backup that no quorum calls. | |
| `TestVoteSignedBeforeACrashGoesOutAgain` | If the lost prevote was nil, that round's nil precommit will do. A prevote for a block must still go out again. | |
| The node's tests of clocks that jump | They run only on protocol 8. | |
| `TestCollectorsThatWithholdShardsAreReplaced` | It waits 12 s and not 6, since a bar now takes twice as many misses. | |

The rest are as strict, or follow a change of the design:

- `TestPrevoteQuorumShownToOneNodeRoundAfterRound` loses 87% of five copies a second, and not 70% of two. Either way a vote is lost for a second about half of the time.
- `TestFastBlocksShareTheirEntries` allows 10.5 entries a second, and not 11.
- A false alarm now counts as an absence, so `TestAFalseAlarmEarnsMoreTimeAndAnAbsenceIsTold` no longer denies that.
- Both tests of notices that are out at a restore keep their old form on protocol 7, and commits have a twin.
- A proof that is sent during a hold is lost, and `sufferReplay` holds proofs until the reset. The case that this leaves out is `TestOpenABatchThatAllItsHoldersLoseIsAnchored`.
- `playRelayed` keeps its two cases. The checks of settlement, `healQuorum` and `loadDisks` are stricter.

The same reader looked for losses in the new code. Only the first row was shown by tests, and the others were only read.

| Code | Finding |
|---|---|
| Rescues | [Two losses](bugs/rescue-outruns-its-witnesses.md), both mended. |
| Followers that publish, through a change of leader or of members | None found. |
| Lines, and commits in place of notices, through a restore | None found. |
| Collectors, and the signatures that a certificate does not check again | None found. |
