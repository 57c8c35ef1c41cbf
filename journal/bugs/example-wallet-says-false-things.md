# The example wallet said five false things

**Found by** a tester, a model, in Chromium. The money was right in every run.

| It said | Cause | Now |
|---|---|---|
| "It will be sent once a node answers", and gave up after 30 s | The words ignored the call's limit. | It states the limit. |
| "This address has never been paid", above its own committed order | It read only the final balance, and took its absence for the whole truth. | It shows the final and the committed balance, each labelled. |
| "No account was found", with every node down | A failed call counted as an empty account. | It says that no node answered. |
| "The cancel cost the fee of 1", for a void that failed and was free | It took the fee from genesis. | It asks for the proven outcome of the payment that used the nonce. |
| Nothing, of the fee for a void that filled an expired order's nonce | The book records a void only for an order that is still open. | The same look-up finds it. |

In all five the page stated as a fact what it had only assumed.

**Since then** the wallet has [moved to orders](../typescript-orders.md). A void is then its own order's outcome, and the page lists the account's final payments, so every fee has a row.

**Tests.** `TestTheExampleAccountsForEveryFeeAndWait` and `TestTheExampleShowsWhatIsOnlyCommitted`. Each case failed before the fix.
