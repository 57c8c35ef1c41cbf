# An independent review of the rules against a hostile few

The review read the rounds, envelopes, start-up guard, carry, fallback, registrations, pulls, collectors and the anchor's roll call for holes in their arguments. It then scripted each hole in the simulator. It left out how payments travel. Times are simulated, and of one seed unless a count is given.

It did not come back empty, so a fresh review is still owed, and should start with the fixes below.

## What broke

Each test failed before its fix.

| Test | What happened | Cause and fix |
|---|---|---|
| `TestRelayCannotPutWordsInAnEnvelope` | 2 liars of 7 forged an honest validator's wish. No block came in the last 103 s watched. Reports and survey answers travel the same way, so promises 1 and 4 were open to it too, which was not scripted. | A known stamp and signature skipped the check, even on an envelope that had only been passing through. Whatever is opened or passed on is now verified. |
| `TestRelayCannotGetAnHonestLinkBarred` | No block for 31 s. | A known digest skipped the check, so an honest bridge passed on a spoiled signature and was barred for it. The same fix. |
| `TestLockThatOutlivesTheDataDoesNotHaltTheChain` | With no liar, one lost `data/` and one stopped node of four, the height was still open in round 16. | The lock survived and its prevote quorum did not, so the node refused every block and could not show why. The quorum now lies in the record's file, under the lock's own sync. |
| `TestFalseClaimantDoesNotHideTheOrphans` | A stake of 1 in 20,001 revoked receipts. | A certificate was not pulled if any of its claimants had just been asked about another. Each now has its own draws. |
| `TestManyFalseClaimantsDoNotHideTheOnlyTrueOne`, two cases | 24 liars with 32% of the stake revoked receipts while a small holder was serving. | Each false claim to a certificate or a batch cost a try. The number asked now grows fourfold. |
| `TestManyFalseHoldersDoNotLetARespendWin` | A respend beat the fallback in 4 seeds of 4, and in none without the lie. | The same, within the 4 s hold. The number asked now grows sixteenfold. |
| `TestFalsePongsDoNotBendTheTimeouts` | 1 liar of 4 held fresh batches up for 8.6 s. That is within promise 5, but the docs said that liars can't lengthen the waits. | An answer to a ping that was never sent counted, with a round trip of decades. Only pings that are still open count now. |
| `TestRepeatedReportsReachValidatorsWithNoLink` | The carry sat out its wait for reports. | Repeats have no status, so the overlay took them for shards. |
| reset: `TestPassingGuestsLeaveOnlySoManyReportsBehind` | Any number of guests each left a report of any size in memory for 10 s. | Both are capped. |

Three of these are one kind. Drawing by stake gives an honest source soon only if much honest stake has the thing, and after a reset one small node may be all that does. Asking many at once costs copies of a batch on a slow network. So it happens only after a timeout, only while the claimants are no quorum, and for one batch at a time. Its cost on a real, congested network was not measured, and neither was that of writing the prevote quorum.

## What is still open

- **A star of 150 validators commits nothing.** It made no block in 25 s, against 19 with 100 validators, 22 with 85 and 25 with 70. With the envelope budget taken out it made 12 in 12 s, so the budget is the whole cause. A budget that fits would let cheap seats load every node as heavily, so the docs now state the limit. Bundles, as collectors make them, could lift it.
- **Cheap seats do collect** when a set has fewer than 256 large ones. 40 of 44 seats, with 0.2% of the stake and no bulletin passed on, left 5, 6 and 8 blocks in 8 s. They revoked no receipt.
- **Read but not shown:** a proposal's signature does not cover the signatures of its evidence, so a quick liar may cost a locked voter a round. And the roll call ends at once when all of the checkpoint's set agrees, which on a restored anchor may be a retired set. The promises now name that assumption.

## What held

No hole was found in the arguments for locks and wishes, the guard's bound, the quorum of reports or the registration gate. After the fixes, 1,000 seeds of the coalition passed, as did the round skew and the hidden lock at every size.

## The rewritten tests

"Bites" means that the test failed when the review broke the rule that it guards. The others were compared by reading.

| Test | Verdict |
|---|---|
| Ground keys | **Weaker.** The keys never get a turn, and the respend waits for a fourth timeout that can't come. It passed with a carry that gives up after 32 s. `TestIdleBlocksDoNotRunOutTheCarry` and `TestLiarThatPicksAmongItsRegistrationsDoesNotKeepTheTurns` are the strongest forms, and both bite. The liar opens 34 of 120 heights, and all 120 if the cursor never rests. |
| The respend | **Weaker.** It passed with the hold on other payments removed. The longer snapshot interval had only kept the receipt from being pruned. It now judges by the chain, at the first interval, and has a late orphan that bites. |
| Voters wait longer | **Weaker.** Silence after two parts ended at the new cap, like parts without end. It now has one part. |
| Cold checking, carry registrations, false holder, the consensus package's locks | As strict, and they bite. |
| Drip, offer flood, dripping an orphan, wallet rollback | As strict. Only the draw or the mock changed. |
| Uncleared node, prevote quorum shown to one node, reset in mid-carry | As strict or stricter: each gains a case or an assertion. |
| Sync while the set changes, and the four with funded wallets | As strict. They need the new settings to reach the same state. |
| The node's clock | Its successor keeps the setback and the sleep, and adds more. |
| The anchor's clock | Times may now fall on purpose, so the old assertion is gone. Its successor holds the epoch's length. |
| The progress check | It allows 10 s for the first block, and then 10 s and 2.5 s a hostile turn for one with payments. It also bounds the turns. |

The review itself rewrote `TestSyncAcrossThreeForksWithAPeerOnAnAbandonedOne`, whose joiner could be level before it met the straggler. It now hears nobody until it has, within the same limit. The unit test of round trips now sends its pings, and has a liar's answers too.

Each of the eight earlier suspicions has a test. Those for seats, the slow network, the new fork and the wrong height bite. Those for alternating snapshots, inflated statuses, the faulty proposer in the fallback and slow uploads were not checked against their own fault.
