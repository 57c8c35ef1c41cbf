# A base's room was counted twice, so its copy waited for a rush

**Found by** reading the debug logs of [the card day](../the-card-day.md#the-site-returns-33-s).

**How it showed.** Disks stalled on dozens of validators for up to 48 s, beginning some seconds after each had reached the first snapshot that it serves. No log line names the copy, so the link is inferred from that timing and from the code. The miscount itself is shown by the test.

**Cause.** A large base should be copied as soon as it is written, before the chain has traffic. The room that a node calls ample already leaves out its next snapshot, which at first is the base. The store took the base off again. With 200 million accounts, a disk with about 23 to 30 GB free thus had no room for the copy at first, and had it at the next served snapshot. All such nodes then write 9.6 GB at once.

**Fix.** The store takes off only what the base and the next snapshot need beyond what was left out.

**Cost.** Such a disk writes the same copy sooner. The card day has not been run with the fix.

**Test.** `TestALargeBaseIsCopiedAtOnceIfBothFit` now counts ample room as a node does, and has a disk of 2.9 bases, which got no copy.
