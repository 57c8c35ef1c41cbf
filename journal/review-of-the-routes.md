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
