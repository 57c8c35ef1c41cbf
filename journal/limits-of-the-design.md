# Why the limits of the design stay

[Known issues](../docs/known-issues.md) lists each open bug and limit in a line. This page has the arguments.

## Open bugs, and what could mend them

- **A receipt from before a hand-over of the anchor's key can be proved only while the anchor is up.** A hand-over that committed to the earlier proofs would mend it, if nodes and archives kept a path for each. `TestOpenAnOldReceiptNeedsTheAnchorAfterAHandover`
- **After a power cut of every machine, finality can take 11 s to return even with signers on declared volumes,** if one member of the anchor stays off. The others wait 5 s for its disk, and then hold a roll call of 3 s or more, since their own disks could be old copies. `TestOpenAWitnessedPowerCutStopsFinalityForOverFourSeconds`
- **A hostile owner delays its senders' payments on a busy chain:** by about 3 s, and in overload by twice the usual wait, up to two minutes. Until the usual wait has passed, an owner that keeps a payment back looks just like an honest one with a line. Leaving owners sooner would hand honest payments to several, and so feed the overload. A proof of a payment's age could shorten the wait in overload. `TestOpenAHostileOwnerTriplesTheWaitInOverload`
- **A client with many accounts can hold up a far poorer payer's new accounts,** by about a minute for each 200 times that payer's balance that it holds, at the default ration among 150 validators, if it picks keys with that payer's owner. Sharing the turns among owners could make that 30,000 times, but keys are free, so the client looks like so many honest payers who came first. An [opening fee](../docs/rules.md#the-rules) makes it pay for each account, and is 0 until a chain sets it. `TestOpenManyAccountsHoldUpOthersNewAccounts`

## Limits of the design

In each but the last, two runs look the same to those who must decide, and need different answers.

- **A replaced key of the anchor can still mislead whoever has neither seen the hand-over nor been given the new key,** such as an empty node with no `anchor.key` that reaches only a thief's members and peers. To it, that looks like a chain whose key was never replaced. It recovers once it reaches a true member, unless the thief has shown it a hand-over too. [Its entry](replacing-the-anchors-key.md#what-nodes-and-wallets-do-and-what-a-thief-can-show) has the cases. `TestOpenANodeThatReachesOnlyAThiefBelievesARetiredKey`
- **Until the anchor's key is replaced, its thief can add entries during a roll call,** through any way by which nodes reach the anchor. They look just like entries that a restore lost, from a node whose key the backup does not know. Until the hand-over, keep a majority running. `TestOpenAThiefOfTheKeyAddsEntriesInARollCall`
- **An old backup brings a revoked API key back, if the anchor never logged that revocation.** The server may have been lost before it reached the anchor. Or strangers may have used up the room that followers share, since a follower's key is free, and every summary must hold every revocation. The server warns while that lasts. `TestOpenStrangersCanUseUpTheRoomForFollowersRevokedAPIKeys`
- **An anchor that loses most of its disks must trust the validators that it can reach.** A single anchor has only one, so [run a group](../docs/anchor.md#a-group-of-members), which is safe from both of these cases while most of its disks survive. Either can also lose confirmed movements of [the escrow](../docs/escrow.md), and so forget a deposit or pay a claim again.
  - A reset may have seated a set that neither the backup nor any node in reach has heard of, and every member's machine may have been lost or rolled back whole too. If the old set answers the roll call, [nearly in full](telling-a-restore-from-a-restart.md), that looks like a mere outage, and the anchor signs on without the new set's final blocks. A validator that has lost its signing record can then sign for the lower fork, against promise 1. `TestOpenARestoredAnchorGoesByASetThatAResetReplaced`
  - If the anchor once signed a second history, a quorum of a set which that history seated looks like the true validators. The restore takes its entries if it is heard 15 s before them. `TestOpenASecondHistorysQuorumThatIsHeardFirstSpoilsARestore`
- **A roll call after a registration's deadline needs the operator, if the coming set has no quorum up.** A single anchor holds one at each start, and a group only after most of its members have stopped together. Either looks like a restore which lost that set's final blocks, so the anchor signs nothing until the set comes or you start it with `--alone`. `TestOpenARestartedAnchorWaitsForAnAbsentSet`, `TestOpenARestartedGroupWaitsForAnAbsentSet`
- **A follower goes on with a set that a reset has replaced,** if neither it nor any of its upstreams reads the anchor, and no node that has can tell it. In one run the anchor is down and the set commits on, which followers must go on serving. In the other the anchor has taken a registration and reset the chain. The follower gets the very same messages in both. It calls nothing final in either, and could be right in both only by refusing every client in any outage of the anchor that outlasts a rescue's 20 s. `TestOpenAFollowerWithNoAnchorGoesOnWithAReplacedSet`
- **An old summary holds an approved fee back while its entry is missing.** `babb51e` left that entry's date out of its summaries. Two logs that differ only in that date give the same summary, and in one the fee must begin, while in the other it [has been overruled](bugs/old-summary-revives-overruled-fee.md). So no rule is right for both until the entry is back, and charging less is the smaller harm. `TestOpenAnOldSummaryHoldsBackAFeeWhileItsEntryIsMissing`
- **A key whose only record goes back with a machine's memory can sign twice.** A process that is put back to a moment has the state of one that was paused then, and must vote when it wakes, or no pause would end by itself. A clock or a broken link may show the gap, but only after a message that was already waiting has drawn the second vote. The same holds for a signer, if the copy that could expose it is on a node that went back too, or that its standby has replaced. Only a record on one more machine helps, which is what a signer is. A standby that always doubted its signer's record would be safe, but each takeover that the quorum needs would then cost a reset. That was not built. `TestOpenASnapshotWithItsMemoryCommitsASecondBlock`
- **A batch can be final and gone, if every node that holds it loses its disk.** Those disks can fail just after their last message, and the anchor keeps only hashes. No later batch then becomes final. `TestOpenABatchThatAllItsHoldersLoseIsAnchored`
- **A debt that is given two names is paid twice,** such as a wage that is paid by hand and is also a payroll's row. The chain keeps only hashes of names, so this looks just like two equal debts. Pay a debt under one ID everywhere. `TestOpenADebtWithTwoNamesPaysTwice`
- **A dishonest node that you list under two URLs counts as two witnesses.** It can give two names, or none as release `babb51e` does, and then looks just like two nodes that agree. A signed name would not help, since anyone can make a follower's key. List nodes of different operators. `TestOpenANodeThatGivesNoNameOrTwoIsTwoWitnesses`
- **An earlier release's dated order pays again with an unlikely date, or if release `babb51e` signed its ID with odd padding.** [Likely ones are tried](bugs/id-pays-again-where-no-stamp-shows-it.md). A plain payment leaves no stamp, and keeps only a hash of its ID's bytes and its date. Finish such orders before you upgrade their payer. `TestOpenAnEarlierReleasesDatedOrderTakesNoID`
- **An undated ID or a payroll that release `babb51e` signed with padding or in NFD pays again, if its key migrates without that book.** The chain keeps only a hash of those bytes, so only the book can give the plain spelling its record. [Add the book](../docs/guides/migrating.md#2-migrate) when it turns up. `TestOpenOnlyABookShowsAnEarlySpelling`
- **A caller's ID pays again with another date once its [stamp](../docs/transactions.md#orders) is forgotten,** which takes a day, or less on a busy chain. Those are the very calls that pay a debt which recurs, such as each month's `rent`. An ID from `NewID`, or one with no date, has no such limit. `TestOpenAnIDPaysAgainWithAnotherDate`
- **Payments expire early if the clocks of the anchor and a quorum jump ahead together.** A jump looks just like slow clocks that are put right, and the chain's time can't go back, since wallets rely on its proofs of expiry. Each such payment is truly `dropped`. New ones expire too until real time catches up, unless they go by the nodes' `Date`, as the wallets do. `TestOpenAJointClockJumpExpiresPaymentsEarly`
- **Unanchored receipts are revoked if every clock falls back by over 20 s, and a reset then gives two-thirds of the stake to nodes that were not running.** Those nodes see batches dated ahead of every clock, as a hostile old set would date them to move the chain's time for good. The [replay](../docs/replay.md) takes the payments up. `TestOpenClocksThatFallBackRevokeReceiptsBeforeAColdSet`
- **A revoked nonce payment that is sent again before any holder returns can fail for good,** if its money was revoked too. It has no date, so it looks just like a new overdraft. That must fail, or a silent old set would hold its sender's later payments up past the stated 35 s. An order waits, and a transaction never fails. `TestOpenAResentNoncePaymentFailsBeforeItsHolderReturns`
- **A lookup by ID never says `dropped` for a discarded payment that no running node has held.** An ID does not show its expiry, so the payment looks like one that is still on its way. Posting it again settles it, and the wallets do so. `TestOpenAPaymentWithNoHolderIsNeverReportedDropped`
- **Payments can stop for over 5 s after a reboot that the quorum needs.** The rebooted disk looks like an old copy, so [the reset waits 4.5 s](../docs/protocol.md#the-reset) for a node that may hold more. [A signer](../docs/signer.md) avoids that. `TestOpenARebootThatTheQuorumNeedsStopsPaymentsForOverFiveSeconds`
- **A slow download revokes receipts, if its holders have a third of the stake or less.** That takes a carry on a loan, orphans that need over 95 s, and under one of them a second. Liars that drip send the very same bytes, and promise 5 demands that the chain then anchors in 2 minutes, which it can do only without those orphans. The [replay](../docs/replay.md) takes the payments up. `TestOpenASlowDownloadFromFewHoldersRevokesReceipts`
- **An old set can hold payments up for as long as slow machines take to check its orphans.** That passes the stated 35 s on machines that check under 40,000 payments a second. The orphans are valid, certified and promptly served, just as an honest set's are, and giving those up would revoke its receipts. `TestOpenAnOldSetKeepsSlowVotersChecking`
- **Several hostile turns in a row after a reset take over the 10 s of promise 5.** Agreement can need one round more than there are liars, and any draw may put them first. The fork block has no proposer, and is on time. [Hostile turns](../docs/promises.md#hostile-turns) gives the odds. `TestOpenHostileTurnsMissTheTenSeconds`
