# Another host's certificate, or one with an expired issuer, is loaded over a good one

**Found by** a tester, a model, which saw the first case once and read the second in the code. Another showed the second on real processes.

**How it showed.** After a copy of the wrong pair, every client failed its handshake.

**Cause.** [The earlier fix](cut-certificate-replaces-good-one.md) looked only at the leaf's dates.

**Fix.** A new pair must share a host with the one in force. While that one is current, the new leaf's issuer must be current too, and must be in the file if the old one's was. Other links are not judged, since some authorities send an expired one on purpose.

**Our first fix** took the second certificate for the issuer. The next tester broke it twice: with the wrong issuer, and with an expired spare link, which switched the whole guard off.

**Cost.** A server needs a restart if it changes all of its names at once, or stops sending an issuer. Its log then says so.

**Tests.** `TestOnlyAChainThatClientsAcceptReplacesOne`, and a new case of `TestABadFileNeverReplacesAGoodOne`. Both failed first.
