# Replayed stops

A stop's record ends every payment that has its payer, its short hash of 20 bits, and a since no later than its batch. A replay gives the stop a later batch, so it ends more than it did. **This is still open.** The page says which rules were weighed, and which is left.

## What is lost

An author, a model, traced a lost stop in [a deep replay](replay-speed.md). The ledger alone shows two losses, and each needs two series of one payer with the same short hash, the first of them stopped in the orphans.

| What followed the stop | In the replay | Test |
|---|---|---|
| An order of the second series | It is left out as stopped. | `TestOpenAReplayedStopEndsALaterSeriesWithItsShortHash` |
| The second series' stop | It is left out, since its key has a record. | `TestOpenAReplayedStopKeepsOutALaterStopWithItsShortHash` |

The traced loss fits the second. There the first stop's new record ends all that the second had ended, so only a receipt and a fee are lost. But a program that finds another series' stop in a proof may sign its rows again, as the load does. This project's wallets sign no stop of a series, so only programs that call `Order.Stop` or write their own bytes meet either loss.

## The options

Only the last was built. The others were rejected by reasoning.

| Rule | Why not |
|---|---|
| A stop goes by its own since, as a conversion does. | A worker can renew a row after the stop was dated and before it enters. The stop ends that row today, and would not. A stop may also carry its series' date, and would then end no renewed row. |
| It goes by its expiry. | It can enter only until then, so that changes nothing. |
| A replay's entries pass the stops that were replayed. | Blocks become final between instalments. A proof then shows the row as stopped for good, and the row pays later. A hostile old set could also put a pending stop into one orphan, and its payroll into a later one. |
| The same, but only for entries that are dated after the stop or its orphan. | The proof is still false, since wallets read the record's second. An old set dates its own orphans, so it could still revive renewed rows. |
| The same, but only within one batch. | No proof can come between. But a deep replay has many batches, so few twins would meet in one. |
| A replay's stops enter last, once every orphan is read. | See below. |

[The last](alternatives/stops-go-last.patch) changes no format, no execution and no checker, and gives an old set no choice that it lacked. It mends the first loss, across instalments too. But it does not mend the second, and it makes a new one: with it, `TestManyStoriesOfRevokedPayments` has three stories of 1,800 in which a stop that had paid its fee fails, and without it none. The quick `TestEveryRevokedPaymentThatHadPaidPaysAgain` has one of them. By reasoning, a stop is also shut out if its payer made a lasting order after it, and every orphan with a stop stays owed until the replay's end. A loss for one pair of series in a million is not worth those.

## What is left

The record itself must say when the stop first entered, since proofs, the ledger and history's index must all give one answer.

1. From protocol 9 on, a replay's batch carries each stop's first second, which voters take from its orphan.
2. The stop's record keeps that second, and `OrderRecord.Meets` goes by it. A record's second can't lie before its span's start, so it needs another field.
3. History's index, both libraries' proofs and the checkers' models go by it too. One batch may then hold two stops with the same key.

Two things must be settled first. A program of an earlier release would read such a record by its batch, and call a row stopped that can still pay. And a row that is renewed on the new fork before the stop comes back would outlive it, as would one that a hostile old set passes by dating the stop early. Today the later batch ends both. So the first second should count only against the replay's own entries, or the wallet should be told to stop the series again.
