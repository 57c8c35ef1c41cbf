# Copies from many sources choked a joiner's own link

**Found by** a model, which ran the case that [an earlier fix](retries-choke-the-carry.md) had left. It used the real download over a modelled link, and no real processes.

**How it showed.** A joiner fetched batches of 3,000 payments from 99 honest holders. The carry's pace takes 4 Mbit/s, but at 40 the download fell 8 s behind it, which revokes the receipts if such joiners are a quorum.

**Cause.** It asked for 8 MB at once. If that took over 1.2 s, it asked other sources for all of it again, which made every answer later still.

**Fix.** A download starts with 1 MB on its way, grows while answers are prompt, and halves when one takes over 2 s. Beyond the next two batches, a request is repeated only once a later one has been answered in time, which shows that the link is not at fault. The next two are repeated as before, so no liar gains a longer wait.

| Tried | The slowest link tried that kept up, with 99 sources |
|---|---|
| Before, over 60 batches | 50 Mbit/s |
| Only a window, over 60 | None up to 40. One timeout still doubled everything. |
| Only fewer repeats, over 200 | None up to 30. Copies of the next two piled up. It had passed at 20 over 60 batches. |
| Both, growing at full pace up to 2 s | 30 |
| Both, growing only for answers within 0.6 s | 10, but a far node would never get a wide window |
| The fix | 10, and 12 with ten sources |

**Cost.** 800 batches over a modelled 1 Gbit/s take 3.47 s, where they took 3.25. With a fifth of the sources silent it is 4.12 s against 3.86.

## The next two batches

Their copies still choked links under 12 Mbit/s. Now, while a carry's last answer took over 1.2 s, a batch's first source gets as long as that answer took, up to 2.4 s, from when the batch is next. Later tries keep their 1.2 s. This holds only if the claimants are a quorum of some set.

| Slowest link tried that keeps up, Mbit/s | The pace needs | Before | Now |
|---|---|---|---|
| Batches of 3,000 from 3, 10 and 99 sources | 4 | 8, 12, 10 | 5, 5, 6 |
| The same from 10 that are no quorum | 4 | 20 | 20 |
| Batches of 40,000 from 10 | 52 | 120 | 60 |
| Batches of 130,000 from 10 | 52 | 300 | 160 |

We attacked the variants in the same model, with liars that are silent, answer late, serve only later batches, or turn silent.

| Lost | Why |
|---|---|
| Patience whoever claims | With one holder among ten silent liars at 15 Mbit/s, 5 to 24 of 60 carries ended, where all had. |
| Two batches on their way in place of three | Honest sources that take 2.5 s to answer then timed every carry out. |
| A fixed 2.4 s, with no late answer first | On a fast link with large batches and half the sources lying, 36 to 38 of 40 ended, where all had. |

**Cost.** At 8 Mbit/s with 10 of 21 sources silent, 343 of 400 carries end, where 378 did. Those liars could stop every carry before, by answering late. From 12 Mbit/s up, the counts differ by 2 in 400 at most.

**Still open** for holders that are no quorum, and for a batch that takes over 2.4 s. A node can't tell a silent source from an answer that is still arriving, and silent liars must not use up the carry's 8 s.

**Test.** `TestCopiesFromManySourcesDoNotChokeASlowLink`. `TestLiarsCannotUseUpTheWaitOfAJoinerOnASlowLink` fails without the need for a quorum. `TestOpenCopiesOfTheNextOrphansChokeAVerySlowLink` is expected to fail.
