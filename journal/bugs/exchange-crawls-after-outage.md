# After an outage, a busy exchange never caught up

**Found by** a tester, a model, on real processes.

**How it showed.** At 20 deposits a second and 50 ms a call, an outage of 37 s left the example crediting under 6 a second, until nodes pruned the rest.

**Cause.** The fix for slow links took any timeout for one, and kept to pages of one row until the reader had caught up.

**Fix.** Each page that comes within a second doubles the next, up to the full size. A timeout goes back to one row.

**Cost.** At 128 kbit/s, with a gap, a backlog and steady deposits, it credited 33 to 75 in 144 s, against 63 to 99 before, and neither caught up. That was not traced. From 160 kbit/s it was as fast or faster. A link on which one row takes over a second stays at one row until the reader has caught up or fails.

**Test.** `TestPagesGrowAgainAfterAnOutage`, seen to fail first.
