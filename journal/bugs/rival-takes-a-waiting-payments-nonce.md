# A rival took the nonce of an owed payment that had to wait

**Found by** testers, who were models, for the first two cases. The third came up while a model read the code to mend those.

**How it showed.** A revoked payment waited behind a missing nonce, its holder was linked, and a rival took its nonce:

1. for 16 s, if its holder had restarted and taken its pruned, carried batches for a hole;
2. for about 12 s after a restart, if a liar offered the orphans that the holder had pruned;
3. at any time, if the rival came in the same batch as the missing nonce. That needed no restart and no liar.

**Cause.** Guarding a nonce was tied to including its payment. Voters compared batches only while some owed payment was ready, and nodes read an orphan only once it could be included. [Each earlier fix](rival-wins-behind-pruned-orphans.md) tried to tell true holes from false ones sooner, which a node can't.

**Fix.** The two are apart now. When the orphans stop coming in order, a node asks each holder that can't fill the hole for what lies beyond it, and the pool reserves those payments' nonces. It does the same for blocked payments. Owners don't spread a rival, proposers skip it, and voters refuse it. Inclusion still waits 16 s for a hole.

A liar can now try a rival at every turn for an hour, and voters gave way after 20 refusals in all. So each committed batch takes two off that count while nothing owed is ready. With a third of the turns, the count then reaches 20 about twice in a billion tries.

The rule that passed a holder's gaps after 2 s is gone, with its three timers, and so is the one for settled orphans.

**What lost,** on paper.

| Design | Why not |
|---|---|
| Send whole batches while any nonce is reserved, so that the proposer can filter them | A blocked payment can last an hour, and whole batches hold far fewer payments. |
| Have the owner drop the rival | It must still pay if the owed payment expires. |
| One window for reading ahead | A liar that offers the hole fills it. Each holder has its own. |
| Keep the bodies that were read ahead | One open payment would pin a batch of 21 MB. The pool keeps only the open payments. |

**Cost.** After a restart, a payment behind pruned orphans is included 16 s later, not 2 s, if its missing nonce comes just then. While any payment is blocked, voters look each payment of a batch up in a small map, and nodes repeat their reports. Neither was timed. A hostile owner that spreads the rival costs two rounds, until a whole batch takes the missing nonce. At first only two full batches of open payments were reserved beyond a hole, and [the rest had no guard](rival-enters-past-the-reserve.md).

**The first version missed orders.** A tester, a model, showed that a new row passed a revoked stop behind a hole, since it needs no slot of that stop's. Reservations now also bar what would clash: `TestNothingPassesAnOrderOrStopThatWaitsForAHole`.

**Tests.** Each of these failed before: `TestARivalThatComesWithTheMissingNonceLoses`, `TestALiarThatKeepsProposingARivalWearsNoVoterDown`, `TestALiarThatOffersPrunedOrphansLetsNoRivalIn` and `TestOrphansWhoseParentIsUnknownLetNoRivalIn`. The holder's side is in `TestARestartedHolderReservesItsOrphansAtOnce`.
