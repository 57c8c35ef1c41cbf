# Auditing first starts, renewals, custody and the new payment path

**Problem.** The audit never halted a chain, resent every payment after 5 s, and saw only the proofs that the anchor took. So it could not see a joiner that fails to start, a payment that a node loses, or a carry anchored without custody.

| Promise | Options | Chosen, and why |
|---|---|---|
| Each halt ends | Leave them to the random faults; or play each alone | Alone, with 11 s of quiet after each. Played back to back, none of the three resets had the 10 s that promise 5 is judged on. |
| Custody | Listen for it in statuses; race the provers with a proof that lacks it; hand an empty anchor a log and offer it proofs | The offers. The log keeps no custodians, a missed status proves nothing, and a race can be lost. It tests only the anchor. |
| A payment commits or is given up | Stop resending; or add wallets that don't | Six patient wallets. The load's resends are a test of their own, since they once made the old path collapse. |
| A 429 only past the limit | Fill a queue with payments that can pay; or with payments behind gaps that expire | Gaps. A queue now holds 131,072, which batches of 1,000 take over two minutes to drain, and the surge alone no longer brings a 429. Only one in 4,096 of them is recorded. |

**What it found.** With nodes in the middle of the rewrite, payments behind gaps were not given up while there was a backlog: 120,000 stayed for 16 s, until they expired, and ordinary payments were refused 1,877 times. Blocks stayed full. A node gave a payment up only once younger ones had passed it by twice the present wait, which a growing backlog never does. A sender that stands still now counts as stuck too.

**Wrong guesses.**

- We took `signer/` from every node, and the followers said for 0.3 s that they were recovering. That is right: the anchor knows nothing of a key that has not registered. Only founders and the joiner now start without it.
- A patient wallet waited for the event of its block, missed it while all nodes were down, and never sent its next payment. It now also takes a receipt's word.

## The record that was made anew

Commit `e488920` tightened the rule for a 429 and replaced the saved record in one step, which could have hidden a failure. It did not.

| Record | Rule before | Rule after |
|---|---|---|
| The one before, of older nodes | Passes | 20 violations, as those nodes refused more |
| Its replacement | Passes | Passes |
| A new run of that commit, with the same command | Not run | No violation in 280 refusals; it lacks only the faults that 15 s can't hold |

That rule went with the old payment path. It was loose: it excused any refusal at a node with 256 payments waiting.

## The upgrade

The released homes stopped on a fork whose carry was anchored, so no upgraded node had to sign custody for blocks that an older build had stored. Both releases have written them anew, stopped in a second reset. The test had also compared two balances and no receipt's time, began the exchange with an empty book, and left out the step for the shared token. All of that passed at the first try.
