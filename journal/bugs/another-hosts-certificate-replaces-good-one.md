# Another host's certificate, or one with an expired issuer, is loaded over a good one

**Found by** a tester, a model, which saw the first case once and read the second in the code. Another showed the second on real processes.

**How it showed.** After a copy of the wrong pair, every client failed its handshake.

**Cause.** [The earlier fix](cut-certificate-replaces-good-one.md) looked only at the leaf's dates.

**Fix.** While the pair in force is current, a new one must share a host with it, and its issuer must be current too. Later links are not judged, since some authorities end a chain with an expired one on purpose.

**Cost.** A server that changes all of its names at once needs a restart, as the log then says.

**Test.** Two new cases of `TestABadFileNeverReplacesAGoodOne`, which failed first.
