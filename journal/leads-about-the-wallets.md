# Leads about the wallets

Testers, who are models, left these from reading. This page says what became of those about single orders.

| Lead | Outcome |
|---|---|
| An old book's `Compared` hides pruned payments | [No bug](what-a-wallet-cannot-tell.md). |
| A withdrawal skips the check of the escrow for a lapsed order | [Fixed](bugs/first-withdrawal-costs-more.md), with no test of its own. |
| A cancel of an accented ID asks the nodes before it notes anything | [Fixed](one-identity-for-an-order.md). |
| A repeat leaves the book's payment live under the old spelling | Fixed likewise. |
| A payroll's cancel notes only one spelling | Fixed likewise. |
| The last release pays an ID again after this one has | It meets the forward, if this one was given the same bytes. |
| A mistyped made-up ID passes if it has a date | Kept, since that is the way on for a payer's own ID. |
| A command with no ID that the last release left cut short pays again | [Fixed](bugs/last-releases-cut-command-pays-again.md). |
| `pending` calls an overtaken nonce row "not paid" | [Fixed](bugs/pending-calls-overtaken-row-not-paid.md). |
| An ID that was paid dated in NFD pays again undated in NFC | [Fixed](aliases-of-an-order.md). |
| TypeScript stores the ledger's date before it has the payment | Fixed likewise: it stores none. |
| `cancel` calls a paid ID of the last release mistyped | Fixed: it asks the ledger, as `pay` does. `TestAMistypedMadeUpIDIsRefused` |
| Go binds the cancels of made-up IDs | Fixed, as in TypeScript. `TestACancelByNonceIsPutOnTheLedgerAtTheConversion` failed first. A preview need not count such fees, since they follow the rows, and a void needs no balance. |
| `pay.mjs` drops the path of a node's URL | Fixed. `TestPayFromJavaScript` failed first. |
| The advice for an unverified order leaves its date out | Reworded. |
| The refusal of a future date says "the nodes' clocks" if too few answered | Reworded. |
| A reset can lower `order_floor` | True, and the manual now says so. |
| A cancel that meets a pruned forward leaves the plain spelling unvoided | False. `TestAPrunedForwardIsNoOutcome` has the case. |
| An error from TypeScript's `pay` for a `signed` order is not `Unsettled` | False. The order is saved as `sent` before any post, so such a call has sent nothing. |
| A survey of the anchor's key counts once one node has answered | It waits for two, and makes do with one only if all others fail. That client reaches only a thief, which is a listed limit. With no answer it does not count. |
| `Pool.Gap` can give 1,000 if the revoked payment expires between two calls | By reading, both wallets take the least gap of their witnesses, so each node would have to meet that instant. Not changed. |
| `pay.mjs` gives up at a node that lags a conversion | It exits 1 with nothing paid, and its repeat pays. Not changed. |
| With a table of 1,024 under load, a made-up order needs an archive | By reading, that table holds under 5 s, so the refusal is true. Not run again. |
| A first order stayed pending after a gap at nonce 0 | Its tester saw that end with a later commit. `TestAWalletClosesTheGapBeforeARevokedPayment` has the case. |
| `--held-since` compares whole seconds | Fixed earlier. `TestHistoryThatBeginsWithinASecondDoesNotCoverIt` |
| `sign` gives a signature of zeros; a table of over 131,000 orders; `withdraw` takes a mistyped payee; the 15 s for signing; a withdrawal that `pending --wait` ends with no word of its claim | All fixed earlier, by reading the code. |
| TypeScript's register keeps only 1,000 of its own dated orders | True, and open. `TestOpenManyDatedOrdersBlockUndatedOnes` |

## Later leads

| Lead | Outcome |
|---|---|
| A check of dates that fails is never made again | [Fixed](bugs/anchor-outage-skips-check-of-dates.md). An order is still posted if no node answers the check just before. |
| A busy payer's pruned node hides an alias, and a cut-off one does | [Fixed](bugs/paths-past-the-check-of-dates.md). |
| A worker whose nodes are all behind its floor posts unchecked | Their lists now count as far as they show a payment. |
| A paused witness delays each page | [Fixed in Go](bugs/short-page-waits-for-frozen-witnesses.md). The soak's stalled subscriber remains, and was not traced. |
