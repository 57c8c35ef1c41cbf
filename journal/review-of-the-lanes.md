# A review of the arithmetic in lanes

A cluster may mix the lanes with voi, so one input on which they differ would split it. The generator proves that no limb overflows, but not that the formulas are right. This review was by a reader who had written none of the code. **It found no fault**, and changed nothing but the tests.

## What was checked

| Part | Why it holds | Test |
|---|---|---|
| `reduced` and `dividedByR` | The five rounds add m·ℓ with m < 2²⁶⁰, so the result is under n/R + ℓ, and `ripple` drops no bit. Zero gives exactly zero, and not ℓ, which is what keeps a malformed lane out of every bucket that is read. | 12,000 inputs built so that m has limbs of all ones, zero or the edges between, and exact multiples of ℓ |
| `canonical` | One carry leaves under 2p, so adding 19 reaches 2²⁵⁵ at most once. | Every k·p + d for k under 256 and d within 40, each in eight spellings whose limbs have borrowed from one another, through both the test for zero and the encoding |
| `boothDigit` | A digit depends only on its window and the bit under it. The top digit is never negative, since a weight is under 2¹²⁷ and a scalar under 2²⁵³. | Exhaustive: every pattern of every window of every layout, amid zeros and amid ones |
| Decoding, and the equation | v·r² is u times a fourth root of one, which gives the three cases. The hash takes R and the key as they were given. | A third verifier, written from the text of ZIP-215 on big integers in affine form, agrees with both on edge encodings and mixed orders. One case passes only if a non-canonical R is hashed as given. |
| The weights | They have 127 bits from ChaCha8, seeded by the system on every call. The search uses them again, but it can form under 2²⁰ ranges of a batch, so a forgery passes with a chance under 2⁻¹⁰⁷. | The existing test of freshness |
| The search | Only a single check refuses a claim, and only a sum that is the identity spares a range. | All 512 choices of spoilt groups among nine, the last of them partial |
| Reuse | Every buffer is written before it is read, except for steps that are only prefetched and an odd run's spare element, whose result is unused. The base tables are written once. | Four goroutines share the pool, with random sizes and malformed claims, also under the race detector |
| SHA-256 in 16 lanes | Padding is written anew on each call. A level can be hashed in place, because parent i is written only after children 2i and 2i + 1 are read. | The existing test already tries every length against the standard library, so none was added |

The all-zero "point" would pass `isIdentity` and swallow every sum that it entered. The formulas are complete, so points of the curve never give it. Limbs that are no point come only from lanes that failed to decode, and those have the weight zero, so they go only to bucket zero, which is never read. That is the one place where a small change could turn into accepting forgeries: `TestMalformedClaimsNeedNoSearch` and the test of reuse both mix such lanes into batches.

Four errors were planted in the generator to see that the tests can fail: 18 and 20 for the 19 in `canonical`, a shift off by one in `boothDigit`, and a carry cut to three bits in `dividedByR`. Each was caught, and the earlier tests would have caught each too.

## What was not checked

The generated assembly was run but not read, so avo's choice of registers rests on the tests. Everything ran on one AMD processor. Timing was not studied, since verifying has no secret but the weights, which are spent when the call ends.
