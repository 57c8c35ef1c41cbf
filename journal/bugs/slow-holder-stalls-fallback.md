# A seated holder on a very slow link stalled the fallback

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** On 4 Mbit/s, rounds failed and no owed payment came back for 28 to 70 s. With no seat, all 120,000 were back in 50 s. After six failed rounds [a rival could win](liars-rival-beats-the-fallback.md).

**Cause.** There were three.

1. The holder's first proposal held all that it had read from disk, and filled its link for 39 s. [Batches shrank](holders-proposals-starve-the-fallback.md) only after such a failure.
2. Readers asked again for orphans that were still in the link's buffers.
3. They asked for 32 at once, and the holder answered in any order. The first could come last, and after 16 s it would have been taken for a hole.

**Fix.** A holder's own batches start at 1,000 payments, and grow as they commit. A peer that is still sending earlier orphans is not asked again. The window opens from two as orphans come.

Four runs of the tester's script at each step, side by side on four busy cores:

| Build | Longest stall | All were back in |
|---|---|---|
| Before | 9, 15, 22 and over 28 s | 46 s once, and not in 85 s otherwise |
| Tried and dropped: any batch is at most twice the largest of the last eight | 6 to 19 s | not timed |
| With 1 | 9 to 19 s | about 50 s |
| With 1 and 2 | 3 to 26 s | about 43 s |
| With all three | 2.0 to 2.4 s | 40 to 42 s, where the bytes need 39 |

**Cost.** A fallback takes about four round trips longer to reach full speed, and a holder's first turns are small.

**Test.** `TestAHolderOnASlowLinkStopsProposingWhatItCannotSend`, which now allows no batch that is too large, `TestAHolderThatIsStillSendingIsNotAskedAgain` and `TestTheWindowOfPartedBatchesOpensAsTheyCome`.
