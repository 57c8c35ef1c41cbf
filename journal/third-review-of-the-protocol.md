# A third independent review of the protocol

The review read the anchor's summaries, bridges and terms, its start after a restore, catching up from many peers, and the carry. It scripted five of the holes that it found. Times are simulated. Tests are in `lab/sim` or `anchor/server`, and each failed before its fix.

It did not come back empty. It revoked receipts that the carry should have kept, and had a restored anchor sign before it got its log back. So a fourth review is owed.

## What broke

| Test | What happened | Cause and fix |
|---|---|---|
| `TestWrongBodiesDoNotCrowdOutTheOnlyHolder` | 24 liars, with under a third of the stake, made the carry revoke receipts although a small holder answered every request. In the fallback they made a respend win. Both break what `docs/promises.md` says a receipt is worth, though none of the five. | A body that came while another was being checked was dropped. Each liar that is asked may answer once, so it saved its answer until the true one was about to land. Asking more peers at once, which was the cure for silent liars, gave them more such answers. Bodies now wait in line. |
| `TestOldAnswersToARollCallDoNotCountAgain` | A restored anchor signed at once, from its old log. That starts a second history, against promise 2. The attacker needs the validators' old requests, from the wire or from a proxy's log. The test stops at the signing. | A validator's signed word on its log covered no challenge. It now covers a random number of that start. This costs each node one round trip when the anchor starts. |
| `TestAnOutsidersSummaryLeavesNoGapThatValidatorsCanFill` | Anyone could show a restored anchor a true summary, and it then lost for good the entries that validators still held. | It skipped at the first offer. It now takes the oldest offer once no entry has come back for 3 s. The wait is 15 s at most in all, or a liar could drip entries or old summaries. |
| `TestDrippedEntriesDoNotKeepAJoinerFromTheSummary` | A guest made a joiner read and hold the whole log, with one true entry for each of the anchor's answers. | A bridge fits only the length that the node had when it asked. The simulator had hidden this, since it signs a bridge at the moment of delivery. A node that should skip now takes entries from the anchor alone, for 30 s after each such answer. Taking a shorter bridge was rejected, since the entries past it might be of another history. |
| `TestForgedCertificatesMakeTheLoopWorkOutNoSet` | A guest had the deciding loop work out a set for each forged certificate: 16 in a report, or up to 32 in an answer. A set of 5,150 stakes takes 2 ms. A stall was not scripted. | Sets were worked out before any check. The job now does that, on a frozen log, and stops at the first bad certificate. |

The first and the fourth are one kind: a liar spoils an honest answer by changing the node's state just before it lands. Random delays almost never do that, and the coalition has no such move. The next review should look for it wherever a handler returns early because it is busy.

**A weak test hid the first.** The script of false claimants had wallets pay through any node, and most of its nodes are off. No joiner pulled a single body from the holder, so its "and batches" case tested only headers. It now submits four payments and checks that they commit. It passed in that form before the fix too, and nothing in it was eased.

## Read but not shown, and not changed

- **A hostile turn can still cost a full batch's checking,** up to 8 s, as the promises say. Giving such a batch less time would not make 2.5 s true, since its check would go on and hold up the next round's. That needs checks that can be cancelled, and a simulator whose jobs take longer for being large.
- **A proposal's evidence can name an expired fork.** A report's can't. The certificate is then kept and counts as a late target, but neither the carry nor the fallback follows it.
- **A late wrong body has the present source passed over** for 5 s, even if an earlier one sent it. The present source's answer is still taken.
- **A peer can start an empty node inside a gap** that a restore left in the anchor's log, with an old summary or old entries. The anchor then answers `gone`, and the node must be emptied again.
- The second review's other leads were not attacked: shrunken batches, copied runs, and cheap seats as collectors.

## What held

These rest on reading. After the fixes, 300 fresh seeds of random faults and 200 of the coalition passed.

- A summary's signature covers its last entry and its fold, and a bridge covers both of its ends. A peer's summary moves only an empty log.
- The seeds of a draw are the same from a summary as from the whole log, for every cursor that can still sign.
- A set from before a summary can't pass, since a block names its set by hash. A wallet refuses a set below the required cursor unless it has the same hash, and its terms are tied to a new challenge.
- A fork that is still carrying is never summarized. The search for a carry's origin ends at a summary, and earlier forks count as expired.
- A head from before a summary makes no log fresh, so a node signs nothing until it has asked again.
- A snapshot's piece proves itself and the number of accounts. Pieces are checked side by side and answers with commits are queued, so neither can be crowded out.
- In a carry, an early round changes only when a validator votes nil. No proposer can use up the carry's waits with quick idle blocks, since they count time.

## The rewritten test

`TestProposerSendsARunAgainOnlyOnceOverAThirdLacksIt` is as strict as before. It keeps the exact threshold and the same half of the shards, and asks for the run by its hash with all ten payments. It fails when the voter drops a run that is sent again, and when the threshold is a quorum. That such a run is lined up for the proposal is held by `TestProposerIsNotBarredForTheRunThatItSendsAgain`.
