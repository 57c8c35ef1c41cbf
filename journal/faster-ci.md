# A faster CI

## The problem

A run took 27 to 39 minutes on 32 cores, and never ran the race detector. Its steps ran one after another, the first failure hid the rest, and no step printed its time.

## Where the time went

Single runs on a machine that other work shared.

| Step | Time | Why |
|---|---|---|
| The simulator's test of 1,000 validators | 1,202 s on one core | It started only after the lint and the default tests. |
| The rest of the simulator's package | 622 s | About 40 tests ran one at a time, among them two of 90 s or more. |
| The default tests | Twice | The run with the `faults` tag included them. |

## The choice

The longest test starts first, on cores of its own. The simulator, the race detector and the tests with real processes then each get their own cores, since a sweep takes every core that it sees and real deadlines then fail. The scenarios come last. A step that fails stops no other.

`go test -short ./...` leaves out clusters and the wallets' models, and plays one seed of each script. It took 118 s on two cores with `-count 1`, which misses the aim of a minute. No test in it takes over 7 s, so the rest is the number of packages.

## Not done

The test of 1,000 validators is now the floor. 48% of its time is `startup.Machine.bound`, which adds up the whole set's answers at every step while a node is starting. Keeping a running sum should about halve the test. That changes the product for speed, which waits until the known wrong answers are fixed.

Moving that test or the mutants to a nightly run was rejected, since nothing would then run them.

## Result

The first whole run took 1,461 s, all of it the test of 1,000 validators, on a machine that other work kept at about twice its cores. It found a race in a test of the checker, and two mutants that were no longer caught.

One run crashed inside the race detector, in a `synctest` bubble of the wallet's tests. In Go 1.26 a bubble's timers share one context of the detector, and a timer that is already due runs on whichever thread reads its channel. So two threads can use that context at once. That cause is from reading the runtime, and the crash was not reproduced. Packages with bubbles now run under the detector on one thread, which still finds races, since it goes by ordering and not by overlap.

## Later

The simulator's cores ran the mutations after its tests, while those of the real processes had been idle for ten minutes. The mutations and the other modules now run there. The scenarios take 11 minutes, five of them for the two that need the whole machine, so 20 minutes is still out of reach.
