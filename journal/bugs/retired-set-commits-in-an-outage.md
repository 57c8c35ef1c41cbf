# A retired set could make up a commit while the anchor was down

**Found by** a tester, a model, who read [the rule for outages](../commits-without-the-anchor.md) against the promises. It was in no release.

**How it showed.** A wallet with one node, and no answer from the anchor, took a certificate of any set that had ever been anchored. A new process knows of no newer block, so the node chose which.

**Cause.** The rule was taken to be that of `final` in an outage. But a false `final` needs the anchor's key, which the promises assume safe. They don't assume that of a node whose proof is checked, of the anchor's being up, or of a set that a reset replaced over 70 minutes ago.

**Fix.** The anchored entry must be at most an hour old. A reset that replaced its set came later, so that set is still assumed honest. The nodes' clocks can only make the entry older.

**Cost.** In an outage of over an hour, or on a device whose clock is an hour fast, a wait for `committed` lasts until the anchor is back. A device whose clock is over ten minutes slow stretches the limit past the assumption.

**Test.** `TestNoncesAndUnhappyOutcomes` in Go, and `TestACutOffNodeAndARestart` in a browser. Both failed first.
