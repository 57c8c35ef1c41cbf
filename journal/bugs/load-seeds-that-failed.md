# Load seeds that had failed

**Found by** sweeps of the simulator, by models. Any change reshuffles a seed, so a later pass proves little. We ran each seed's plan with its own dice and with four other sets.

| Seed | Passed | What it was |
|---|---|---|
| 127000025, with a coalition | 5 of 5 | Nodes [gave up what a slow client was about to need](overload-any-order.md), as far as we know. |
| 91000086 | 5 of 5 | See below. |
| 91000098 | 4 of 5 | The client, see below. |

All three are regressions. 127000021 and 127000054 pass too.

**91000086** halted at `4ad5853`, and still does there. The links were thinned, and two validators' cores were full, one of them the liar's. Posts were only an eighth of the honest one's work, so the rest was the nodes' own traffic, and the model's door was not the cause. It passed there once posts were held back from cores a second behind, but that reshuffles it too. [Its cause is still there](three-reshuffled-load-seeds.md).

**91000098** fails when every node crashes in the burst. In that run 65,698 payments were then at no node, and the crowd resends 500 a second. For 130 s the chain paid those 500 a second, no sender at the three nodes that we watched had a payment ready, and none was given up for the first 100 s. Blocks were then full, and 39,296 were left at the check's three minutes. No node could have met that limit.

The test's client was wrong. It is meant to be `kestrel load`, which sends again at once what a dead or unready node had, and it lacked that rule. The drawn seeds' crowd now has it, which is harder on the nodes. The check and its limits are unchanged, as are the directed tests' crowds.

## A sweep of 400 more

Five failed, from 303000000 on. Four were [swamped owners](hand-overs-swamp-an-owner.md). 303000267 was 91000098's case again: for two minutes no node had a payment ready. Six draws of it took 112 to over 203 s with the old client, and 60 to 112 s with the new.

Seed 2 was once seen to fail, at a commit that nobody noted. One later draw of it [failed too](three-reshuffled-load-seeds.md).

## Two random seeds with batches of two

Other sweeps found these, each once in thousands. Both cost seconds and lose nothing. Later changes reshuffled them, so [the first](lost-run-drips.md) and [the second](hub-relays-runs-through-spokes.md) were fixed with directed tests.

- **771517, at `0edcfc9`.** No peer had an owner's run of 16. The owner's own turns took two at a time, which kept the run alive and its credit used. A fresh payment thus missed its normal wait, and would have gone to the next owner at 2 s.
- **302858.** In a thin graph with a bare quorum, a carry took half of the 10 s. The only able owner's run then did not get through the relays, and the payment waited for that owner's turn.
