# Removing the last but one member hangs the anchor

**Found by** a tester, a model, on real processes.

**How it shows.** After such a removal, heads and terms were never answered, and nothing became final.

**Cause.** Raft looks at an open read only when another voter answers a heartbeat, and none was left. All later reads waited behind that one.

**Fix.** The leader asks for each open read again when the lineup changes.

**Cost.** None.

**Test.** `TestAReadOutlastsTheLastOtherVoter`.
