# `kestrel check` passes with the load's blocks, or some nodes, left out

**Found by** a model that tested the real programs.

**How it showed.** At a node that was cut off, it replayed no payment and said that the promises held. It also passed over nodes that were not ready, with no word.

**Cause.** It replayed only as far as the ready nodes had got.

**Fix.** It fails unless the served chain reaches the last final block that the load saw, and names each node that it left out.

**Cost.** A check with a node down needs `--nodes`.

**Test.** `TestACheckFailsIfItLeftOutNodesOrFinalBlocks`.
