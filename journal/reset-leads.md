# Leads on resets

Testers and reviewers, all models, left these leads. Only those that name a test were run. [Later verdicts](leads-resets.md) replace the last two sections.

## Mended

| Lead | Where |
|---|---|
| An opening fee moves to another owed payment. The fee account's fees are not counted. One payer holds up all failed orders. | [The line keeps each sender's sequence](owed-in-sequence.md). The fee account has no test of its own. |
| A stop that is dated ahead replaces another. | [Its entry](bugs/stop-dated-ahead-delays-a-stop.md) |
| A lost start or move, one timer for all holes, a holder behind a sentry, and a void at a validator | Earlier: [the start](bugs/lost-start-signs-twice.md) and [the hold](hold-by-fact.md). `TestAVoidThatKeepsAPaymentOutEntersInItsPlace` |
| A payment fails ahead of a hole that is being filled. | Earlier, for as long as the allowance lasts. `TestNothingPassesAHoleThatIsBeingFilledWhileCreditLasts` |

## No bug

- A validator that starts from a summary might lack older changes of rules, and so refuse every loan. Summaries keep them (`TestRulesOutliveSummaries`).
- A cancelled nonce payment can pay if a reset gives the quorum to the side of a partition that never heard of the void. That side sees just what it would with no void, and the manual says so.

## Open, with an expected failure

- A fall of the fee can revive a nonce payment that had failed, [as a deposit does](failed-nonce-payments.md). A tester's random stories lost a payment in 9 of 360 groups. The two that we traced began with a conversion that could not pay its fee, and 240 groups with no such conversion or stop lost none.
- A revoked payment that is sent again before its holder returns can fail ahead of its money.
- A payer's new order can spend what its withheld one needs. Barring all its new orders would lock the key out for 20 minutes, and setting money aside needs the balance at every owner and voter. Neither was built.
- A follower remembers 16 former upstreams for a payment. No fix was tried.

## Not tried

- A change of `fee_account` can fail the old account's revoked payments that had spent fees.
- Streams may miss events of orphans that are announced late, put a `too_old` order's events out of sequence, or give a revoked block the new fork's fee.
- An order may be `given_up` as a carry ends.
- A peer that drips holds a request for 29 s. Nodes can guess different proposers once all have pruned and restarted. A slow disk costs two turns.
- A bound on how fast the chain's time may jump, and a wait for clocks that have fallen back a little, would each narrow a limit of the design.
