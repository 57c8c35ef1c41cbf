# The manifests' budgets let two of four validators be evicted at once

**Found by** a tester, a model.

**How it showed.** A script applied Kubernetes' rule to real processes. It could evict one signer and then another validator's node, which stopped payments until a rescue.

**Cause.** Each manifest's budget counted only its own pods, and a node stays ready without its signer.

**Fix.** One budget counts both kinds of pod, and a signer counts as back only after 30 s. The manifests have still never run on a cluster.

**Cost.** A drain of signers takes 30 s longer for each. An operator must delete the budget `kestrel-signer`, since a pod with two can't be evicted.

**Test.** `TestOneBudgetCountsNodesAndSigners`.
