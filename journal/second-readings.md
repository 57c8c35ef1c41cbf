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
| Scripted simulations | They stay on protocol 6 to keep their draws, and two fail on 7. | Those two cases are open bugs. The rest stay on 6. |
| The checkers' yields | All three accept one before protocol 7, before any reset, or of a payment that had paid. | The simulator refuses the first two. The other checkers are unchanged. |
| `dateOf`, and the audit's `Enacts` | The first takes any rising number, and the second goes by the last protocol. | Nothing yet. |
| `TestLastingWitnessesSpareAPowerCutItsReset` | Its 4 s became up to 14, and nothing asserts the roll call. | It asserts exactly one roll call. The old 4 s is an open bug, `TestOpenAWitnessedPowerCutStopsFinalityForOverFourSeconds`. |
| `TestEveryRevokedPaymentThatHadPaidPaysAgain` | It runs only with yielding, and gives overdrawn senders no gaps. | It also runs its former stories with no yielding. `TestAGapBehindAFailureStallsNoRevokedPayment` has those gaps, and found [a stale line](bugs/voter-keeps-shelf-notes-too-long.md). It can't demand that all pay, because of [an open bug](bugs/no-batch-reaches-the-payment-to-yield-to.md). |
| `TestANodeThatDripsDoesNotUseUpAShortCall`, `TestShortCallsGetPastFrozenNodes` | Neither has one working node with the default witnesses. | `TestOneWorkingNodeServesShortCallsWithTheDefaultWitnesses` has both cases, with the old limits, on a simulated clock. Its anchor is up, since a lone page now needs that. The frozen case showed [a bug](bugs/short-page-waits-for-frozen-witnesses.md). |
| The adapted `stolen-member-learns-new-token` | It does not try the overheard tokens before the second replacement. | It does now, and demands that some were overheard. It shows the bug on `babb51e`, and passes today. |
