# Signatures in lanes without IFMA

## The problem

Without AVX-512 IFMA, batches went through curve25519-voi at about 11 µs a signature, against 1.2 µs. That was nine-tenths of such a node's time, and it held half of `bench-100k`.

## The design

The multiplier of AVX2 and plain AVX-512 takes 32 bits, so an element needs ten pieces.

| Option | Why it lost or won |
|---|---|
| Ten limbs everywhere | It saves about a tenth of the instructions, by count. But every type, table, bound and test would exist twice. It was not built. |
| **Five limbs everywhere, cut into ten only inside a product** | The formulas, the driver and all tests are shared, and the generator proves the bounds for each target. |

Each kernel branches on one byte. Function values would move the points to the heap, and a jump to another function would need a Go declaration for each target. AVX2 has 16 registers, so elements wait on the stack, and a kernel runs twice on four lanes. Scalars go through voi, one lane at a time. Reducing both factors first cost 0.5 µs a signature, so they are multiplied whole and reduced once.

## Figures

`BenchmarkBesideVoi`, in µs of CPU for a claim, as medians of 15 turns on a shared Zen 5. The two lower targets ran on that processor too, so an older one will differ.

| Claims | AVX-512; voi beside it | AVX2; voi beside it |
|--:|--:|--:|
| 2 | 72; 37 | 112; 30 |
| 8 | 18; 23 | 28; 20 |
| 32 | 13; 21 | 19; 18 |
| 256 | 7.2; 17 | 9.0; 13 |
| 2,048 | 5.0; 14 | 6.5; 11 |
| 8,192 | 4.2; 12 | 6.3; 11 |
| 2,048, one forged | 7.4; 41 | 13; 42 |
| 2,048, all forged | 19; 42 | 32; 38 |

Small batches stay with voi: under 8 claims with AVX-512, and under 48 with AVX2. Three earlier runs at 2,048, before the change to scalars, gave gains of 2.6, 2.8 and 2.6 with AVX-512, and 1.5, 1.6 and 1.5 with AVX2. With IFMA, alternate runs of the old and new kernels gave 1.33 and 1.21, 1.20 and 1.39, and 1.21 and 1.27 µs.

**AVX2 gains 1.7 times, and the estimate was 2.5.** The lanes cost what was estimated, but voi is faster alone than the 18 µs that it took inside a node. A signature needs about 52,000 vector instructions, so four a cycle would take about 4 µs. A quarter of those that add to a bucket only move data.

## Products through floats

With the ten pieces, `bench-100k` committed 65,000 a second on 32 cores of a Zen 3, which has only AVX2. A product took about 270 vector instructions, and a square 170.

The multiplier for floats takes 53 bits. Two fused multiply-adds split the product of two limbs exactly, so the five limbs need no cutting, and the counts fall to about 180 and 125. The generator proves that each half stays within its power of two. Limbs of 21 bits as floats need no splitting, but by count they gain nothing, since all 144 products use two pipes.

| µs for a claim among 2,048, and among 8,192 | AVX-512 | AVX2 |
|---|---|---|
| Ten pieces | 6.5; 4.8 | 14.1; 8.1 |
| Floats | 3.2; 5.6 | 8.6; 6.0 |
| Also scalars reduced in a few words, and not by voi | 3.5; 3.2 | 7.0; 5.9 |
| Also windows of 10 bits in large sums | 3.2; 2.7 | 5.9; 5.1 |

Those are single runs on a busy Zen 5, where voi's own time moved by up to half. On the quiet Zen 3, three alternate runs at 8,192 gave 10.4, 9.3 and 8.9 µs before, and 6.1, 6.7 and 5.2 after. voi took 15 to 18.

Such processors also hashed one message at a time. Taking turns between two took a payment's ID from 198 to 203 ns down to 72 to 87.

With these and [the other changes of that time](the-ledger-lane.md), `bench-100k` passed on the Zen 3, with a steady p99 of 1.49 s, a reset wait of 1.61 s and 1.40 cores a validator. `bad-day-reset-peak` had a worst final wait of 2.73 s. Each ran once. Fuzzing the new kernels against voi ran 10,000 inputs with AVX-512 and 13,000 with AVX2.

## Checks

Every test of the package runs on each target that the processor has. Fuzzing against voi ran 19,000 inputs with AVX-512 and 14,000 with AVX2, and found no difference. The generator's allocator would use registers that AVX2 lacks if it ran short, so CI also runs the kernels on an emulated Haswell.
