# A seventh review: loans, custody, first starts and renewals

An independent reader attacked what changed after `d42cbc8`, apart from the payment path, with under a third of the stake. It found no double commit, no signature for a lower fork, no lost anchored data, no revoked receipt and no false answer. It found two breaches of promise 5, so it was not the empty review that ends the series.

## A lock on a carry stopped every block

Two liars of seven vouch to two joiners and not to the third. They prevote the carry, so four honest validators lock on it, and then stop voting. Idle blocks can't pass the lock, and the carry needs the third joiner, who must replay all the orphans.

| `TestALockedCarryWaitsForNoReplay`, 20 s of orphans, one seed | Longest gap between blocks |
|---|---|
| The liars never vote | 4.9 s |
| They help the lock | 22.1 s |
| The same, mended | 3.7 s |

| Option | Verdict |
|---|---|
| A prevote quorum counts as vouching, so the joiner borrows | Not built. A liar can propose a tip short of the end, whose state nobody lends. |
| **A voter takes a carry that has a prevote quorum, without holding it** | Kept. The first such quorum is of holders and borrowers, so the tip is valid and as well held as a loan's. Custody still guards the anchor. |

## A key can lose its mark without starting

A key that registers and leaves before its first start is no longer listed as unstarted, so that the list stays short. If it joins again with an empty disk, and the quorum needs it, no block comes until a renewal. By reading, the same holds for every key that is registered after a restore with a gap, since its nonce is then above zero. Both were safe, and [both are now mended](keys.md#keys-that-leave-and-keys-after-a-gap).

## What held

- **Liars that pose as the overlay's ways.** One needed validator of 148 had one honest link and 49 to liars, who brought it envelopes and passed none on. The budget for spare hops left 40 blocks in 90 s, with no gap over 6.5 s.
- **By reading only:** custody after restarts and second resets, a false loan across a reset, the saved head, replayed requests, tokens, and the guard's discount of replaying peers. That last only brings forward what a late block or any liar's status already allowed.

## A carry can lose its last holder

If the only honest holder of a carry is lost after it commits, blocks go on and none becomes final. No renewal came, since the chain had not halted. [Now one does](keys.md#a-carry-that-nobody-supplies).

## Tests that had become weaker

- The test of a cold third's wait could not be late: the simulator makes no node wait for a check of under 150 signatures, so its "16 s" replay took about 3 s. A second test now has full batches, and fails with loans taken out.
- Two limits in the tests of borrowed state had been raised, from 15 s to a minute and from 10 s to 20 s. The old ones pass, and are back.
- The simulator excused any lost payment at a node that had given one up. Asking the pool about that payment is not enough, since it says `given_up` of whatever it lacks. So it must also have counted as many as it reports.
- The store's test of version 1 no longer looked at the first opening, which is the one that converts.

## Seeds

Of 1,500 random and 1,500 coalition seeds, 3 and 17 failed, all because a payment waited too long, and none on safety. With the pool's longest wait for an owner cut from a minute to 2 s, two still did. After the mend, so did 1 of 1,500 more random seeds, and 2 of 1,000 coalition seeds with that shorter wait. Only 48 of the random seeds executed a batch on a borrowed state, so loans rest on their directed tests.
