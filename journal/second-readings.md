# Tests that a second reader found weaker

Models that had not made the changes read these. None of their advice has been taken yet.

| Test | Finding | Advice |
|---|---|---|
| `awaitsItsMoney`, in the simulator's settlement | The old check was wrong, but the excuse is wider than needed. | Use the fee in force. Demand that the funder is `waiting` or `witnessed`. Allow for orders. |
| `TestPaymentsOnAStrandedLoanPayOrHaveAReceipt` | Its waits add up, so a payment that was left out can expire and pass. | Use one deadline, and judge expiry first. |
| The test of the word to sign alone | Its oracle is the product's own guard. | Compare with the model's log. |
| `TestASecondDevicePaysNothingAgainWhileAResetWaitsForItsCarry` | It uses the toy chain, where its script had real nodes. | Add a case on a devnet. |
| `TestASlowHonestDownloadRevokesNoReceipt` | Under a third of holders drip faster than before, since slower ones are now given up. | |
| The test of an offered snapshot | Its disk is no longer tight. | |
| `wallet.json` | `auto-1800000000` is no longer refused with no book. | |
| `TestChainsBehindGapsSoonKeepOutNoOtherThatIsOutOfOrder` | Its precondition is looser, as its fix requires. | |
