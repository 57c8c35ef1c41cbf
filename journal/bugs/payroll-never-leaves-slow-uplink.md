# A large payroll never got through a slow uplink

**Found by** a tester, a model, on real processes.

**How it showed.** At 320 kbit/s, each run of 4,200 rows ended with `bad_request`, and no row was posted.

**Cause.** Go always posted 4,096 payments at once, which is 655 KB. A node allows 15 s for a body, and its answer counted as a firm refusal.

**Fix.** After a post that takes 3 s or more, the next carries a quarter as many, down to 64. A full post that takes under 1 s doubles that again. A slow post's `bad_request` is tried again.

**Cost.** After a frozen node, a few posts are smaller than they need be.

**Since then** the case pays all 4,200 rows. It proved only 2,840 of them in its 4 minutes, since each round posts the open rows again, so such a link needs a longer `--timeout` or a repeat.

**TypeScript** is unchanged. It has no payroll, and posts at most 1,000 at once, only to clear a gap or to spread voids.

**Test.** `TestPostsShrinkToWhatTheUplinkCarries`, seen to fail first.
