# `TestTwoChainsAreNeverMixed` fails now and then

**Found by** a run of the tests on a busy machine.

**How it showed.** With six copies on three cores, one of about 65 runs never saw "The signing record is at fault".

**Cause.** The test raced the node. A lone validator with a foreign record asks for a renewal, and the warning rightly ends with it. In the failed run's log that took 19 ms.

**Fix.** The test stops the anchor first, so the fault lasts until it is seen. It demands the same warning as before.

**Cost.** None.

**Test.** The same test.
