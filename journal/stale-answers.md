# Telling a stale, partial or foreign answer from the truth

**Problem.** Used as an exchange would, the client gave false answers with no node lying: a final balance of 0 from two
cut-off followers, another chain's history, and "no node knows the payment" while its only holder was down. The cause
was the same each time. An answer didn't say what it was an answer *about*, so two ignorant nodes counted as two witnesses.

**Mechanism.** Every answer, refusals included, has one header with the chain, the fork, the first, final and newest
heights, and whether the node is cut off. It is stamped before the work begins, so the body is at least that new. A
header, unlike a field, reaches the 404s and every later call for free, and disturbs no program that reads bodies.

| Question | Options | Chosen, and why |
|---|---|---|
| What is fresh enough? | The batch's time against the client's clock; the highest node; the anchor's checkpoint | The checkpoint, and the client's own proofs. A clock makes every read fail during a stall. The highest node lets one liar block all reads by claiming height 10⁹. |
| Must the checkpoint be signed? | A fresh head and the log; the anchor's unsigned status | Unsigned. A false one can only delay an answer or remove this one guard, and the log costs a new process 0.22 s for each day of chain. If the anchor is down, reads go on with the other guards. |
| One node is ahead of two that agree | Believe the two; believe the one; wait | Wait up to the client's patience of 3 s. A node finds itself cut off within about 2 s, so by then the two have caught up, have said so, or are right. |
| Two nodes lack a payment | Two witnesses; all nodes | All. Lacking something is no evidence about another node. The price is that a lookup of an unknown ID runs to its deadline while a node is down. |
| A node repeats a deposit on each page | Remember IDs; check places | Check places. A proof gives a payment's batch and index, so the client needs no memory beyond the cursor. |
| A mistyped parameter | Ignore it; refuse it everywhere; refuse it where the call has parameters | The last. Elsewhere there is only one answer, and balancers add cache-busters. |

Only the chosen options were built. A balance or a page now costs one more round trip, to the anchor, and waits while
all the named nodes see the anchor late.

**Wrong at first.** The agreed figure took the highest height that any of its givers claimed. One liar could then dress
an old figure as new. It now takes the height that enough of them have reached.

**A statement works backwards.** Opening balances are in no block, and old blocks are pruned, so a running balance can't
be summed from the start. It is unwound from the present final balance. The account's nonces must count down without
a gap, which shows that no outgoing payment is missing. A missing deposit would still pass, as in any page of history.
