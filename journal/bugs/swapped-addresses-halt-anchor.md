# Members that swap addresses halt the anchor

**Found by** a tester, a model, on real processes.

**How it shows.** Two members restarted with each other's IP addresses. A minute after the names were right, each still heard only itself.

**Cause.** All members have one certificate, and a link ignored the name that the other end gave. The wrong member dropped the messages, and kept the link.

**Fix.** Every link, also for forwarded calls, hangs up on the wrong name.

**Cost.** None.

**Test.** `TestALinkToTheWrongMemberIsNotKept`.
