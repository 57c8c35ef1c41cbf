# A stalled log reader froze a node, or the anchor

**Found by** two testers, both models, on real processes. The anchor's case is `anchor-stalls-on-log-reader`.

**How it showed.** Standard error was a full pipe. A healthy process logs nothing, so all was well until a reset. Then validators stopped, or the anchor did, and SIGTERM had no effect.

**Cause.** Lines were written straight to the pipe, from the replica's loop and under the anchor's one lock.

**Fix.** Both log through `logqueue`, which holds 1 MiB, drops the rest and later says how many. An exit waits a second for it. A server's last error goes the same way, or one that had failed would never exit, and so never be restarted.

**Cost.** Lines that are still queued are lost at a kill or a panic. A panic's own trace is written directly, and can still wait for the reader.

**Tests.** `TestAStalledLogReaderStopsNeitherANodeNorTheAnchor`, `TestAStalledReaderHoldsUpNothingAndLearnsWhatItMissed`.
