# One bad node held an undated order for minutes

**Found by** a tester, a model, on real processes.

**How it showed.** It called each range of the table too large, after 2.5 s.

**Cause.** The wallet halved the range about 70 times, with no limit on time.

**Fix.** Both wallets leave a node that has been splitting for 15 s. They do so once, since an honest large table on a slow link may take longer. `wallet pay` used to give up after 15 s with nothing signed, which is less than one bad node can cost, so it now waits 40 s.

**Cost.** A slow reading of a large table starts again at each node. A chain that is down takes 40 s to be reported.

**Test.** "a node that splits the table without end is left" in `TestSingleOrders`. TypeScript's twin comes from reading.
