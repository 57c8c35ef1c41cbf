# Owners: one place for each sender

## The problem

On 150 machines, a burst of 200,000 a second for 10 s left the chain collapsed 75 s later, with 790,000 payments unpaid. A client with no stake could [halt it](halts.md).

Each node admitted and spread payments while it saw 1/150 of a sender, so it had to guess which were behind a gap. Wrong guesses shrank its window, refusals opened more gaps, and resends became copies that all had to check. We knew because the same nodes held 140,000 a second when each sender posted to one node. Three sets of rules for overload ([congestion](congestion.md), [saturation](saturation.md), [scattered backlogs](scattered-backlogs.md)) had each mended one symptom.

## The choice

Each sender has an owner, which orders its payments and spreads only what can commit. [docs/payments.md](../docs/payments.md) has the result, and `d42cbc8` the old path. [First node or owner](first-node-or-owner.md) measures the main alternative.

| 150 machines | Before | With owners |
|---|---|---|
| At 100,000 a second, a burst of 200,000 for 10 s | collapsed | absorbed, and none unpaid |
| Offered 230,000 a second | | about 180,000 commit, and none is lost |
| Held for two minutes through a reset | 100,000, with a p99 of 1.5 s | 150,000, with 2.0 to 2.3 s |
| Checks spent on copies and junk, in overload | | about 1% |

[docs/performance.md](../docs/performance.md) has the final runs. The figures below were taken on the way, mostly once each.

## What each part gains by itself

*Simulated* rows charge for CPU and bytes. *Small* is 4 nodes that can take 2,000 a second. *Slow* is 7 nodes on lossy links of 100 KB/s, which can carry about 1,090 a second, with clients that keep resending. *Real* rows are 4 processes on a crowded machine.

| Change | Where | Without | With |
|---|---|---|---|
| Owners, with runs that have no gap | Real, one sender with overdrafts | 300 to 360 a second | 19,966 of 20,000 |
| The same | Real, `burst.toml` | no recovery | 26 to 29 s |
| Sizes follow `max_batch` | Small, a burst | collapsed for 25 s | recovers |
| A node's usual wait weighs each wait by its length | Small, a burst | 13,255 payments handed on again at each node | 315 |
| After a failed round, name only runs that a quorum has checked | Slow | 0 a second | 200 to 840 |
| A run lives while its owner's earlier ones move | Slow | 200 to 840, and 9 to 13 failed rounds | 700 to 860, and 1 |
| The horizon halves as a queue fills, where it fell evenly | Real, twice the limit with retries in any order | 4,000 to 5,000 of 20,000 a second | all 20,000 for the 60 s |
| The wait backs off only while runs are waiting | 600 coalition seeds | 3 fail, with waits of minutes | none |
| Payments behind a ration stay with their owner | Load seed 97 | four owners spread one chain, and the debt delays others | passes |
| A node that missed a turn offers early | 2 of 2,500 seeds, with slow clocks | a wait of over 4 s | passes |

## Where we left the design, and why

- **A quiet chain skips the owners.** With 150 owners and four beats, every node would get 600 packets a second for 3,000 payments, and [a packet costs more than its bytes](cost-of-a-message.md). Below 8,192 a batch, payments go straight to the proposer, so the good day is as it was. It is the one real mode that remains. In the simulator it wins at the lowest rates and loses near its threshold.
- **A backlog is shown, not declared.** An owner claims more credit only by using what it has, so there is no number to lie about.
- **Waste is debt.** Credit for a payment that never enters comes back over 4 s. Without it, junk is free.
- **Witnesses replace the sizer.** The old proposer guessed a batch's size from past rounds. Now validators say which runs they have checked, so a batch is what a quorum could do. Waiting for that would cost a hop, so the newest runs go on trust, which an owner earns.
- **Overdue means passed, not old.** A payment moves to its next owner only once younger ones have committed. A timeout alone makes copies in overload, which is how the old path collapsed.

## Wrong guesses

- **A whole batch is the safe thing after a failed round.** On slow links it was the killer: it competed with the runs, and nothing committed. It now comes only after two failures.
- **The mean wait says when a payment is late.** A copy that a client posts late commits at once, so the mean fell just when waits were longest.
- **Longer patience is always safe.** A hostile owner stretched the very estimate that set its patience, to 46 s and rising. While batches have room, the estimate is now a geometric mean, and it decays.
- **Earlier beats help slow machines.** Leads of 120, 300, 580 and 820 ms gave a p99 of 9.7 to 12.9 s at 175,000 a second, against 3.1 to 3.4 s for 120, 280, 500 and 750 on the same machines. We ran each once, and don't know why.
- **Openings can be free as soon as the burst returns.** All owners then let their lines go at once, one batch ended the plenty, and the rest became their debt, every 6 s. We first blamed this for load seed 97, wrongly, and took the patch out. Seed 2 then showed it. An owner now rations until its own line is empty, which also saved a constant.
- **An owner needs no failover for what it owns.** A handed rival took the place of a client's payment, the node then left the set, and nobody moved that sender again. One random seed in several thousand showed it. Whatever covers a client's payment is now handed on like one.
- **Confirmations always come.** They need direct links, and a quorum may need a validator that has only one. No run was then confirmed, and blocks stayed empty (coalition seed 89100797). A batch of up to 100 payments now takes unconfirmed runs of any age.
- **A floor of 4,096 payments would do for a small chain's queue.** It refused a sender that posted 10,000 in reverse, which the release allowed.

## The review

An independent reader made 13 findings, each with a failing test. Twelve were mended, and one changed the manual: a batch may open more accounts than the burst. The worst four:

- 64 empty accounts closed the door to 64% of honest posts, since gapless overdrafts counted as ready.
- A guest's hand-overs filled the queue that clients were judged by.
- One stuck run from a stake of 1 stopped all failover for 62 s.
- A payment that expired at the head of a chain burned its honest owner's credit.

All four had one cause: a count or a clock that the whole node relied on could be moved by someone with nothing at stake. By reading, it also found three ways to say `given_up` or `pending` wrongly, which are mended.

## The roofline

A validator uses 0.61 core at 100,000 a second and 1.03 at 200,000, so each further payment costs 4.2 µs. Signatures are 44% of that. The kernel and the tunnels take 0.47 core more, and the host steals 0.12. So the median machine is four-fifths full at 200,000, and could not pass 290,000.

The slowest machines fill first. On one set of machines about six could not keep up at 175,000. They pull whole batches, hold their senders' payments, and in their turns propose an idle block, after which a batch of up to 524,288 makes everyone late. That, and not the median, sets the p99.

Not built: runs that ride on votes, which would halve the packets; and a slow validator that gives up its turns and its senders.

## Twice the limit

One run on 150 machines offered 340,000 a second for 60 s, and then 20,000 for 60 s, with retries in any order. The hosts lost four of the machines just before or during it.

| Time | Committed a second |
|---|---|
| The overload | 142,000, with blocks about 1.4 s apart and few refusals |
| The next 60 s | 178,000 |
| From about 70 s after the overload | 6,000 to 25,000, with 4 to 6% of the payments left |

It was stopped with 812,000 of 22.6 million unpaid, while blocks and payments still came. Four nodes show the same tail, and there all were paid in the end. [The slow tail](the-slow-tail.md) has the cause.

The run's check also reported that no node had a receipt for 6 and 12 sampled payments. Six is one batch's sample. The run had made 3.5 GB of history, of which nodes keep 2 GiB, and it was still committing. So we think that the oldest batches were pruned between choosing and asking, which the check did not allow for. It now does, but only for a block that no node serves just after the questions. The run was not repeated, but two real nodes that kept 4 MiB showed the same: of 30,666 lookups in the oldest blocks, 471 found no receipt, and each time the block was gone too. A throwaway test found no other cause in the receipt index: it indexed eight batches, five of them of 524,288 payments, over a made-up store, pruned the oldest five in turn and reopened the index, and all 12,000 lookups in kept batches were right.

## Fewer rules: not achieved

The aim was under half of the old constants and modes. One script counted both packages, without tests:

| | Before | After |
|---|---|---|
| Named constants | 111 | 85 |
| Boolean fields | 41 | 41 |
| Lines | 5,022 | 4,717 |

The windows, the sizer and the guesses about gaps are gone. Credit, trust, failover and the rations took their place, and each finding of the review added a little.

## Left open

- **One very busy sender among many nodes.** With half of 2,400 a second on 24 simulated nodes, it got 300 to 550. Its owner's credit binds, and once it is 2 s behind, the other owners spread copies. Keeping it at its owner while its nonce moves cut the waste from 10–19% to under 2%, but gave only 580, and would let a hostile owner drip.
- **A fifth of owners withholding** gives a simulated p99 of 7.2 s, since some senders have two such owners in a row.
- **A rival that drains the account** after its chain was spread burns an honest owner's credit, for one fee.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### Wasted credit

A payer can waste an owner's credit by emptying its account, or by stopping its orders. For a minute after such a loss, the owner lets each sender have only a few payments in runs, plus twice what the sender last paid in a block.

### Between quiet and busy

Each proposer is offered all that still waits, so a slow link drops old offers rather than let them pile up. If no proposer has taken a payment in 2 s, it goes to its owner too, and so do its sender's other payments until it has committed.

The chain turns busy when batches grow large or nearly full. It also turns busy when a reset must wait long for reports, so that all nodes check the backlog meanwhile. It turns quiet again after a few seconds of small batches.

### Credit, failures and relays

**The proposer lists runs by their hashes,** in a few messages called *parts*, ahead of its proposal. It lists the runs that a quorum has checked, and a few very new runs. Every node executes the parts as they come, skips what may not enter, and so arrives at the same batch. The proposal then needs only the batch's header.

If no proposer has taken a payment in 2 s, it goes to its owner too. The chain turns busy when batches grow large or nearly full, and quiet again after a few seconds of small batches.

- **Credit** bounds what every node must check. An owner may have its stake's share of one batch in runs, and the owners that use all of their share divide a second batch among them. Where `max_batch` is under 4,096, they keep to about 2 s of blocks together. Credit returns when a payment enters a batch, and only slowly if it never does, so junk and copies earn nothing.
- **Pace** bounds what owners must hold. Between two blocks, a node hands over as many payments as the last block took from it, plus some room to grow. Payments that can pay soonest go first, with some room kept for the oldest.
- **Respites** bound what waits for a node's cores. A node whose checks wait over 0.5 s says that it is *swamped*. It then sends, relays and is sent only small offers. While payments queue for blocks, others also keep its hand-overs back, for up to 2 s at a time.

| Trouble | What happens |
|---|---|
| An owner is [silent or slow](../docs/consensus.md#silent-and-slow-validators). | Its payments go to their next owners at once. |
| An owner has fallen behind, or lost its links. | Its payments go to their next owners after 2 s. |
| An owner is hostile, or has lost a payment. | Once payments that came 2 s later have committed, the payment goes to the next owner, and after the fourth owner to the proposers. In overload the 2 s grow with the usual wait. |
| A run is lost. | The run ends once much younger runs have committed, and its owner spreads what is left of it again. |
| A quorum needs validators that could not take a run, such as joiners. | The owner sends the run to each as soon as it can. |
| A voter lacks a run that a part lists. | The voter asks others, and in the end pulls the whole batch. If over a third of the stake lacks the run, the proposer sends it through relays. |
| A round fails. | The next proposer lists only runs that a quorum has checked, and none of the failed proposer's. If that round fails too, the third proposer sends a small batch whole. |
| A peer sends a forged payment. | Its payments are ignored for a minute. |

A message that would take one link too long is cut into Reed-Solomon *shards*, of which any half rebuild the whole. Each shard goes to a *relay*, a validator that passes it on to all. Shards are dealt by stake, so that many cheap seats can't withhold half. Relays double the bytes and add a hop, so they carry only large parts and batches, and the runs of an owner that is far busier than the rest.

In [a large set](../docs/consensus.md#large-sets), a batch or a part of up to 512 KiB goes on tracks instead. Each site then gets its own shards, which saves a second crossing between sites. Above that size the copies would take the proposer longer than the crossing does.

- One sender's nonce payments all cross one owner, so that owner's credit limits their rate. It is the owner's share of one batch, and at most 16 times that from the second batch.
- An owner risks only a quarter of its credit on payments that expire within a few seconds, and on the payments behind them. Past that, a sender's later payments wait until the earlier have committed.
