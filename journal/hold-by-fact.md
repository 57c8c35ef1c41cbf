# The fallback's hold goes by facts

## The problem

Testers, all models, showed four ways for a rival to beat a revoked payment with only honest nodes: [a follower in between](bugs/no-hold-behind-a-follower.md), [money that is passed on](bugs/passed-on-money-ends-the-hold.md), [payments that were sent again](bugs/resent-payments-use-up-the-hold.md) and [a second reset](bugs/second-reset-lets-rivals-past.md). In each the hold had guessed: at fees from balances, at what was coming from what was on offer, or at an orphan's worth from its contents.

## The rule

Hold while a certified orphan is unread. That alone would let a dead or hostile old set hold payments for ever, so two limits stay: 4 s of silence, and the allowance. Every new orphan buys back all lost time from the allowance. Owed payments that have committed and paid earn 50 µs each, which also repays the allowance. Time in which owed payments fill the batches is free if at least half of them turn out to pay.

This replaces [the earlier rules of the hold](carry-and-fallback.md#the-hold).

## What failed on the way

`TestNoRivalPassesARandomFallback` draws contents, routes, sizes of batch and further resets. Our first version passed the simple cases, and failed 12 of its first 24 seeds.

| We tried | What went wrong | So now |
|---|---|---|
| Keep only the hold across a reset, and read all again | The second reading spent the allowance. A node that had pruned since also took a batch of its own chain for an orphan, and waited 16 s for its parent. | The backlog stays, unless the carry leaves out a batch. A node remembers where orphans met the chain. |
| Count a batch's fees when the head moves | A follower gets the batch after the commit, and so earned nothing. | They count whenever both have come. |
| 50 µs a payment on every chain | With small batches, a relay that waits for its own head could never earn its time. | A full batch that pays earns a second at least. |
| Keep four full batches for peers | A relay ran ahead through settled orphans, and freed them before its validators had them. | It keeps half a million payments, whatever the size of a batch. |
| Fetch two batches at a time beyond a hole | Small batches came more slowly than the old fork had made them. | That window opens as the other does. |

All 24 seeds then passed.

Mending the forecast, by crediting each payee, was the smaller change. It was not built: it would still have been a guess, and a hostile old set needs only one way to make it too high.

## What it costs

- A hostile old set can spend its whole allowance with a few empty orphans. The bound is the same.
- A holder that is slower than the old fork was still loses the hold, since it looks hostile.
- A relay that gets over half a million settled payments ahead of its validators still leaves them a hole.
