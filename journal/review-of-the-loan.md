# A review of the loan

An independent reader attacked what a loan trusts, and mended the limit that the [eighth review](eighth-review-of-the-protocol.md#left-open-false-holders-keep-idle-blocks-away) left open. **Apart from that limit, the review was not empty.** It found nothing new with under a third of the stake, no false answer, and no lost anchored data. It found that a hostile set, though a reset discards it, could stop the nodes that replace it, or their payments. All are mended.

## False holders kept idle blocks away

Two liars of seven vouch to all joiners but one, help the carry to end, and stop voting. They still claim the ledger, so every warm proposer offers a batch that the needed joiner can't check.

| `TestFalseClaimsToTheLedgerStopNoIdleBlock` | Longest gap between blocks |
|---|---|
| Before, two seeds | 6.9 s and 15.0 s |
| Mended, four seeds | 4.2 to 4.9 s |

The carry already had the rule that an idle block follows a failed move of the tip. It now holds after the carry too, while any validator says that it lacks the ledger. The eighth review had two objections:

- **Liars could waste honest turns** by saying that they are cold. That needs a failed round first, and a hostile proposer could already use up the next turn with a [lock on an empty block](fifth-review-of-the-protocol.md).
- **It restarts the halving of a batch.** It would, and then one such liar could stop payments for good. So a batch's failures now outlast the idle block. `TestAFalseClaimToLackTheLedgerStopsNoPayment` fails without that. The fallback's six rounds count on as well, but by only one for each earlier height, so that a rival's seventh round still takes about as much luck. No test covers that count.

| Option, not built | Why not |
|---|---|
| Go idle only if the batch's prevotes and the cold validators make a quorum | Liars can claim to be cold just the same. With the cold ones they can also end a round before the warm have prevoted. |
| Go idle once a height is some seconds late | It adds a threshold, and still restarts the rounds. |

The rule does nothing until a round fails. Over 40 seeds each, these means were the same before and after, to the millisecond:

| Validators, warm and cold | A payment's wait before the reset | The reset wait | Ten more batches |
|---|---|---|---|
| 4 and 3 | 678 ms | 940 ms | 10.2 s |
| 12 and 7 | 1,372 ms | 1,326 ms | 10.9 s |

## A discarded set could stop its successors

Each of these needs over a third of a set that a reset then discards, which the promises allow.

| Attack | Before | Mend |
|---|---|---|
| It lends pieces that lead to its root, but list an address twice or lack the fee account. `TestALentStateThatIsNoLedgerStopsNoJoiner` | The joiner stopped. | It drops that state, and goes on. |
| Its root claims a huge ledger. `TestLoanTakesMemoryOnlyForWhatHasCome` | One piece of 768 bytes took 210 MB. The most that it can claim would take 48 GiB. | Room is made as pieces come. |
| It commits a valid batch under too low a number, shows that to half of the next set, and reports the true number. `TestAMisnumberedTipHarmsNoFollower` | That half took the batch for invalid, and no payment committed in the 44 s allowed. | A fetch ends at a header with the wrong number. |
| It commits a stored batch under another number. The same test | The follower stopped. | It stops only once such a block is anchored, as for an invalid batch. |
| Its lent tip names a later batch as its parent. `TestLoanAnswersOnlyForBatchesBelowIt` | The loan answered for that batch. This is a unit test, and no vote was shown. | A loan covers batches by hash and number. |

## What held

Few random seeds reach a loan, so `TestLoansUnderRandomFaults` starts each from a cold third, some with old ledgers. Up to two liars take their word back and serve little. History is withheld, while crashes, torn writes, full disks, partitions and further resets strike. Each joiner that answers is asked for every receipt. It passed 1,500 seeds before the mends, and 1,500 others after them, in which joiners were also sent old payments again. Of those, 1,395 executed a batch on a loan.

By reading only: a piece can't pass for another of a true root, a frozen view survives an undo, and custody needs the verified batches after any restart or second reset.

## Remarks, by reading, which break no promise

- Liars that give and take back their word before all honest vouchers are heard can use up a joiner's two loans. It then replays, while idle blocks go on.
- A hostile third can still fill a joiner's memory by really sending that many accounts, since an empty node knows no bound on the ledger's size.
- A loan on an abandoned branch stays in memory, and on disk if it was saved, until the anchored state passes its number. Meanwhile a node that trails the anchor may read a run by that loan's addresses, and bar its honest origin for a time.

## Seeds

After the mends 1,000 random seeds from 126000000 passed, and 998 of 1,000 coalition seeds from 125000000. Neither failure fetches a loan, both fail in the same way without the mends, and neither was diagnosed. In 125000720 a payment enters no batch. In 125000801 two needed validators, with views 4 s late, still wait for their start-up guard when the first block's 10 s end.

Of 60 seeds from 127000000 with both a coalition and load, 6 missed the closing check on a crowd's wait. The same 6 miss it without the mends.
