# A thirteenth review: a fork block that a record barred

An independent reader attacked the start-up guard's newest changes, the [twelfth review's mends](twelfth-review-of-the-protocol.md), and the loan. The rounds were left to the seeds. **The review was not empty, for the protocol or for the loan.** It found one breach of promise 5, and four more ways to revoke receipts that an honest holder could supply, one of them through a loan. All are mended. It found no breach of promises 1 to 4.

## The guard

**A record above the fork block halted the chain for good.** In `TestARecordAboveTheForkBlockStillSignsIt` one validator of four is down, and nobody lies. Another alone sees the fork block's commit, votes above it, and loses its newest `data/`. Its signer then refused the fork block as lower than its record, and no renewal is asked for while a fork block is missing. Nothing was anchored in the 78 s allowed. The signer now signs that block again, and leaves the record where it is. That is safe for the same reason as with no record at all: the block has one valid value.

The two changes under review held, by reading:

- **The wait that runs through the fork block** gives liars nothing, since they could already bring on step 4 by saying that they don't vote. If the key signed above the fork block before this start, that block was committed before the wait began, so the next one is truly late. If it did not, the trust risks nothing.
- **A record above the head** only adds a request for a renewal, and lets nothing be signed.

## The carry

In each, half of the old set dies, and one liar reports last blocks that nobody serves. An honest holder of the earlier ones is heard after 2 s. The first two are cases of `TestHiddenBlocksRevokeNoReceiptWithARivalOrASecondReset`, and each has a control that passed before.

| Attack | Before | Mend |
|---|---|---|
| The liar adds an early batch that was only prevoted, and serves its header alone. | The download waited for that body, and never asked for the holder's headers. Its receipts were revoked. | Headers are pulled apart from the bodies, and for all lower certificates at once. |
| A second reset comes first, and the liar reports 12 blocks. | A peer had a place of its own only for the last fork, so the holder's report was dropped. Its receipts were revoked. | It has one for each fork. |
| A lower carry of a later fork outranks the holder's older orphans. `TestOlderOrphansBeyondALowerCarryAreFetchedMeanwhile` | Only the first lower certificate was fetched. This is a unit test, and no revocation was run. | The path goes on through the rest. |

The first try at the first mend kept the turns of half a second among the missing headers. A liar with six hidden blocks and an unserved rival then won at seed 9, though the code before that try passed 60 runs of this script. The turns are gone, and the script stays as a case.

## The loan

In `TestALoanBelowTheTargetRevokesNoReceipt` an honest validator has missed the last 40 blocks, and a liar with 30% joins it in vouching for its tip. The joiners borrow that state, the chain takes it, and the holder of the rest serves it faster than it was made. Batches that were executed on a loan bought no time back, so the carry closed and revoked the rest. With no false vouch nothing was revoked. Such a batch now earns its time when its body comes.

A liar that gives and takes back its word every 0.1 to 4 s revoked nothing, in five runs of a script that was not kept. Reading found no way to a false state or early custody. The scripts for false and slow pieces, power loss, second resets and unfetched history were run, and not extended.

## Two changes to the model

- **The crowd draws eight times a node for one that is running.** This is as strict as the promise, which owes nothing for a post to a dead node. No limit changed, and more load arrives. Unlike `kestrel load`, the crowd needs no failed post to learn who is down.
- **The first block gets 2.5 s for each failed honest turn, four at most.** This is as strict. It needs the latency of 150 ms and two sound validators with no link, whose round trips then take 300 to 600 ms, which promise 5 does not cover. In those seeds it also excuses a turn that failed for some other reason.

## Six failures

The fallback's "six rounds in a row" now reads as the code counts: the round's number, plus one for each height in an unbroken run before it where a batch failed and an idle block followed. The code is unchanged, so `docs/promises.md` gives one liar's chance of supplying all six.

## Seeds

After the mends the simulator's quick tests passed, and its slow ones that are named for carries, old sets, loans, joiners and records. So did 80 seeds of `TestARandomOldSet`, 200 of `TestLoansUnderRandomFaults`, 1,500 random seeds from 141000000, and 400 coalition seeds from 142000000. The other slow tests and `bench-reset` were not run.
