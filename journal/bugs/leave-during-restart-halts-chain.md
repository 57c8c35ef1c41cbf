# A leave while the node is down skips the check of the quorum

**Found by** a tester, a model, on real processes.

**How it shows.** With two of seven down, a third left while it restarted. Four of six then voted, and blocks stopped.

**Cause.** `register` asked only its own node who votes, and took silence to mean everyone.

**Fix.** It then asks the anchor, which now tells any holder of a token.

**Cost.** With the node down and an anchor of the last release, a validator needs `--fragile`.

**Test.** `TestALeaverWhoseNodeIsDownAsksTheAnchorWhoVotes`.
