# Leads on payrolls and on nodes' answers

Testers, who were models, left these leads. Those that proved to be bugs have their own files in [bugs](bugs).

## No bug

| Lead | Why not |
|---|---|
| A false cursor from the future silences `Subscribe` | The second witness's page bounds it: `TestACursorFromTheFutureDoesNotSilenceASubscription`. |
| `cursor=start` with `order=newest` gives an empty list | By reading, it is refused now. |
| A second stop that is only committed is called final | By reading, `orderWatch.read` now takes the later report. |
| TypeScript's test of colliding names can't fail | Its harness was at fault, and it now fails without its fix. |
| `countPrepaid` counts another sheet's seal, or a cancel's stop | It does, on the toy chain. But a run that meets either signs no row. |
| A repeat of a finished payroll seals again | It can't tell a pruned seal from another sheet's. The preview counts those fees, as it does if another device's renewal is pruned. |
| TypeScript lacks `StoppedAgain`, or takes a second stop for a revival | By reading, `checkNoneRevived` refuses once the first stop is forgotten. Before that, no book can have waived it. |
| An accented payroll, or one that the last release began, lacks a fee | By reading, the preview counts the seal and the stop. The first has a test. |
| `pending --wait` resends a row that was since paid by hand | That signed payment can enter whether or not it is resent. Only a cancel ends it. |
| A cancel with no book says that 0 rows of a nonce payroll have paid | A nonce payment names no payroll, and the command has no sheet. |
| Only a holder says `dropped` for a revoked payment | A 404 claims nothing. An ID is a hash, so only a new form for every ID could show its expiry. |
| A stream says `alive` for some seconds after waits get 503 | It ends [at the second heartbeat](bugs/stalled-validator-keeps-stream-alive.md). |
| Four leads on the choice among a payroll's spellings | [Nothing is chosen now](one-name-for-a-payroll.md). |

By reading, earlier fixes had ended the leads on these: an empty sheet, `checkWhole`'s counts, a cancel with the anchor down, an old book with a waiver, a discarded change of rules, a wait that spans a pause, swapped URLs, an exit's page, a deposit at an archive, a later gap in a scan, failed payments in a scan, `mayShareID`, a stalled validator's `cut_off`, and the words of `pay.mjs`.

TypeScript now also checks the balance if its seal turns final between two tries. That has no test of its own. The manual now says that a reset can lower `order_floor`, that a forgotten order has no proof, and that a changed payroll's cancel may cost another fee.

## Left as they are

- Readers lose their floor if the anchor takes over 500 ms, since reads must go on without it. Balances and pages still need two nodes.
- Some sound sheets need `--as-read`, TypeScript doubts an order that a Go payroll has followed, and `--besides` may need a payment's ID. Each refusal names its way on.
- `pay.mjs` gives up if its one node lags a conversion. Its repeat is safe.
- A page with no cursor starts at the node's first block, and says so. A refusal would stop the last release's wallet and exchange.
- An archive does not hold back its peers' pruning.

## Not tried

- Overdrafts from many accounts may crowd out a tenth of sound payments.
- `findPage` with `sent=true` walks all of a busy payee's places under the read lock.
- A sheet that has changed dozens of times may be slow to read on a distant link.
- A row's cancel may miss a waived book's other try of that row in the same round.
