# What the fixes cost in CPU

On a loaded machine the round's fixes seemed to cost 7 to 11% of a payment's CPU, and [on a quiet one](a-batchs-limit.md#at-the-peak) a tenth of the highest rate. So `1d6938b0` and `099d82b1` ran in turn on an AMD EPYC with 32 cores and no other work. **The CPU at 100,000 a second is about the same. The highest rate is probably lower, and that is not mended.**

## The figures

Each run is `WALLETS=1000000 bench/cost` with the arguments shown, and with the profiler on at a validator whose CPU is not counted here. The drain was cut to 3 s, and at the peak to 1 s, with 6 s of counting. The CPU is that of the validator without posts. The host held the cores back for 104 core-seconds in the old build's first round, for 13 in the new one's, and for under 2 in the others.

| | `1d6938b0` | `099d82b1` |
|---|---|---|
| `100000 --orders 100`: µs a payment | 17.0, 13.5, 14.0 | 15.5, 14.1, 13.7 |
| Its p99 to `final`, in seconds | 0.65, 0.26, 0.26 | 0.27, 0.27, 0.26 |
| With `--transactions 1` too: µs for each that was offered | 25.9, 20.0, 19.2 | 22.2, 20.6, 20.4 |
| Thousands committed a second | 48, 88, 92 | 100, 100, 100 |
| Its p99 to `final`, in seconds | not drained, 2.40, 1.97 | 0.41, 0.35, 0.36 |
| `260000 --orders 50`: thousands committed a second | 175, 185, 228 | **158, 181, 180** |

`bench/cost` divides by the offered rate, which flatters a build that falls behind. For each committed transaction the old build's two calm runs spent about 22.6 and 21.0 µs. A transaction now costs 1.43 to 1.49 times an order, so the targets of 1.25 times and of 12.5 µs are both still missed.

## The profiles' difference

These are of a validator that took posts, as shares of the old build's CPU.

- **Orders, all three rounds.** `Pool.sweepTouched` is new, at 2.9%. The sweep that it replaces took 2.1%, and searches of history fell by 1.3%.
- **Transactions, two rounds.** Reading standings fell by 6%, and the door by about 5%. The old build's disturbed round is in this.
- **The peak, first round.** `door.submitResends` is new, at 5.4%, though the old door did that work under another name. `sweepTouched` takes 4.7%, where the old sweep of orders took at least 2.5%. The history writer's `readAllAhead` is new, at 2.6%.
- **The peak, two rounds, by function.** The collector's scanning rose by about 2.5%, spinning on `warm.Mutex` by 1.3%, and probes of Go's maps by 0.8%.

## Two guesses that failed

The peak ran again on another such machine, with one thing changed at a time.

| Build | Thousands committed a second |
|---|---|
| `099d82b1` | 136, 165, 179 |
| Without the batch's limit by speed | 164, 153, 161 |
| With one worker for resends | 158, 164, 166 |

The host held the cores back for 31, 18 and 7 core-seconds in the rounds of the first two rows, and for 13, 1 and 1 in the third's. Neither change shows a gain, so neither was kept.

## What stands in the way

At the peak the validators with posts use 3.8 to 3.9 of their four cores, and the one without uses 2.6 to 2.8. So this benchmark measures what a full door and a long queue leave to the rest. The gap seems to be several costs of 1 to 3% each, and one build's runs differ by up to 30%. Three short runs cannot show the gain of mending any one of them.

These were not tried: marking a sender in place of the map `touched.seen`, reusing the slices that `Pool.touch` makes for each stretch, and finding what `readAllAhead` reads in a rush. The index's filters, the collector's limit, the thinner final tree, the earlier saved head and an item's `Cost` were not switched off one by one.
