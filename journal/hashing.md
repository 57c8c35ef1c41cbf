# Hashing in lanes

**Problem.** At 45,000 payments a second, voters spent 21% of their time in SHA-256. Nearly all of it is short
messages of a few fixed lengths. The processor's SHA instructions take one message at a time, each round waits for the
last, and `crypto/sha256` adds its own set-up to every call. A payment's ID was also hashed again by each part that wanted it.

**What a payment needs**, in a batch of 200,000 among 4 million accounts:

| Hash | Blocks of 64 bytes | Can share lanes |
|---|---|---|
| Its ID | 3 | yes |
| Its receipt's leaf, and one inner node | 1 + 2 | yes |
| One leaf of accounts (four in five change), and 1.2 inner nodes | 5 + 2.5 | yes |
| The body | 2.5 | no: it is one long message |

**Choice.** `internal/base/manyhash` hashes sixteen messages of one length in the 32-bit lanes of AVX-512. Its generator is
`asmgen/sha256`, and other processors use `crypto/sha256`. The caller writes each message straight into a padded buffer,
one set of sixteen ahead of the set being hashed. `BenchmarkSum`, one run on one core of a busy AMD EPYC (Zen 5):

| Bytes | Alone | In lanes |
|---|---|---|
| 55, a receipt | 99 ns | 19 ns |
| 65, an inner node | 150 ns | 33 ns |
| 146, a payment | 193 ns | 48 ns |
| 307, a leaf of accounts | 278 ns | 75 ns |

`chain.PaymentIDs` takes 50 ns a payment, where `Payment.ID` takes 229. A batch keeps the IDs from its building or
checking, so the receipts root and the index don't hash them again.

**Roofline.** Sixteen blocks take about 1,750 vector instructions, so four pipes need about 440 cycles, or 8 ns a block at
3.5 GHz. The measure is 14 ns. That first guess assumed a whole core, and the likely cause of the gap is that these virtual
cores share theirs; it was not checked. At 14 ns the hashes in lanes cost 190 ns a payment, and the body adds 85 to 125.

**Not built.** Two interleaved streams of the SHA instructions could at best halve the 35 to 50 ns that a long message's block takes, which is still
behind the lanes; they would help processors that lack AVX-512. `minio/sha256-simd` has sixteen lanes, but behind a server goroutine
that is meant for long streams. A tree over the body would let it share lanes too, but would change every batch's ID.
