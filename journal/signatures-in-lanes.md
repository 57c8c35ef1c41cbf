# Signatures in lanes

## The problem

Every validator checks every signature. At 200,000 payments a second the budget is 3.5 µs of CPU a payment, and curve25519-voi takes 10 to 13.5 µs for the signature alone. Profiles at 30,000 a second had two-thirds of the CPU there. The target was an eighth of voi's time in batches of 2,048 or more, also when every batch holds forgeries.

`keys/internal/lanes` now checks eight signatures at a time with AVX-512 IFMA. voi stays for lone signatures, where a set of lanes is no faster, and for other processors.

## What it gains

These are microseconds of one thread's CPU for each claim, on a Zen 5 at about 3 GHz that other work kept busy. `BenchmarkBesideVoi` takes turns with voi, and each cell is the range of the medians of three runs. In earlier runs on a fuller machine, 2,048 good claims took up to 2.41 µs beside voi's 20.8, a gain of 8.6.

| Claims | Forged | Lanes | voi | Gain |
|---|---|---|---|---|
| 2 | 0 | 18 to 30 | 30 to 47 | 1.6 |
| 8 | 0 | 5.3 to 6.3 | 22 to 28 | 3.9 to 4.5 |
| 32 | 0 | 3.1 to 4.1 | 18 to 23 | 5.4 to 5.6 |
| 100 | 0 | 2.6 to 5.5 | 20 to 31 | 5.6 to 7.8 |
| 256 | 0 | 2.0 to 2.2 | 15 to 18 | 7.7 to 9.1 |
| 700 | 0 | 1.5 to 1.8 | 12 to 16 | 7.9 to 9.2 |
| 2,048 | 0 | 1.23 to 1.51 | 10.8 to 14.6 | 8.8 to 9.7 |
| 8,192 | 0 | 1.18 to 1.33 | 10.5 to 12.1 | 8.7 to 9.1 |
| 2,048 | 1 | 2.4 to 2.6 | 42 to 47 | 18 |
| 2,048 | 4 | 3.4 to 4.0 | 40 to 51 | 12 to 13 |
| 2,048 | 16 | 6.3 to 7.8 | 44 to 52 | 6.6 to 7.0 |
| 2,048 | 64 | 6.6 to 7.3 | 42 to 49 | 6.5 to 6.8 |
| 2,048 | all | 6.7 to 7.2 | 47 to 48 | 6.6 to 7.2 |
| 256 | 1 | 4.7 to 6.2 | 52 to 65 | 11 to 12 |
| 256 | all | 8.4 to 9.2 | 53 to 56 | 6.1 to 6.3 |

**The miss:** from about one forgery in 130 claims, the gain is near 6.7 and not 8. Such a batch costs about half of what voi takes for a good one, but twice the budget for a payment.

## The roofline

Only two pipes multiply. A loop of nothing else ran one 512-bit multiplication in 0.175 ns. A field product takes 56 of them and a square 36.

| Work for one claim in 2,048 | Multiplications | Floor | Measured |
|---|---|---|---|
| Two square roots: 502 squares | 2,260 | 6.3 ns a square | 6.7 to 7.5 |
| The rest of decoding | 290 | 9.8 ns a product | at the floor |
| 48 additions to buckets | 2,350 | 69 ns an addition | 96 to 112 |
| Emptying the buckets, and the doublings | 290 | 88 ns an addition | 98 to 110 |
| Scalars | 70 | | |
| All | 5,260 | 0.92 µs | 1.21 to 1.38 |

The measured column has each run's fastest turn, so the whole is at 67 to 76% of the floor. The gap is mostly the bucket addition, which has about 1,000 vector instructions, of which 392 multiply. A single check has 256 doublings and 115 additions and takes about 4.2 µs, beside a floor of 3.

## Choices

**The generator proves the bounds.** Limbs can overflow on inputs that no random test finds. So each value in `asmgen/ed25519` carries its largest possible lane, and generation stops if a factor could pass 52 bits, a sum could overflow or a stored limb could pass its type's limit. The bounds on whole scalars (2²⁵³) and the single subtraction of p are argued in comments and tested, not proved this way.

**Halves and signed digits.** A weight has 127 bits, so it fits one half of a scalar, and one half's buckets are filled at a time. Booth's digits need no carry between windows, so any lane can read any window. The windows' widths are evened out, so that no narrow top window sends every point to the same few buckets.

**Widths of 4 to 9 bits, and 8,192 claims in a sum.** These are microseconds a claim for the sum alone. The rows were taken under different loads, so compare only within one. The cost formula in `layout.go` picks the best width, or one within 1% of it.

| Claims | 4 bits | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|
| 32 | **4.14** | 4.18 | 4.73 | 5.98 | 8.16 | 14.2 | 26.1 |
| 100 | 2.62 | **2.42** | 2.42 | 2.73 | 3.29 | 5.20 | 8.91 |
| 256 | 2.10 | 1.84 | **1.71** | 1.72 | 1.84 | 2.69 | 4.06 |
| 2,048 | 1.30 | 1.08 | 0.93 | 0.82 | **0.74** | 0.75 | 0.86 |
| 8,192 | 1.35 | 1.14 | 0.99 | 0.90 | 0.76 | **0.71** | 0.72 |

The width of 9 bits was [dropped later](cpu-per-payment.md), since it loses on cores that are shared. I expected 10 bits to win at 8,192, since it has 13% fewer additions. It does not, probably because its buckets fill the 1 MiB second cache. Without prefetching, an addition to scattered buckets took 155 ns and not 109, although whole batches slowed by only 1 to 5%.

**Finding forgeries.** A malformed claim gets the weight zero, so it causes no search. After a failed sum, only the first part of each range is summed, and the rest is found by subtraction. Where forgeries are dense the claims are checked singly. These are multiples of a good batch's time, for 2,048 claims.

| Search | 1 forged | 4 | 16 | 64 | All | Every 64th |
|---|---|---|---|---|---|---|
| Check all singly at once | 4.6 | 4.4 | 4.3 | 4.1 | 4.3 | 4.4 |
| Halve until one group in 8 is spoilt | 1.7 | 2.7 | 4.3 | 5.0 | 5.1 | 6.2 |
| Halve until one group in 16 is spoilt | 1.8 | 2.7 | 4.7 | 5.2 | 5.1 | 5.1 |
| **The same, with the start cut at an eighth** | 1.8 | 2.6 | 4.5 | 4.6 | 4.5 | 4.5 |

Stopping at four groups and not two made no difference. The dearest pattern that I found costs 4.8 times a good batch.

**Cores.** `cores.Split` stays, with shares of at least 1,024 claims. A share of 1,024 costs 6% more for each claim than 2,048 do, and halves the wait on two cores. No assembly call runs for more than about 10 µs. While one of two cores checked forged batches, stopping the world took 0.1 ms at the median and 0.8 ms at worst in 1,000 tries. The verifier does not yield by itself, since each yield could leave the block being voted on behind another goroutine's 10 ms turn. That was reasoned and not measured. Working memory is pooled, at up to 4.5 MB for each core in use, and the base point's table takes 1.3 MB.

**Test addresses.** The same table and lanes derive a test wallet's address in 1.5 µs, where voi took 21 to 28 µs. The lookups give the key away, so `keys.TestAddresses` takes a family and an index, and never a seed. There is no signing in lanes, because the load generator did not need it.

## What did not pay

| Idea | Result |
|---|---|
| Spread the bucket addition's moves between its products ([patch](alternatives/lanes-spread-moves.patch)) | I expected a quarter off, from filling the multiplier's idle time. It took 108.6 ns beside 108.8. |
| Keep a hint for each key, in place of its square root ([patch](alternatives/lanes-hints.patch)) | A known key takes 12 to 15% less, and a new one 7 to 12% more. [A whole node](cpu-per-payment.md#hints-for-senders-keys) saves 3 to 4%, for 200 MB. |
| Merge equal keys in a batch | Worked out: the load repeats 11 to 14% of its keys in a batch, so it would save about 5%, and ranges could no longer be summed apart. |
| Multiply by 19 with shifts and additions | Worked out: a square would take 20.5 cycles and not 18, since the other pipes fill. |
| Signed 5-bit digits and a cheaper table for single checks | Worked out: about 12% off dense forgeries for two or three more kernels, which still misses 8. |
| Scalars of half the size in single checks | Worked out: it saves 0.9 µs of doublings, and the lattice reduction would cost about that. |

## How it is known to agree with voi

A sum that wrongly failed would hide behind the single checks, so the tests ask the sum, the single check and `Forged` each by itself. They cover all pairs of small-order encodings, every y of p or more, mixed orders, s around each multiple of ℓ, every flipped bit of a claim and every size at a boundary. Each kernel is held to big integers with its limbs at their bounds. Four minutes of fuzzing tried 196,000 batches and found nothing. Of 12 errors planted by hand in the package and its generator, the tests caught 11 and the generator refused the other. All of this ran on Zen 5, and none on Intel's IFMA.
