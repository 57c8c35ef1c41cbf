# A twelfth review: receipts that a holder could supply

An independent reader attacked the [closing of the carry](eleventh-review-of-the-protocol.md), the forgetting of stamps, and [the loan](review-of-the-loan.md). The start-up guard and the rounds were left to the seeds. **The review was not empty, for the protocol or for the loan.** It found three ways to revoke receipts that `docs/promises.md` calls safe, each with under a third of the stake faulty. All are mended. It found no breach of the five numbered promises. Each script is one simulated seed.

## The carry

| Attack | Control | Before | Mend |
|---|---|---|---|
| `TestSlowClocksRevokeNoReceiptThatIsDatedAhead`. A liar dates the last batch 9.5 s ahead, and the new set's clocks are 4 s slow. | True clocks | The new set took its own best certificate for a hostile set's, and parted from every receipt that it had announced since the checkpoint. | An orphan may lead by 20 s, counted from the deadline if the node's clock is behind that. |
| `TestHiddenLastBlocksRevokeNoEarlierReceipt`. Half of the old set dies, and a liar reports its last blocks and serves nothing. An honest validator holds the earlier ones. | One hidden block | Two hidden blocks took 8 s each, during which nothing was fetched. The carry closed empty. | Lower certificates' headers and batches are fetched meanwhile, and earn time. |
| The same, with 12 hidden blocks | Seven, once mended | They filled the eight places, so the honest report was dropped. | While a header is awaited, the lowest commit of each peer has a place of its own. |

## The loan

In `TestALoanThatIsTakenBackRevokesNoReceipt` a liar with 30% vouches to two joiners, and not to a third that the quorum needs. The two seem to hold everything, so they are never behind, and the orphans that they fetch buy no time back. Their carry closes after 16 s. The liar then takes its word back, and votes with them for a fresh batch.

| The liar waits | Before | Mended |
|---|---|---|
| 5 s | Nothing revoked | The same |
| 15 s or 20 s | The rest was revoked, while honest holders served it faster than it was made. | Nothing revoked |

Time on a loan is now bought back as the bodies come. And the clock stands while the head's tip is only lent, as it would without the loan.

| Tried or weighed | Why not |
|---|---|
| Let every batch buy back any time spent | An old set that goes on certifying got all its credit for nothing, and `TestOldSetThatGoesOnCertifyingCannotHoldTheCarry` failed. |
| Stop the clock whenever the route has a loan | By reading, an old set that outbids could then keep those voters open. |
| Never doubt the date of an announced batch | A hostile old set could move the chain's time on by half an hour. |

The model excused the loan's revocations as a timeout, since it asks only whether a wait could have run out. So the seeds are weak here, and these scripts check the receipts themselves.

## Remarks, by reading unless a run is named

- **"Six rounds in a row" is no longer exact.** Since an idle block follows a failed batch, the fallback's six failed rounds may have idle blocks between them. One large liar can supply all six, in seven heights that it opens, where the rota used to put honest turns between. With a third of the stake that is one start in 2,187. No test shows it, and it is not mended.
- A liar can replay a validator's envelopes or bulletins from before its clock was set back, and so hide its statuses again until the clock has caught up. A real clock leads the anchor's by 5 s at most.
- Old batches are checked 16,000 signatures to a job. At the 2 ms a signature of `fullBatches`, a first try at the loan's script saw a joiner time out while it checked. Real cores are far faster.
- Many liars with a hidden block each slow the search for the honest holder's headers. Every other turn goes to the lowest certificate, and only one liar was tested.

Reading found no way to a false state, a false answer or early custody. The scripts for pieces, power loss and second resets were run, and not extended.

## Others' changes to tests

| Test | As strict as before? | As the documents? |
|---|---|---|
| `TestHeldBatchesAreNeverGivenUp` | No. It lost the case of a part that is held when the carry closes, and no unit test failed with that rule broken. `TestAClosedCarryKeepsThePartThatItHolds` has it now. | Yes, with that |
| `TestHiddenOrphansCostTwoTimeoutsAtMost` | Stricter | Yes |
| `TestOldSetThatGoesOnCertifyingCannotHoldTheCarry` | It bounds time in place of a count, on both sides of 16 s. | Yes |
| `TestAClosedCarryKeepsItsOrphansAndTakesAHigherRival` | The rule changed. It is stricter on what a voter keeps. | Yes |
| `TestEachVoterHoldsPaymentsBackOnlyBriefly` | No. It drops the sum, which is 54.6 s against 46 s, and the promise was narrowed with it. | Yes, and its 6 s for each wait is stricter. |
| The registrations that `check_progress.go` owes | No, but only for those posted in the last 30 s of the 2 minutes, with epochs of 128 s or more. It applies with no coalition too. | Yes. Promise 5 owes anchored blocks, and promise 3 is checked apart. |

## Seeds

After the mends the simulator's quick tests passed, with 80 seeds of `TestARandomOldSet` and 150 of `TestLoansUnderRandomFaults`. So did 1,500 random seeds from 131000000, and 600 coalition seeds from 132000000. A hostile old set held payments up for at most 37.2 s in all, apart from the stated gap. The other slow tests and `bench-reset` were not run to the end.
