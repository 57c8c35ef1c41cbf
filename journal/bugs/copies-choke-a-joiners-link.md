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

**Still open** under 12 Mbit/s, and on faster links in proportion for larger batches. A node can't tell a silent source from an answer that is still arriving, and two silent liars must not use up the carry's 8 s.

**Test.** `TestCopiesFromManySourcesDoNotChokeASlowLink`. `TestOpenCopiesOfTheNextOrphansChokeAVerySlowLink` is expected to fail.
