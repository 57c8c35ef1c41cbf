# One sender's payments in reverse order held the pool's lock for seconds

**Found by** a review of the routes, and shown on real processes by a tester. Both were models.

**How it showed.** One account posted nonces 262,000 down to 1. Other wallets' posts took up to 2.7 s, and their commits up to 6.6 s.

**Cause.** A sender's payments and their places in line were two sorted slices. Each insertion moved both, and then merged the places.

**Fix.** The payments are in chunks of at most 512 (`pool/bynonce.go`). The places are a heap, which a payment joins only when no gap is left before it (`pool/tickets.go`). The offers, which are sorted under the same lock, are now sorted by keys worked out once. A rival now takes over its rival's place in line, where it used to get a new one.

Sorting each hand-over would not have been enough: the next one still goes in front.

**Result.** Others' posts took up to 33 ms, and their commits up to 1.4 s. `BenchmarkOneSenderInReverse` takes 0.6 s for 262,144 payments on a busy machine.

**Cost.** One more small allocation for each sender in the queue.

**Tests.** `TestNoOrderOfNoncesMakesALongChunk` and `tickets_test.go`.
