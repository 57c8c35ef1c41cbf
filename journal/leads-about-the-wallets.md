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

These were not tried:

- The refusal of a future date says "the nodes' clocks" even if too few nodes gave theirs.
- A survey of the anchor's key counts as done once one node has answered.
- A command with no ID that the last release left cut short has no marker.
- An error from TypeScript's `pay` for a `signed` order is not `Unsettled`.
- TypeScript's register keeps only 1,000 of its own dated orders.
