# Doubts about the payment path and its checks

**Found by** a model that read the journal for what had been suspected, or excused, and never settled.

## Suspicions

| Doubt | Outcome |
|---|---|
| Two runs on 150 machines at twice the limit failed their checks | Not repeated. Small nodes [miss receipts in the same way](../owners.md#twice-the-limit) as they prune, and never one of a block that they still serve. The second was stopped while it was still paying. |
| Posts starve execution when cores are short | With eight validators and their clients on four cores, `burst.toml` lost nothing and recovered in 28 s. On one core, blocks [went on](starved-load-commits-nothing.md) under 70,000 posts a second. |
| Witnesses' faster pace adds packets in overload | In [the storm](storm-feeds-itself.md), all messages but runs, offers and hand-overs mostly took under 3% of the cores, and at most 8% in the runs that we read. |
| With the burst spent, one sender opened 3,900 accounts within 5 s, in most runs | It does so with or without the turns by money. By reading, the scarcity had just ended, and this is the one batch's overshoot that the manual allows. Accounts then stay scarce until the rate has made it good. |
| Slow machines own senders that they can't serve | True, and it costs time only: the storm's slowest seed has one, and recovers. |
| Earlier beats tripled the p99; catching up competes with runs; a hostile owner adds 0.2 s to a block | Matters of speed, and not measured again. |

## Checks that were eased

We read each, and changed only the last.

| Excuse | Why it hides no bug |
|---|---|
| A missing receipt, if no node keeps its block | Nodes promise no receipt past their history, and one node that keeps the block ends the excuse. |
| A fresh payment may queue behind full batches | The oldest go first. Only a batch that is exactly full buys time, which can't be saved up. |
| No payments are owed within 10 s on machines that a crowd overloads | Blocks still are, and afterwards every payment of the crowd. |
| The crowd avoids dead nodes, and the load resends at once what a dead node held | Both model the client. The wallets fail over too. |
| The audit's ballast expired too soon to be given up | It comes in waves now, and a run with a surge fails if it sees no `given_up`. |
| `TestAGuestsJunkBringsFewBeats` allowed its control 14 runs | It allows 5 again. |

## The manual against itself

It now says what a `pending` receipt is worth, that a resend can get `nonce_used`, that limits on calls also bring 429, and every cause of `given_up`. An old changelog's 429 for a sender with over 256 overdrafts is no longer in the code.

## The test of orders of delivery

We put six faults into `rivals.go`. `TestTheWinningRivalIsSpreadInAnyOrderOfDelivery` caught four, on 7 to 183 of its 300 seeds, and another test the fifth. The sixth, that rivals which are no voids go by the order of their checks, passed everything. `TestOfOtherRivalsTheLastToComeWinsWhicheverIsCheckedFirst` is for that one.
