# On a slow link, an archive fetched the same stretch from its peers again and again

**Found by** a tester, a model that had not written the code, on real processes. The fix of [emptied-archive-node-skips-blocks](emptied-archive-node-skips-blocks.md) had brought it in.

**How it showed.** At 2 Mbit/s a new archive received 33 MB in 150 s, and held no payment.

**Cause.** It asked for 16 bodies at once, each with a time limit as if it were alone. Late ones were asked for again, and one failure threw away up to 262,144 payments.

**Fix.** It has 256 KiB, or one larger body, on its way at a time, and a stretch from peers ends at the first proof by which it has 16,384 payments.

**Cost.** By arithmetic, peers give at most about one such window for each round trip. `sources` are not limited so.

**What is left.** A stretch is still taken whole within 30 s, and a second more for each 5,000 payments. By arithmetic that needs about 1 Mbit/s, and up to 7 where one proof covers very many payments.

**Test.** `TestAStretchFromPeersIsShortEnoughForASlowLink`. The window has no test of its own. The tester's case then held 80,000 payments after 61 s at 2 Mbit/s, having received 14 MB.
