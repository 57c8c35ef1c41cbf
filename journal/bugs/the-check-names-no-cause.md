# The check passed with thousands of questions unanswered, and named no cause

**Found by** a reviewer, a model, on 150 machines: "Promises held", with 4,550 unanswered.

**Cause.** The check counted every error alike. In a rerun among five nodes all 24,320 were `not_found`. The check asks every node about each transaction whose worker had moved on from a pending receipt. One that expired before it entered is rightly unknown. But a node that timed out or refused every question would have been counted in the same way, and passed.

**Fix.** The check counts errors by their code, and lists them under "Not checked". It fails on any but `not_found` and `gone`. It also asks each node 16 questions at a time, and the nodes share the transactions that never entered once there are over 5,000.

**Test.** `TestACheckFailsIfItLeftOutNodesOrFinalBlocks`.
