# Believing a commit while the anchor is down

**The problem.** In a tester's outage of the anchor, the chain went on committing, and every `pay --wait committed` failed. A wallet believed a certificate only against fresh terms from the anchor, which [was known as a price](client.md). But an outage is just when a payer would settle for `committed`.

**What the terms guard against.** A certificate outlives its fork, and validators that have been replaced lose nothing by signing a false block. Only the anchor can rule both out, and to a wallet an anchor that is down looks like one that an attacker hides.

| Option | Verdict |
|---|---|
| Use the wallet's last terms | A new process has none, and the command is a new process. |
| Take any set from two nodes | Two lying nodes alone could then make up a receipt. |
| Trust a signed entry for some time after its date | A set can be replaced within two epochs, and outages last longer. |
| Take the set of the last anchored block, and two nodes' word that they have the block | Chosen. |

**Why that one.** It is the rule that `final` already has in an outage: the anchor's signature, and the witnesses' word that its key has not been replaced. A false receipt needs retired keys, all of a wallet's witnesses, and a silent anchor at once. Honest nodes that are cut off from the anchor together with an old set give a `committed` that a reset may revert, which is what the word means. It needs no new call, so it works with the last release's nodes.

**What it gives up.** Before, those three together gained an attacker nothing. Terms that come and fail their check are never passed over in this way.

**An hour's limit.** A later tester, a model, showed that this was [a wrong answer within the promises' assumptions](bugs/retired-set-commits-in-an-outage.md). So the rule now holds only for an hour after the anchored block, which adds the third option to the fourth.

**Not covered.** If the set or the fork changed after the last anchored block, the wallet still waits for the anchor. That is a window of a second or two before an outage, unless proofs were already late.

**Tests.** `TestNoncesAndUnhappyOutcomes` in Go and `TestACutOffNodeAndARestart` in a browser pay in an outage, and then refuse a made-up set and a witness that lacks the block.
