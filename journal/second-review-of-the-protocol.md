# A second independent review of the protocol

The review read runs, parts and drafts, the compact form, collectors, the new catch-up and the early rounds of a carry for holes in their arguments, and scripted each hole that it found. Times are simulated, and of one seed. Tests are in `lab/sim` or `replica/spread`.

It found no double commit, no unverified payment in a batch and no revoked receipt. It did find ways to keep payments out of blocks, so it did not come back empty, and a third review is owed. That one should start with the room that runs get, where three of the faults lay.

## What broke

Each test failed before its fix.

| Test | What happened | Cause and fix |
|---|---|---|
| `TestManyTinyRunsDoNotHideTheHonestOnes` | A stake of 1 in 2,001 kept all 100 honest payments out of an honest proposer's batch, at no cost. Its room allows that at every block, so under load it breaks promise 5. Only one turn was scripted. | A turn read 8,000 runs, oldest first, because a list holds no more. The limit now counts the runs that one part names, and picks beyond it are spelled out. |
| `TestJunkBehindAGapDoesNotHideRunsFromALastPart` | The same, with one run, when the proposer is due at once. It needs a `max_batch` near or below the size that room is worked out for. | The last part read twice a batch. It now reads on until the batch is full. |
| `TestProposerIsNotBarredForTheRunThatItSendsAgain` | A liar showed the proposer alone a run with one real payment and a forgery. The voter then ignored the honest proposer's runs, as it does for a minute. | A run that was sent again looked like the proposer's own. It is now marked, and treated as if pulled. |
| `TestPartsDoNotOutliveTheDrawThatLetThemIn` | An honest validator proposed a liar's empty batch as its own, and left out its clients' payments. | Parts for a coming turn were kept when a registration gave that turn to another. A stream now goes when its streamer loses the turn. |
| `TestLiarCannotSpoilAProposalsEvidence` | A node kept, and served, a proposal whose evidence a third party had spoiled. A lost round was not scripted. | The proposal's signature now covers the evidence's. |
| `TestForgedAnnouncementsCostAPeerFewChecks` | 500 forged proposals, or parts, cost 500 checks on the deciding loop. | After a forgery, that kind of message from that peer is ignored for a second. Bundles, shards and the anchor's entries follow the same rule; the last two have no test of it. |

The first two are one kind: a bound on what is *read*, oldest first, lets junk stand in front. Bound what is *taken*. The third and fourth are another: a node acted under its own name on what a liar had given it.

Ignoring a forger is safe only if an honest relay can never look like one. It could, by passing on a proposal whose parent then lost, since another cursor means another proposer. Such a proposal is now dropped unchecked unless its proposer sent it.

The dice that choose sources and paths were seeded from the challenge, which every survey shows. They now have a seed of their own. No attack on this was scripted, and the simulator still derives the seed from the challenge, so that its runs stay the same.

## Read but not shown

- **A hostile turn can cost a full batch's checking.** Only honest proposers size their batches, and the round's clock stops while cores work. The simulator's jobs take no longer for being large, so it can't show this. The promises now state it.
- **A failed hostile round shrinks honest batches.** A proposal that only claims 8,192 payments takes a quarter off what the cluster is thought to carry. That costs rate, not liveness.
- **A liar that outruns an origin with a copy of its run** earns that run's room in its place, or can have the copy set aside by getting itself barred. The origin sends it again after six blocks.
- **Cheap seats still collect** in a set with fewer than 256 large ones, and can hold each block up until votes go straight, 1.5 s in. A draw by stake would put all bundles on the few large validators' links, so it was left.
- **A true shard that is sent again is hashed again** on the loop. The cost follows the bytes sent, which a link's share bounds.

## What held

- A draft is valid whatever the parts say. Every payment is checked in its run or when it is gathered, a copy counts only if all its bytes match a checked one, and only a node's own picks skip the check.
- An account's index names only anchored accounts, and an unknown index bars nobody.
- No stream was found that stays "all here" without ending, which would stop a round's clock or put off a pull for good.
- A wrong body never makes a batch invalid, also where many batches share one check.
- A bulletin is checked by its collector and again by each receiver, so an honest collector can't be barred.
- Rounds in which a quorum prevoted nil leave no lock, even if liars voted both ways.

These rest on reading. After the fixes, 500 fresh seeds of random faults and 300 of the coalition passed. The first review's fixes were read only where this work met them: pings, pulls, envelopes and the lock's quorum. No attack on the overlay, the fallback, the early rounds or the anchor's summaries was scripted.

## The rewritten tests

"Bites" means that the test failed when the review broke the rule that it guards. The others were compared by reading.

| Test | Verdict |
|---|---|
| Hostile collectors | **Weak in both forms.** With no quorum of prevotes a round never ends, so its check of rounds passed even when votes went straight only after 2.6 s. Its check that something was lost is now met only by the second half. It now bounds each block's time and counts what the liars lost, and bites. |
| Every shard of a large set is relayed | **Weaker.** It no longer had a proposal's own shards. A new test has them. |
| Parts are bounded | **Weaker.** The bytes ran out before the count did. A new test has tiny parts. |
| Drip | As strict. It bites with 31 validators, and not with 4. |
| Turns, coarse parts, forwarding, the pool's backlog, the links' traffic, `TestSeeds` | As strict or stricter. |
| The streamed batch, and the packing of a body against parts | Removed with that design. Their successors check the order, and that each signature is verified once. |
| Guests, offer flood | Not changed by that work. |
| Sync across three forks | Stricter: the same limit, with a later start. |
| Round trips | As strict. The liar's late answer comes after 4 s, not 60, and answers to old and unsent pings are added. |
| A second history stops the anchor | As strict. It lost only the check of a mark that no longer exists, and a new test holds the case that the mark had opened. |

The review itself rewrote the end of `TestProposerSendsARunAgainOnlyOnceOverAThirdLacksIt`. A run that is sent again no longer enters the voter's own pool, so the test now asks that it be ready for the proposal.
