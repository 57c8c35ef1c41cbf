# Tests that a second reader found weaker

Models that had not made the changes read these.

| Test | Finding | What was done |
|---|---|---|
| `awaitsItsMoney`, in the simulator's settlement | The old check was wrong, but the excuse is wider than needed. | It uses the fee in force, and counts only funders that the cluster owes and that may yet enter, orders included. |
| `TestPaymentsOnAStrandedLoanPayOrHaveAReceipt` | Its waits add up, so a payment that was left out can expire and pass. | Expiry is judged first, and all that were just freed share one wait of 5 s. |
| The test of the word to sign alone | Its oracle is the product's own guard. | It compares with the model's log, and fails with the guard taken out. |
| `TestASlowHonestDownloadRevokesNoReceipt` | Under a third of holders drip faster than before, since slower ones are now given up. | Nothing. Such holders may all be liars, and promise 5 needs a bound on their drip. |
| The test of an offered snapshot | Its disk is no longer tight. | It tries every size from a full disk up, and the offer must change nothing. |
| `TestChainsBehindGapsSoonKeepOutNoOtherThatIsOutOfOrder` | Its precondition is looser, as its fix requires. | |
