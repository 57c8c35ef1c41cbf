# Leads on payrolls and on nodes' answers

Testers, who were models, left these leads. Those that proved to be bugs have their own files in [bugs](bugs).

## No bug

| Lead | Why not |
|---|---|
| A false cursor from the future silences `Subscribe` | The second witness's page bounds it: `TestACursorFromTheFutureDoesNotSilenceASubscription`. |
| `cursor=start` with `order=newest` gives an empty list | By reading, it is refused now. |
| A second stop that is only committed is called final | By reading, `orderWatch.read` now takes the later report. |
| TypeScript's test of colliding names can't fail | Its harness was at fault, and it now fails without its fix. |

## Left as they are

- A page with no cursor starts at the node's first block, and says so. A refusal would stop the last release's wallet and exchange.
- A page of `History` or `Deposits` is one node's word that nothing is missing, and `Subscribe` retries in silence.
- An archive does not hold back its peers' pruning.

## Not tried

- Overdrafts from many accounts may crowd out a tenth of sound payments.
- `findPage` with `sent=true` walks all of a busy payee's places under the read lock.
- Readers lose their floor if the anchor takes over 500 ms.
- A statement would take a first block with no time for old enough.
- A sheet that has changed dozens of times may be slow to read on a distant link.
- A row's cancel may miss a waived book's other try of that row in the same round.
