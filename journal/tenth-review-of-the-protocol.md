# A tenth review: rival routes

An independent reader attacked the ninth review's mend, the notice of a cut during a start, and a borrower's pauses. **The review was not empty.** It found no breach of promises 1 to 4. It found two more ways for a hostile old set to stop new payments, which `docs/promises.md` limits to 35 s. Both are mended. Each figure is from one simulated seed, and is a new payment's longest wait.

## Two groups insisted on rival branches

The ninth review let a voter take a carry that goes on from its own route. That does not help if the routes part. Here one pair of four validators holds a commit of one branch, in a list that is full of higher certificates which lead nowhere. The other pair has a prevote quorum for a rival, which ranks above that commit. The first pair has no room for it, since a node always keeps its best commit. Each pair refuses the other's carry. Idle blocks go on, so no renewal comes.

| `TestVotersWithRivalRoutesTakeTheHigherOne` | Control | Before | Mended |
|---|---|---|---|
| One rival certificate | 9.9 s | None in 46 s, and by reading never | 9.6 s |
| A lower certificate leads on from the rival | 10.0 s, and 11.0 s mended | The same | 9.6 s |

- A voter now also takes a carry whose certificate outranks its target, kept or not. So all take the highest of the honest voters' targets. With under a third of the old set faulty, a higher certificate extends every commit, so no receipt is worth less.
- A proposer carries only as far as its route's first certificate, and shows that one. It used to show the last, which in the second row ranks below the other pair's. A route through several certificates now takes a block for each. That needs a second reset in mid-carry, a hidden batch or a hostile old set.

## A misled voter had to wait for its own turn

A proposer offered more than a quorum claims to hold only after it had refused a fresh batch. So a voter that knew of nothing to carry was heard only when it proposed. Here a third of the new set is down, and the quorum needs a misled validator with 0.9% of the stake.

| `TestAMisledVoterNeedsNoTurnToLearnOfACarry` | Control | Before | Mended |
|---|---|---|---|
| Its list is full | 11.8 s | None in 46 s | 12.3 s |

Now a report says that its sender knows of nothing more to carry, and that replaces the refused batch as the signal. It counts only from a validator, and only after the 4.5 s for reports, so a liar's word can't delay the first blocks. After that it can cost each honest proposer one failed round while a quorum lacks the orphans. The coalition now always tells that lie.

| Option, not built | Why not |
|---|---|
| Propose all that is held whenever the carry stands still | It would fail a round at each height while joiners load, with no liar at all. |
| Take a report that doesn't name the target as the signal | A voter also names certificates that it has given up. |

## Remarks, which break no promise

- **A borrower's pauses brought no renewal.** With two liars of seven withholding custody, the joiners' download of the checkpoint's state was stretched to 28 s and to 60 s, with and without late blocks. The carry anchored within 3 s of its end each time. The 53 s start only once a node has the checkpoint's state, so an empty joiner's two pauses don't add up. By reading they still can for a borrower that has a ledger, if its loan takes over 23 s and blocks are then late for 30 s. That was not tested, and a holder would then supply the next carry.
- **A certificate whose tip has an anchored number counts as held,** whatever its hash. So a hostile old set can take the place of a node's best commit without making a batch. It could do that with a real batch too.
- **The notice of a cut** changes only what clients are told, and held by reading. After a pause the last looks are from before it, so the node counts as linked again at once. At worst it says that it is cut off while it is unready anyway.

## Seeds

**Random seed 89002520 was the model's fault.** Every witness of a payment had skipped to a summary of a later fork. A real summary is 70 minutes old, so the payment would have expired. The model now excuses just those witnesses: one that reads the log up to a young summary still owes the payment. With the old model the seed still fails on the mended code.

**Coalition seed 88201194 is outside promise 5, and still fails.** Its honest graph is five hops across, at 75 to 150 ms each, so a round trip along it takes up to 1.5 s where the promise assumes 300 ms. With the same plan and hops of up to 100, 75, 50 and 30 ms, the longest wait for a block was 4.8 to 6.3 s.

Before the mends, 400 coalition seeds from 102000000 passed, and 699 of 700 random ones from 101000000. In seed 101000557 a fresh payment misses the closing check's 2.036 s, with or without the mends. It was not diagnosed. After the mends, 1,200 random seeds from 103000000 passed, and 800 coalition seeds from 104000000.
