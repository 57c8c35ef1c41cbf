# With https or an API key in `anchor.url`, a node never warned of a short list

**Found by** a tester, a model, on real processes.

**How it showed.** Of four nodes that each named one member of three, only the one with a plain URL warned.

**Cause.** URLs were compared as text, and a list with no match was taken for a proxy's.

**Fix.** A URL names a member by its host, and by its port too if members share the machine.

**Cost.** None.

**Test.** `TestAShortListOfMembersIsSeenHoweverItsURLsAreWritten`.

**What is left.** A member under another host name than the roster's still passes for a proxy.
