# Three load seeds that had failed

**Found by** sweeps of the simulator, by models. Any change reshuffles a seed, so a later pass proves little. We ran each seed's plan with its own dice and with four other sets.

| Seed | Passed | What it was |
|---|---|---|
| 127000025, with a coalition | 5 of 5 | Nodes [gave up what a slow client was about to need](overload-any-order.md), as far as we know. |
| 91000086 | 5 of 5 | See below. |
| 91000098 | 4 of 5 | The client, see below. |

All three are regressions. 127000021 and 127000054 pass too.

**91000086** halted at `4ad5853`, and still does there. The links were thinned, and two validators' cores were full, one of them the liar's. Posts were only an eighth of the honest one's work, so the rest was the nodes' own traffic, and the model's door was not the cause. It passed there once posts were held back from cores a second behind, but that reshuffles it too. We did not find which later change ended it.

**91000098** fails when every node crashes in the burst. In that run 65,698 payments were then at no node, and the crowd resends 500 a second. For 130 s the chain paid those 500 a second, no sender at the three nodes that we watched had a payment ready, and none was given up for the first 100 s. Blocks were then full, and 39,296 were left at the check's three minutes. No node could have met that limit. We left the check as it is, so such a draw will fail again.
