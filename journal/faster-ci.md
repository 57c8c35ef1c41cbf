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

## Twenty minutes

By `3a79a525` a run took 31 to 36 minutes, and the README's command took 21 on two cores. Most cores were idle for much of it: the scenarios waited for every lane, and use few cores themselves.

| Change | What it gained |
|---|---|
| Each of the simulator's tests runs in a process of its own. | In one process, 24 large worlds shared a heap at its limit of 16 GiB, and the package had used 175 CPU-minutes and not ended. Apart, all of it took about 110. Both ran on a busy machine. |
| The simulator, the mutants, the linter and the emulators run at idle priority on every core. | They fill the time that the tests with real deadlines leave, so the scenarios start at once. Only the two heavy ones still wait for the whole machine. |
| Mutants are tried side by side. | They end after 508 s, at idle priority. |
| A starting node keeps a running sum of the peers that have saved its start, and a member does not look for hidden validators. | Those took half of the start-up and a tenth of the rest in the test of 1,000 validators. It takes 998 s. It was not timed just before, and had taken 1,202 s when this page began. |
| About 115 tests of over 8 s, or 5 s of CPU, went behind the `faults` tag, and a script plays only its first seed without that. | CI runs every package with the tag, so it loses no case. |

A whole run then took 1,249 s on an otherwise idle machine, with more tests than before. That just misses the aim of 20 minutes. The lanes end after about 940 s, and the two heavy scenarios take 306 s. The README's command took 583 s on two cores from an empty build cache, without Node or Python, and with other work on the other cores. That misses the aim of 8 minutes.

With fast blocks, three scenarios failed beside the other lanes on a machine whose host took a third of its time, and passed once it was free. So the scenarios now wait for the lanes again, and a run is longer. The test of 1,000 validators also grew: 160 took 89 s with collectors, against 26 s for 100, since every pass looks at every peer and probes bring many more passes. A pass there now takes 25 ms of simulated time, which about halves the cost among 160, and adds 0.4 s to the reset that the test limits.

The wrong guess was that the test of 1,000 validators had one hot spot. Past those two, its profile is flat: a dozen looks at every peer in each step, none over a tenth.

Idle priority holds only among the processes of one login, if the kernel groups them so. Beside other work the scenarios therefore still starve, and `burst` and `payout-workers` failed so once.

## A host that shares its cores

The layout above failed on a machine that shares its host. Two scenarios starved, the race detector's pass failed in a test that the log did not keep, and the emulated tests failed, probably at Go's default limit of ten minutes: the ledger's had taken 552 s in another run.

The wrong guess was that idle priority makes work harmless. With every core busy, the host took 28 to 51% of the machine's time, and it takes that from a test with deadlines as from any other. So the work with no deadline now runs first and alone, then the tests with real timers, which use about half of the cores, and then the scenarios. A run is longer. Every step has a limit of its own, and the verdict repeats each failure's first lines.

To find the tests that fail by chance, the suite was also run under a wrapper that stops each test's processes about once a second, for 20 to 250 ms and now and then for a second.
It found one kind: the commands' tests had shortened the wait for a quorum's copies to 200 ms for all, though only those with no validators needed it.

In the first run of this layout the work with no deadline took 21 minutes, and the tests with real timers 20. One of those never ended. It runs 150 callers and three members in one process, and shared the single thread of its package's bubbles. It was still reconnecting after 13 minutes there, and takes 13 to 16 s with several threads, so it now gets them. Why it does not recover on one starved thread was not traced; its callers retry at once.
