# A fourteenth review: holders that nobody asked

An independent reader attacked the [thirteenth review's mends](thirteenth-review-of-the-protocol.md) and the loan. The rounds were left to the seeds. **The review was not empty for the protocol, and was empty for the loan.** With under a third of the stake faulty, it found one breach of promise 4, and two ways to revoke receipts that an honest holder could supply. All are mended. It found no breach of the other four promises.

## The fork block below the record

This held, by reading. A fork block follows from the anchor's log alone, so a second signature is for the same value. The signer still refuses a fork below its record or its floor, and leaves the record and the lock where they are. Above the fork block the node is bound as before.

## Findings

Each script has a control that passed before. The first two are cases of `TestALiarCannotKeepASmallHolderFromBeingAsked`, where the only honest holder of 100 orphans has 0.2% of the stake.

| Attack | Before | Mend |
|---|---|---|
| A liar answers with one header at a time, or sends each unasked, just ahead of the honest answer. | Each header began a new request, so the liar never failed a try. An honest answer was dropped once its first header was known. The receipts were revoked. | A short answer buys its source no time, and known headers at the start of an answer are skipped. |
| A liar reports three last blocks that nobody serves, to the holder too. | The holder awaited their headers and claimed no orphan meanwhile, so only a guess by stake could find it. The receipts were revoked. | It claims what it holds of the lower certificates. |
| A liar reports 12 such blocks, and the holder returns after the carry. `TestHiddenBlocksDoNotStopTheFallback` | They filled the eight places, and a peer had a place of its own only during the carry. A payment was neither re-included nor `dropped` in the minute allowed, against 1 s in the control. | The fallback reads those places too. |

The pulls of block headers and of the fallback's headers had the first fault too. Unit tests show it, and both have the same mend. No broken promise was run for those two.

The earlier scripts missed the second fault because their holder had a large share of few peers, so a guess soon found it.

## The loan

Reading found no way to a false state, early custody or a false answer. The scripts for false roots, false and slow pieces, vouches that are taken back, withheld orphans, power loss, second resets and unfetched history were run, and not extended.

Sending a run again to those that missed it breaks no promise, since a run is only a cache and its recall remains. By reading, it has three gaps:

- It happens only in a beat, and an owner with no payment waiting has none. When the load stopped 1.5 s after the reset, up to 21 of 302 payments were unpaid 2 s after the first fresh batch, and none after 6 s, in four seeds.
- A liar that says it can take runs counts toward the quorum of those that got one, and so does a joiner that has restarted since.
- The copies go straight to each, even of a run that was large enough for relays.

## Remarks

- `bestOwn` takes any orphan for held once the anchored state has passed its number. By reading, a hidden block could then take the place of a holder's own certificate. Three scripts failed to show that, so the code is unchanged.
- A pull of a rival's header passes over an honest holder that claims its number. That revoked nothing in 40 runs with a slow holder.
- The control of `TestAVoterWithoutTheLedgerTakesNoFalsePrevoteQuorum` forged the joiners' own signatures, which makes them sit out. It failed in 4 seeds of 12 before these mends, and at its own seed after them. Its quorum now leaves two joiners out, and it passes all 12. The other cases are unchanged.

## Seeds

After the mends the simulator's quick tests passed, and its slow ones that are named for carries, old sets, loans, joiners, records and the fallback. So did 30 seeds of `TestARandomOldSet`, 100 of `TestLoansUnderRandomFaults`, 300 random seeds from 151000000, and 100 coalition seeds from 152000000. The other slow tests and `bench-reset` were not run.
