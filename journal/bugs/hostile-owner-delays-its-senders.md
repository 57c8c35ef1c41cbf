# A hostile owner delays its senders (a limit of the design)

**Found by** reviews of [the owners](../owners.md#left-open), by models.

**How it shows.** Seven simulated validators took a burst of twice their limit, and one ignored all hand-overs. A payment of one of its senders took 43 s, and another's 20 s. Outside overload the delay is about 3 s. Nothing is lost.

**Cause.** A payment goes to its next owner after twice the usual wait, and joins the back of that one's line.

**What we tried.** With a fixed patience of 2 s, a hostile owner costs no more in overload than otherwise. But honest owners are then all overdue too, and every payment is handed to all four. On three seeds of [the storm](storm-feeds-itself.md) the chain never recovered: about 140,000 were unpaid after 200 s.

We then shortened only the first owner's patience, and also put what it had failed at the front of the next one's line (`alternatives/leave-first-owner-sooner.patch`). These are the median waits at the end of a burst, on two seeds, where other senders waited 10 to 11 s:

| Patience, in usual waits | The hostile owner's senders | The storm, with no liar, ends at |
|---|---|---|
| 2, as today | 22 s | 102 s |
| 1.25, and the front of the line | 20 s | after 102 s |
| 1 | 18 s | 122 s |
| 0.5 | 17 s | not by 155 s, and its test fails |

None ends the delay, and each slows an honest overload. Any guest could also jump the line, by handing its payments to a second owner.

**Why nothing finer works.** A node sees only its own clients' payments, and can't tell how long an owner's line is. An owner that spreads nothing could be left sooner, but a liar can fill its credit with other payments, and then looks just like an honest one with a backlog. For the same reason it can keep a sender by dripping at the average owner's share. To copy every payment to a second owner would double what all must check.

**Why it is a limit.** Take two runs in which the usual wait is W. In one the owner is honest, and the payment stands in its line for W. In the other the owner drops it, and spreads the same runs meanwhile. The payment's node receives the same bytes in both until W has passed. If it hands the payment on before then, it does so in every honest overload too, which the table prices. If it waits, the payment is at least W late, since a second owner can't believe an age that it did not see: any guest would claim one. So no rule ends the delay. Its size is a choice: by the table, leaving at W would save about a fifth of the wait, and lengthen a storm by a fifth.

**Test.** `TestOpenAHostileOwnerTriplesTheWaitInOverload`.
