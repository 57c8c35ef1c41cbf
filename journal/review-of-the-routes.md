# Review of the routes

A model that wrote none of it reviewed `85fcabe`, which brought [tickets, routes and early beats](the-slow-tail.md). This entry tells of that commit, and not of later mends.

## Findings

Each fails on `85fcabe` and passes on `4ad5853`.

| | Shown by | Cause | Mend that was tried |
|---|---|---|---|
| 1 | Load seed 91000056: the backlog is still there at 203 s | An overdue payment also goes to all its earlier owners, so a lap takes ten hand-overs, not four. The bytes fill the cores. | Send it to the next owner only. |
| 2 | `TestRivalsBeneathAnOwnedPaymentAreGivenUp`: ten minutes after a client has left, 992 of 1,000 honest posts are refused, for no fee | An owner keeps the top rival, so those beneath it are never given up. | Give up the stuck ones beneath. |
| 3 | `TestACheapSeatCannotKeepASenderByDripping`: a stake of 1 keeps a sender at one payment a block | Its share of a batch rounds to nothing. | Hold it to at least the average share. It can still drip at that rate. |
| 4 | `TestAGuestsJunkBringsFewBeats`: an honest owner sends 200 runs a second to every node | Any pile brings a beat, even of unsigned payments that it never checks. | Only new, sound payments bring one at once, and other piles every 100 ms. |
| 5 | `TestWhatAnOwnerGivesUpIsCounted`: 500 receipts say `given_up`, and none is counted, so no waiting client is woken | It is no longer a post by the time that it is dropped. | Remember that it was. |
| 6 | `TestPaymentsThatNeverPayBuyNoPlaceInLine`: with 100 payments left far ahead, 181 of a sender's 300 pass all who wait | Payments that never pay lend their tickets for ever. | None. A ticket might pass only to the adjacent nonce. |

Two mends for the fourth failed. With no early beat for copies, `TestAScatteredBacklogClears` fails. With 100 ms between all early beats, `TestTheBatchThatEndsACarryTakesMoreThanAPart` does.

## Seed 91000056

The two commits draw different faults from the third second on, so their results say little. We replayed the newer to the healing, switched changes off from there, and went on with five different dice.

| From the healing on | Recovered |
|---|---|
| As committed | 0 of 5 by 203 s |
| All of the commit's changes off | 5 of 5, at 138 to 143 s |
| Only the copies to earlier owners off | 5 of 5, at 140 to 147 s |
| Those copies only for a sender's next nonce | 5 of 5, at 141 to 148 s |

We did not measure what those copies gain when an owner had no room.

## Load seeds 91000000 to 91000299

Four fail on each commit. Seed 91000086 fails only on the older, and 91000056 only on the newer. Three fail on both:

- **91000276** has no costs, and a burst in which 49,007 posts are refused. Then batches are a third full and the unpaid grow for three minutes, under a load of two-fifths of the limit. The crowd resends 500 a second, and the one node that owns payments gives up 100 to 600 a second behind gaps. We think that the two feed each other.
- **91000130** has clients that resend without limit. The simulator charges their posts to cores that are already 12 s behind. With the first five mends nearly as above, it recovers if the crowd is held back as hostile clients are. Skipping the check of a payment that is already held was not enough. On `85fcabe` it fails sooner, with no commit for 10 s, which we did not trace.
- **91000256** was not traced.

## The changed test

`TestARunHoldsOnlyWhatIsReadyOldestFirstAndNothingTwice` became weaker. Of seven faults put in, it no longer catches a run that crosses a gap, or senders taken by key. Other tests catch both, and it now catches a line that ignores age. No test caught a sender whose new payments pass others' older ones. `cut_order_test.go` covers that and the gap.

## Nothing found

Counts, tickets and routes stay right through crowding, rivals, owners that come and go, and nonces that go back: see `TestTheBooksBalanceThroughFailoverAndResets`. By reading only, we saw no way for a hostile few to make an honest owner look unable, and no list that grows without bound.

By reading too, the witnesses' faster pace applies to any height that is a whole interval late, and not only to a carry. So it adds packets in overload.

## A second review

Another model that wrote none of it reviewed the mends, as they stand in `2b20f4c`. It was not empty.

| | Shown by | Cause | Mend that was tried |
|---|---|---|---|
| 1 | `TestCopiesPostedToTheirOwnersCannotCloseEveryDoor`: 200 of 200 wallets are refused their next payment, for no fee. It lasts while the client posts again after each block. | A post of what a node holds as an owner skips the horizon, and so takes the last of the room. That is older than the mends, but now it costs no check. | Hold it to the horizon. |
| 2 | `TestClosingManyGapsCostsNoCopyOfTheChainForEach`. One sender's 262,144 payments, even nonces first, held the pool's lock for 78 s in all, against 0.4 s in order. | Each gap that closes copies and walks all the newer tickets before it. | Merge from the shorter side, which took 4 s. |
| 3 | `TestPilesBehindAGapBringFewBeats`: a guest with one account still brings 200 runs a second | Any signed payment counts as new, even behind a gap or many times in one pile. | Count only those with no gap before them. Chains of overdrafts would still count. |
| 4 | `TestAPaymentThatIsKeptOnlyAsOwnerIsCountedWhenARivalEndsIt`: the receipt says `given_up`, and no waiting client is woken | The rival forgets it without counting it. | Count it. |

The times are from a crowded machine. The same 262,144 in reverse order took 39 s, since each insert moves the whole chain. That is older, and no mend was tried.

**The simulator's door is too cheap.** It charges nothing for an exact copy. At the real door a copy took about half the time of a new payment in binary, and 70% in JSON, with AVX-512 IFMA. `TestABurstIsWorkedOffUnderAStormOfResends` passes if a copy costs a quarter. At a half it fails: the chain recovers by itself, but after about 160 s, not 120. The simulator's door also refuses copies once the pool is full, and the real one does not.

**The changed tests.**

- `checkBooks` became weaker. Tickets that are scrambled when a payment is dropped failed it before, and then passed the pool's tests. So did three other faults put into tickets. `tickets_test.go` catches all four.
- `TestAGuestsJunkBringsFewBeats` allows what the pace does: 13 runs were sent, and 200 without the pace. Its control sends 5 and is allowed 14 too, so it no longer notices a beat every 100 ms with no junk.
- `TestACrowdedQueueGivesUpOnlyWhatWasPassedAndCannotPay` and `TestAFullPoolRefusesBeforeCheckingSignatures` are at least as strict. Each caught the three faults put in.

**Nothing found.** By reading, `Screen` lets no forgery in, since all that the pool holds has been checked. Load seeds 131240000 to 131240339 all pass. So does 91000086, on `2b20f4c` and on `391f709`, so we could not tell whether its old halt was the product's or the model's.
