# Rolling back the ledger: re-execute, or keep the carried tip's state

**Problem.** A reset sends the chain back to the checkpoint, and the new fork then carries the orphaned
batches. No fresh batch can be built or checked until a node has the state after the carried tip, so the
time to get there is inside the 3 s reset wait, which should hardly grow with depth.

**Options.**

- *Plain:* copy the final state over the head, read and execute each carried batch, hash once at the end.
- *Kept:* a state is named by its batch, not by a block. Leave the head where it is through the reset. If
  the carry ends at the batch that the head is already after, there is nothing to do.

Both were timed by `BenchmarkReset` in `internal/books`: batches of 3,000 uniformly random payments, two
cores of a busy shared machine, files in the page cache. Median of three, with the worst in brackets.

| Wallets | Batches discarded | Plain | Kept |
|---|---|---|---|
| 4 million | 120 | 311 ms (796) | 0.09 ms (0.14) |
| 4 million | 800 | 1,405 ms (1,601) | 0.20 ms (0.24) |
| 4 million | 3,600 | 5,662 ms (6,156) | 0.87 ms (0.93) |
| 40 million | 800 | 2,776 ms (3,079) | 0.20 ms (0.25) |

The kept figure is only the walk that checks that the tip descends from the final state.

**Choice.** Kept. Plain takes half of the reset wait at 800 blocks deep, and alone exceeds the 5 s allowed
at 3,600.

There is no patch for the loser, because it is still in `Books.MoveTo`. A node needs it when the new fork
ends the carry short of its head or takes another branch, and its second half is how a node restarts.

**What is left.**

- A head that is past the target steps back by [undoing the cached changes](ledger-speed.md), and pays the plain cost only if those are gone. `Add`
  and `Build` leave the head at the batch's parent, so a batch that was only proposed never moves it.
- Once the carry is anchored, the final state still has to cross the same batches: 1.3 to 1.9 s for 800, on
  its own lane. Past one payment an account it leaps instead: see [saturation.md](saturation.md).
- A restart with a cold page cache must also read 390 MB for 800 batches. That was not measured.
