# Failovers that fed themselves, and a site's return

## The problem

Two scenarios failed on starved machines, and among 150 a lost site cost 3.0 s at its start and 2.0 to 2.4 s at its end. The target is 1.5 s. All runs here were on machines whose host took a part of their time, and each figure is one run unless it says otherwise.

## The burst

In one failure, 1.1 million payments were sent again 1.5 million times, though the load's share for resends allowed about 0.6 million. A post that timed out, or one `not_ready`, made the load take its node for gone. It then copied all that the node held to other nodes, outside that share. In a backlog that is tens of thousands, whose checks made the next post time out. The load also left a node's stream whenever it avoided that node, and so heard of no final block for 50 s.

Now a copy is hurried only while commits take under 1.7 s. In a backlog, a payment that a node holds waits until younger ones have passed it.

| Cores for all of `burst` | Committed a second in the burst, before | After | Resends, before | After |
|---|---|---|---|---|
| 2 | 1,600 to 5,800, in six runs | 8,000 and 9,100 | 0.61 to 0.88 million | 0.55 and 0.76 |
| 3 | 8,100 to 12,300, in three | 10,700 | 1.44 to 1.51 million | 0.79 |

It still fails on three cores, which can't check 18,000 payments a second eight times over. On four, five and six it recovered in 37, 29 and 27 s, of the 45 allowed.

The batches were not full mostly because the nodes' doors had no time, and refused posts after 2 s in their queues. We first blamed the owners' credit, which is two batches and comes back only when a whole run has ended. In the simulator, with slow jobs and stalls, batches of 4,096 in a backlog held:

| Change | Payments a batch |
|---|---|
| None | 3,671 |
| Credit comes back for each payment that enters | 3,663 |
| Beats and witnesses hurry while the chain lags | 3,750 |
| Both | 3,745 |

On real processes the first change committed 11,200 to 11,800 a second in three runs, and both together 8,800 to 12,600, which is within the noise. Neither was kept.

## The crash loop

`crash-mid-rollback` had its fork block after 0.3 s or after 17. The node was not at fault. The scenario keeps killing a quorum for 12 s, so the block comes before the first kill or after the last. The judge excuses an outage, but saw this one only if its poll fell between a kill and the restart. A node in a crash loop now counts as down. The load also resends nothing now while no node is up. With the changes above, that brought its resends from about 430,000 to 94,000.

## A client in front of a lost site

The load's three streams were each stuck in a call of 3 s to a lost node. It now opens another beside them, at the node that answered last, when news is 300 ms late.

The budget for second calls had a gap in both libraries too. A gateway with a hundred calls at a lost node saved ten, and the others waited for their timeouts. No budget is needed now to leave a node that has answered nothing while another has answered a later call. The first version asked for any answer of another node, and a test of nodes that are all slow showed that twice the budget was then spent.

## A site's return

We expected that 45 nodes which fetch 25 s of batches would slow the others. The logs showed no such thing: only a height that passed over three turns took over 0.6 s. Instead two of the returned nodes took turns in a row while their ledgers were still far behind. Neither was on probation, probably because their links came back too far apart for a majority's word to arrive within 3 s.

1. Each proposed an idle block. The payments had been offered to the next round's proposers, who never got a turn.
2. After an idle block, nodes took the next height to be due in a second, and so offered it nothing ahead. The two batches after it left most payments waiting.

A node now says that it is slow from when its ledger is 2 s behind until it has caught up, and the next height is offered payments in time. Each has a test that failed first. A full probation for every node that trails was rejected, since each turn that is passed over costs 170 ms, and a rolling restart would pay that for nothing.

## What a lost site still costs

This is the run among 150, in seconds from the cut.

| The anchor | | The chain | |
|---|---|---|---|
| Its leader has been silent long enough | About 0.4 | Its proposer has | 0.6 to 0.7 |
| Pre-votes and votes have crossed | 0.7 | The next round has a proposal | 0.9 |
| The new term's first entry, and then a proof's, are logged | 1.0 | It has committed | 1.2 |
| Nodes have the entry | 1.1 | It is final | 1.45 |

The two members that are left are 140 ms apart, and four of their round trips follow the silence. A new leader could sign before its first entry commits, if it has applied all others. That would gain nothing here, since the far site's acknowledgements take the same 140 ms. So a payment that was sent just before the cut waits about 1.45 s either way, and any stall of a survivor comes on top, because the quorum then needs nearly all of them.

With these changes, and with blocks of 100 ms, a second run among 150 had no wait over 1.4 s at the site's return at the two clients whose records we read. A mute site cost them at most 1.6 s. But the loss cost 2.1 to 2.3 s, all in one height:

| Seconds from the cut | What happened | What might mend it |
|---|---|---|
| 0.63 and 0.88 | The small site, and then the two large ones, found the proposer silent. | Its last words may have reached the large sites late, by the collectors' detour. They count from their arrival, and could count from their stamps. This cause is a guess. |
| 1.0 to 1.28 | The next proposer checked, executed and stored 3,300 payments, which it had only just been offered. | Offer them to it as soon as a height is late. |
| 1.61 | The last prevotes were cast on that batch of 670 KB. | |
| 1.73 and 2.04 | It committed, and was final. | |

Neither mend was tried.

## Two sites apart

Offers go straight, so those from one of the two sites to a proposer in the other are lost until the link times out, after 5 s. They wait for a proposer elsewhere, or for their client to ask another node. In the simulator that made 1.2 to 1.5 s to a commit among 40 with stalls, where no height was slow, and 0.95 and 1.55 s among 10. A set with no collectors also learns of the other site's blocks only once they have committed, so its turns begin 0.2 to 0.4 s late.

| Option | Why it was not built |
|---|---|
| End a link sooner, when a probe gets no answer from a validator that collectors still bring | To suspect, probe and find another way takes about as long as the wait. |
| Collectors in small sets too | Among 12, with a third of the stake in each of the two sites, 1.3 to 2.2 s in place of 2.4 to 4.0. But every small chain would pay a hop on calm days. |
| Send offers in an envelope as well, once a batch with room has left them out | It is the next thing to try. The overlay must first learn to open an envelope from a peer that it thinks linked. |

## The bad days

Five days ran once on each build, with six cores each. The host took three times as much from the earlier build's run, so not all of the gain is the code's.

| Scenario | Worst final wait, before | After |
|---|---|---|
| `site-lost` | 2.19 | 1.37 |
| `mute-site` | 2.30 | 1.67 |
| `flapping` | 2.00 | 1.52 |
| `lossy` | 2.06 | 2.06 |
| `sites-apart` | 1.90 | 1.73 |

[The manual](../docs/performance.md#on-one-machine) has three later runs of each, on a machine that was robbed more. No promise broke in them, and none had a reset that it did not force.

| Scenario | Failed rounds, with the turns passed over | Elections |
|---|---|---|
| `reset-short` | 1 | 0 |
| `anchor-leader` | 1 | 4 |
| `freezes` | 16 to 23 | 2 |
| `site-lost` | 36 to 59 | 1 |
| `site-returns` | 48 to 78 | 0 |
| `mute-site` | 19 to 31 | 1 |
| `flapping` | 22 to 41 | 1 |
| `lossy` | 1 | 0 |
| `sites-apart` | 1 or 2 | 0 |
| `sites-apart-reset` | 1 | 0 |
| `site-lost-reset` | 22 to 27 | 1 |
| `slow-disks` | 26 to 37 | 0 |

Most still miss 1.5 s. In runs with logs, the days that lose the anchor's leader had 1.1 to 1.4 s with no final block, as above, and a payment has spent about 0.4 s before that begins. `lossy` failed no round, but had many blocks of 0.7 to 0.9 s. We take those for TCP's retransmissions, and did not trace them or the slow disks. Only the limit of `site-lost-reset` could be lowered, to its target of 2 s.

`card-day` was played only to check its timeline, at under a hundredth of its rates and on four starved cores. The promises held, and the worst final wait was 7.5 s, which was not traced.
