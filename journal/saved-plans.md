# Saved plans of faults

**The problem.** One stream of dice gives a run its faults, and also every message's delay. One more message anywhere therefore changes every later fault, and a regression seed stops replaying its bug.

## Options

- **A stream of its own for the faults,** on paper. It would change what every seed and directed test does today, and a new kind of fault would still reshuffle all seeds.
- **Saving every message's delay,** on paper. The file would be megabytes, and would not fit a build that sends other messages.
- **Named choices,** which we built. The dice are rolled as before, and a saved value then takes the drawn one's place. On unchanged code the two are equal, so the replay is exact. The traces of 24 seeds in six modes were the same before the change, after it, and from their files.

## How often a plan still shows its bug

We took a rule out, as `mutations.sh` does, and saved the seeds that failed. Each was then replayed with the dice reshuffled from the first event on, once with its plan and once with only its seed. The seed alone still keeps the cluster's shape and its kinds of fault.

| Rule taken out | Fresh seeds that fail | Plans | Replays that fail, seed alone | With the plan |
|---|---|---|---|---|
| The voters' defence of the carry | 7 of 400 | 7 | 3 of 56 | 9 of 56 |
| The lock, under a coalition | 1 of 80 | 1 | 0 of 8 | 2 of 8 |
| History's doubt about old orders | 31 of 60 | the first 10 | 32 of 40 | 39 of 40 |
| Sitting out after a lost record, under a coalition | 0 of 150 | | | |

Six of the seven plans in the first row failed in at least one of eight variations. The counts are small.

**Across real changes the plans did no better than their seeds.**

- The eight plans of the first two rows were replayed once, a few commits later. Four had not been reshuffled: their seeds failed at the same millisecond as before. The other four passed, as plans and as seeds.
- Two real bugs were saved at `6ea81917`: [seed 406](bugs/liars-that-vote-cut-followers-off.md), and [seed 63 with `-rules`](bugs/latecomer-stops-a-sound-anchor.md). They were replayed 44 commits later, before their fixes. Neither plan failed in 16 variations, and the seeds alone failed in 1 of 32. In the replay of seed 63 that we read, the faults came on time, but another validator held the anchor's last entry, and the bug needs one particular holder.

So a plan seems to raise the odds for a bug that follows from the faults, and not for one that needs a race. Directed tests remain the guard.

## Wrong guesses

- **Saving how long the chaos lasts after the reset.** In seed 406 the reset came an epoch sooner, and a third of the faults never struck. The file now has the time at which they end.
- **Replaying a fault that had missed.** Most faults of the anchor's group strike only when it is whole, so a miss could strike now, and take the chance of the fault that mattered. A miss is now marked, and a fault that struck waits for its chance. Neither this change nor the one above moved any count in the table.
- **Recovering the old failures.** We ran 42 of the 52 regression seeds on the commit before the one that listed them, and 10 failed there. We made plans from two of those traces (114000013 and 89000972), and took their fixes out of today's code. Neither failed in 12 variations, and nor did the plans that those seeds draw today. The recovered plans were not kept. The 52 files have what their seeds drew when they were converted, so they keep the old test's coverage, and no more.
