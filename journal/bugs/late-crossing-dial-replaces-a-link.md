# A crossing dial that was accepted late replaced a sound link

**Found by** a developer, when `TestSimultaneousDialsOpenEachLinkOnce` failed on an overloaded machine.

**How it showed.** One link went down and came up again.

**Cause.** The deciding end took any dial that it accepted over 2 s after the link opened for a sign that the peer had given that link up. Its own stall looked the same.

**Fix.** A hello already says whether its sender still hears the other end, and such a dial is now a duplicate whenever it comes. A stall of over 4 s still ends handshakes, as it must.

**Test.** That test, with its process stopped once for 2.5 s. It failed 4 of 36 times before, and 1 of 108 after.
