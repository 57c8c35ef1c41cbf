# A hostile owner delays its senders (open)

**Found by** reviews of [the owners](../owners.md#left-open), by models.

**How it shows.** Seven simulated validators took a burst of twice their limit, and one ignored all hand-overs. A payment of one of its senders took 43 s, and another's 20 s. Outside overload the delay is about 3 s. Nothing is lost.

**Cause.** A payment goes to its next owner after twice the usual wait, and joins the back of that one's line.

**What we tried.** With a fixed patience of 2 s, a hostile owner costs no more in overload than otherwise. But honest owners are then all overdue too, and every payment is handed to all four. On three seeds of [the storm](storm-feeds-itself.md) the chain never recovered: about 140,000 were unpaid after 200 s.

**Why nothing finer works.** A node sees only its own clients' payments, and can't tell how long an owner's line is. An owner that spreads nothing could be left sooner, but a liar can fill its credit with other payments, and then looks just like an honest one with a backlog. For the same reason it can keep a sender by dripping at the average owner's share. To copy every payment to a second owner would double what all must check.

**Test.** `TestOpenAHostileOwnerTriplesTheWaitInOverload`.
