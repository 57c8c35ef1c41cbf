# The waits after reboots and power cuts

Two [bad days](worst-final-wait.md) missed the 5 s by far: every machine loses power, and a validator that the quorum needs reboots while a site is lost. Their logs showed a chain of fixed waits. **The power cut still misses,** since the rule that shortened the roll call was not safe enough to keep. We kept each timer, and added a rule that ends the wait once it has nothing left to wait for.

## Figures

These are `worst_final_p99_s`, with 12 validators, a group of three, 3,000 payments a second and lags of 0 to 4 s. The anchor checks hashes, not validity proofs. All runs had 4 cores of a machine that was shared and busy, and a new seed. The steps have one to three runs each, so small differences between them mean little.

| Build | Power cut | Site and reboot |
|---|---|---|
| Before, when a new group forgot the simulated lags | 13.05 | 11.79 |
| Before, with the lags kept | 14.18 | 16.57 |
| Rules 1 to 4 | 5.91 | 6.96 |
| With prompt hellos, and the search for the leader | 5.17 | 3.11 |
| With posts held | 7.14 | |
| With nothing handed to starting owners | 5.03, 5.10, 5.10 | |
| With the wait for notices ended on peers' word | 6.24, 4.14 | |
| With posts held until the node is ready | 3.59, 4.07, 3.91 | |
| **As kept:** with the whole roll call, hellos at their usual pace, and the whole wait for notices after a restart | **8.14, 7.97, 7.78** | **3.69, 3.36, 3.71** |

Every row from the third on includes rule 1, which is gone. Rules 1 to 4 were timed together. Their own gains below are read from the logs of those runs, and not from runs with one rule at a time.

## The rules

**1. Taken back, since it [revoked receipts](bugs/silent-holder-gets-no-wait.md): reports of validators that have only rebooted count (5.3 s to 0.2).** A reboot made a report partial, so no quorum ever reported. A trial ended the wait once the whole set had, but one absent validator brought it back. Now a report counts if only the witness is missing and the signing record had reached the checkpoint. Such a quorum still waits for every node that was heard in the last 4.5 s, and for those that may be dialling.

This is not quite as safe. If liars and disks restored from copies newer than the checkpoint pass a third, and the only holder has been silent for 4.5 s, it no longer gets 4.5 s more. A lost site looks exactly like that holder, so no rule can wait for the one and not the other. Its payments come back through the fallback. The first version waited only for live links, and a model's review showed that a holder which was paused for 3 s would have lost.

**2. A node's own `started` entry proves its log fresh (its lag, twice, becomes the least lag of any peer, once).** We also weighed having peers fetch a head for the node. That needs new messages, and would make a node fresh that can't reach the anchor, which then brings a renewal that can't free it. An entry through peers is weaker than a head in one way: a peer may hold a retired key. So the entry counts only after a quorum of the set on the node's disk knows of no later key or fork. A thief would need over a third of that set to lie or to have gone back past the hand-over.

**3. No second of patience when the need is plain (1.4 s to 0.4).** Dropping it altogether had [failed before](bugs/lag-is-paid-twice.md). It now goes only when a fork would free a quorum, and the absent are no hope.

**4. Not kept: [a group's roll call ends at a quorum](alternatives/short-roll-call.patch) if its log is young and uncontested (3.4 s to 0.8).** The listening guards against a quorum of a replaced set. A set that the log doesn't know needs an overdue registration, or leaves a notice with the old quorum. That rests on the leader's clock: members that were all restored, on a clock that went back with them, would take an old log for a young one, and could lose final blocks if a replaced set answered first. The validators' clocks would narrow that, but a replaced set may lie. Our figure is not worth a new way to lose a final block.

**5. A starting node looks for the anchor's leader at once,** since a lost first member cost it a second. Not kept: [hellos that go at once](alternatives/prompt-hellos.patch) while a group forms took the founding from 1.05 s to between 0.6 and 0.9. With them `TestTheLeadDoesNotBounceAmongTheSick` and `TestTheGroupGrowsAndShrinksWithNoHalt` failed, and we did not find out why.

**6. Posts are held while the whole chain starts.** The chain was back after 2.2 s, and clients that had just been refused were backing off for 2 s more. At first this made things worse. The backlog came while owners were becoming able one by one, so a busy sender's nonces were split among several owners, and trickled in for 5 s. We inferred that from the code, and the tail went once nothing was handed over until all could spread. We had first suspected the ration of overdrafts, which the blocks ruled out.

**7. After a cut, a peer that holds just the same voids counts as one that holds none.** Not kept: [ending the wait after a restart](alternatives/notices-on-peers-word.patch) once every validator says that it holds none. That gains a second only beside rule 4, since the roll call otherwise outlasts the wait. A follower that has yet to redial would lose its 2 s, and five simulator tests failed with it.

## Left

[The lasting witness](lasting-witness.md) takes these up.

- With a validator absent after a power cut, nonce payments still wait 5 s for notices, since it may hold a void. Orders don't.
- A proposer takes at most 32,768 offered payments. The backlog now mostly fits, and its order doesn't change a wait that is timed from the return, so we left both.
- Every step through the anchor costs the least lag of any node that is up. If the lost site held the promptest nodes, each block takes that lag twice to become final. In the run of 6.96 s that was 1.8 s a block.
- Liars that vote nil can still put off a renewal.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### When a validator asks for a renewal

When a quorum is present and some of it sits out, a validator asks for a renewal in these cases:

| Case | It asks after |
|---|---|
| The rest are no quorum, even before the fork block. | A second, for validators that start a little later. It asks at once if the validators that vote or sit out are already a quorum, and either over a third sits out or a block is late. |
| A round has outlasted its last timeout by a second, as when liars seem sound and never vote. | A second |
| The last turns of over a third of the stake have failed, before the turns of over a third have worked, as when liars vote nil. | A second |
| No block comes. | 15 s if it sits out itself, and otherwise 53 s |
| The chain goes on, but no quorum signs [words](../docs/followers.md#when-a-follower-is-current). Liars that vote and answer nothing else would keep a node recovering, and every follower cut off. So while a validator sits out unusually long, the others gather words as if they had followers. | 15 s of keeping up with the chain |

In a fork's first 4.5 s, validators wait for peers that have yet to read of the fork, if those peers would make up the quorum.

### When a validator asks for a renewal

A node sits out while it is recovering. It also sits out if its record is above its head, since the commit between may be lost with its `data/`. When a quorum is present and some of it sits out, a validator asks for a renewal in these cases:

- The rest are no quorum.
- A round has outlasted its timeouts, as when liars seem sound and never vote.
- The turns of over a third of the stake have failed, as when liars vote nil.
- No block has come for 15 s, or for 53 s if the validator does not sit out itself.
- The chain goes on, but no quorum has signed [words](../docs/followers.md#when-a-follower-is-current) for 15 s. Liars that vote and answer nothing else would otherwise keep a node recovering, and every follower cut off.

A validator also asks for a renewal when nobody supplies a batch that is committed or has a prevote quorum. It waits until a quorum has been present for 53 s, or for 15 s if all the batch's voters are there and no peer claims to have it. Each batch that comes begins that wait again. But holders of a carry with a third of the stake or less get 95 s in all, so that liars can't put finality off.

**Why it is safe.** Anyone with a token could already bring a reset, and a renewal neither undoes nor hurries a registration. Over a third of the stake includes an honest validator, and liars can bring about none of these cases unless they could stop the chain anyway. So a few liars can't force a reset, or a new draw of proposers, on a chain that commits without them. A set that is being replaced gets a renewal every 15 s at most, unless a third of the coming set asks too. A request lapses after 5 s, when the fork rises, or when a block past both its sender's head and the fork block is anchored.

**Why it makes progress.** The new fork frees every node that has heard from the anchor when it opens, and only such nodes say that they sit out. So each start costs one renewal at most. If a restore of the anchor loses the reset that freed a node, that node recovers again on the fork that goes on. A liar that votes and never answers firmly can keep a node recovering, but only while the chain goes on without that node, and most validators get a quorum's words.
