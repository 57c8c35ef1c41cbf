# An eighth review: a needed voter that lacks the ledger

An independent reader attacked loans, custody, first starts, renewals and the seventh review's mend, with under a third of the stake. **The review was not empty.** It found three breaches of promise 5, of which two are mended, and none of promises 1 to 4. Each figure is from one simulated seed, with two liars of seven.

## A lock on the batch after the carry stopped every block

The seventh review let a voter take a locked carry without holding it. The same attack worked one height later: the liars help the carry to commit, prevote the first fresh batch until others lock on it, and leave. The joiner that they never vouched to can't check that batch.

| `TestALockedFreshBatchWaitsForNoReplay` | Longest gap between blocks |
|---|---|
| The liars leave without a lock | 1.1 s |
| They help the lock | 19.5 s |
| The same, mended | 1.5 s |

Now a voter that lacks the head's batch takes any block with a prevote quorum. The first such quorum has no vote of this kind, so over a third of the stake is honest, has checked the batch and has it on disk. We did not extend this to voters that have the ledger, since they can soon check the batch themselves.

## A lost carry could halt the chain for good

Only time with blocks counted toward the 53 s after which a renewal is asked for. But liars can stop blocks while some voters lack the ledger. Here both honest holders come back with an empty `data/`.

| `TestALockedFreshBatchOnALostCarryBringsARenewal` | Before | Time to a fresh anchored batch, mended |
|---|---|---|
| The liars lock a fresh batch | No block and no renewal in 120 s, and by reading never | 71 s |
| They only claim to hold the ledger | A renewal after 115 s, and nothing anchored in 120 s | 68 s |

The second row was meant as the control, and failed too. The passing control is `TestACarryThatNobodyCanSupplyBringsARenewal`, whose liars vote. Now time also counts while a quorum is heard. An outage of the holders that leaves no quorum still brings no reset.

## Left open: false holders keep idle blocks away

After the carry, a proposer offers an idle block only if no quorum claims the ledger. Liars that claim it and don't vote make every warm proposer offer a fresh batch, which fails until the cold voter has caught up or gets a turn. The gap was 16.7 s, and 1.5 s without the claim. To see it, leave `Held` unchanged in the first test above.

No payment could commit in that time anyway, and a renewal no longer depends on blocks. `docs/promises.md` states the limit.

| Option, not built | Why not |
|---|---|
| An idle block after a few failed rounds | Liars could waste honest turns. It would also restart the halving of a batch that is too large, which counts rounds within a height. |
| An idle block once proposers with over a third of the stake have failed | That is 50 rounds among 150 equal validators. |

## What held, by reading only

- Custody after a restart, a second reset or a change of set.
- Batches executed on a loan that proves false or ends, and a view that liars keep alive.
- A key that a summary forgot and marks again: its floor covers every vote. A key that started but never signed does need its record, and the promises now say so.
- Liars can't restart a renewal's wait by proposing batches, since those don't lead on from a kept one.
- Two tests that had been changed are as strict as they need to be. The one of a false state still needs a seed in which every joiner takes it. The check of balances skips a loan only if its batch is made up and the node answers nobody.

## Seeds

After the mends, 400 coalition seeds passed, and 699 of 700 random ones. Seed 88800647 leaves a payment out of every batch, and fails the same way without the mends. It was not diagnosed.

Coalition seed 88201194 missed the first block's limit at `9780c21`. Its validators had all just restarted, and the honest graph was five hops of 75 to 150 ms across. That is well over the round trips that promise 5 assumes, so nothing was changed.
