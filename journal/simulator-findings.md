# What the simulator found

A seed means something only on the commit where it failed, since any change reshuffles the run. All are still among the regressions, as [saved plans](saved-plans.md), but for [one that shows an open bug](bugs/relayed-offers-stall-a-thin-graph.md).

## Bugs

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 1144 | **An honest validator signed twice.** | It died between the signer's write and sync. The next process read the unsynced record and sent that vote again, which needs no write. A power cut then lost the record. | `signer.Open` syncs. `TestVoteFoundUnsyncedIsDurableBeforeItIsRepeated` |
| 1928 | **Receipts revoked** with no liar and no timeout. | A second reset started from a checkpoint in mid-carry. It waited only for that checkpoint's own set to report, and forgot the set before. | `carryOrigin` goes back to the last checkpoint outside a carry. `TestResetInMidCarryStillWaitsForTheFirstOldSet` |
| 16879, 16939 | **Receipts revoked** and never re-included, though the proposer held the batches. | Its ledger trailed its head. At the reset it kept only the head's certificate, whose batches were with dead nodes. | The published block's certificate is kept too. |
| 654, 2140 | A node could not restart. | It had old batches and a fetched snapshot just after them. History ran through the snapshot's tip, which has no body. | History stops there. |
| 11248 | A node could not restart. | A snapshot of fork 1 reached the disk before the log entry that opened fork 1. | The Durable lane goes first. |
| 9304 | A node stopped. | The blocks for its proof were anchored and pruned while the read was queued. | That proof is skipped. |
| 5200 | No commit for 10 s. | A validator that the quorum needed chose a snapshot just as peers deleted it. It waited 5 s, then backed off 5 s. | It chooses again at once, and backs off 1.2 s. |
| 200243 | No commit for 10 s. | Voters timed out an honest proposer with a slow clock. Two Byzantine proposers came soon after. | The wait allows a whole interval. `TestProposerWithASlowClockKeepsItsTurn`. The second cause remains: see below. |
| 1263 | Followers never became ready. | With no block interval, one validator made 200 blocks a second, so they were always over 8 behind. | Under a 1 s interval, a tip from the last 10 s is also enough. |
| 44065 | `dropped` became `pending`. | The node restarted and the client resent. The payment had expired by the ledger's time, but not by the node's clock. | `History.Admit` gives the anchored fate. |

## Where a check or the generator gave way

| Seed | What happened | Change, and why it is outside the promises |
|---|---|---|
| 1156 | Orphans were held only by nodes that had left the set, so nobody re-included them. | The design has only proposers do that. The payment is dropped at its expiry, or a resend brings it back. It is now owed only while a tenth of the stake holds it. |
| 32004, 15128, 36187 | A follower's pool let go of a payment because a batch had used its nonce. That batch was never carried, and only followers held it. | The same limit: `pending` promises nothing, and a resend works. Such a payment is owed only while the pool still holds it. |
| 9447 | With the relay off and 4 s of lag, snapshots lasted 2 s, so a joiner never saw one anchored in time. | Such plans now snapshot every 8 batches or more. The default is 1,024. This is a new assumption, stated in the docs. |
| 36601; 38 and 80 with 150 validators | Three Byzantine proposers in a row held up a block for 10.7 to 11.5 s, some blocks after the heal. | The promise is about commits starting, and the check had held every later block to it too. Those now get 5 s more for each Byzantine round, and are counted. The first block keeps the hard limit. |

The fuzzer's first failure was its own: it replayed the anchor's entries from later in the same run. It now verifies only signatures already made.

## Four seeds after payments moved to runs

**A voter could not pull a run again (89100489, coalition; mended).** It forgets a pulled run after 4 s, but peers served each run to it only once. A run that fed many batches soon had no source left, and each batch that named it cost that voter about a second and a pull of the whole batch. Peers now serve a run once in those 4 s. `TestAVoterThatHasForgottenARunCanPullItAgain`.

**The check takes one short batch for the end of a backlog (89002876, 89100489, 289 and coalition 28).** With `max_batch` 2, a run of about 30 or 50 payments feeds many batches. A proposer that lacks it makes a short batch, so `workOffBacklog` returns while the run still waits at the others. The fresh payment then queues behind it, oldest first, as designed. In 89002876 that proposer had restarted after the run was spread. A gap that closes late does the same. The check now allows a fresh payment the pace of a backlog for each full batch that goes ahead of it, and nothing for any other batch. It never has more than a normal wait left, or quick batches would save up time for a later delay. With offers withheld for 3 s in every 4, the same 9 of seeds 1 to 40 fail under the old check and the new. The system's own cost is that such a proposer wastes its turn.

**The generator's summaries are too young (89002520).** Every holder of the orphans came back after the new fork had a summary, and skipped to it. A summary forgets earlier forks, so their orphans count as expired. That is true of a real summary, which is 70 minutes old, but the plan sets `Period.Age` to 0 while its payments live 50 minutes. The seed passes with summaries off. The model now owes no payment whose witnesses have all skipped its fork.

**Runs are never confirmed across a missing link (89100797, coalition).** Of five validators one was hostile, so a quorum needed all the others, and one of those had links only to the liar and one honest peer. Runs and the word that they are checked go only over direct links. Proposers name an unconfirmed run only in its first half second, so blocks stayed empty for 12.5 s. The last part now also names old unconfirmed runs while the batch stays within 100 payments.

## Eight seeds at `0a98316`

**A record ahead of the chain halted it for good (125000720, coalition; mended).** One validator of four saw a commit alone, voted above it, and had its `data/` restored. Its record barred it from the height that the others were at, and a liar kept back the third vote. A new fork would have freed it, but only lost signatures counted as sitting out, so nobody asked for one. The payment that entered no batch was a symptom. Such a node now counts too. Sending its old precommit again was not built, since it helps only if the other precommits of that round survive. `TestARecordAheadOfTheChainBringsAFork`.

**The guard's wait began again at the fork block (125000801, coalition; mended).** With the relay off, two validators started 4 s behind the anchor. Liars kept the fork block's commit to themselves and anchored it. A node that takes a block from the anchor has no certificate to serve, so those two waited out their lag again. Only then did the 3 s for a late block begin, since the liars claimed to vote: 11 s in all. That wait now runs from when a quorum has answered on the fork, and through the fork block. `TestALateForkBlockDoesNotRestartTheGuardsWait` missed the 10 s, and now takes 8.2 s. Ignoring only the move of the head was not enough, because the survey ends late too. The second lag remains, and is now a stated limit. A key's first start pays it even with no liar.

**The same seed was also outside promise 5.** Its honest graph had three hops of up to 150 ms, so round trips took up to 900 ms. Once the guard was mended, an honest turn failed because its batch had to be pulled across them, and the block came after 12.9 s. The first block now also gets 2.5 s for each failed honest turn of the first four, but only where two sound validators lack a link and two hops exceed the promised round trip.

**The crowd kept posting to dead nodes (127000008, 29, 42 and 48, load with a coalition).** Each had eight recruits, so once the liars stopped, half to three-quarters of the nodes were down. The crowd drew only four times for a running node, so up to a third of its posts were lost, and its resends never closed the gaps. Batches were a quarter to a half full. `kestrel load` shuns a node that is down, and draws eight times for each node. The crowd now draws as often, and no limit changed. With that switched on only when the liars stop, so that the runs were the same until then, all four passed.

**Two were slow to leave an overload (127000021 and 54).** They fail at `0a98316` even with that crowd. Both pass, with the old crowd, once a queue gives up only what the chain has passed. That change also reshuffles them, so it is no proof of their cause.

**One still fails (127000025 at `2b20f4c`, the only one of the same 60).** After a burst and the loss of a validator, 30,000 of 77,000 unpaid payments were at no node. The crowd sends at most 500 again each second, so for 115 s over half of the senders had a next payment that only the client held, and batches were a third full. Then they filled, but 21,000 were left at the check's 3 minutes, which no promise gives. That points at the crowd's allowance, though it is not known how many of the 30,000 the nodes had given up. The limit and the workload are unchanged.

At `2b20f4c`, 3,000 random seeds from 133000000 and 1,500 coalition seeds from 132000000 passed.

## Not fixed

A Byzantine proposer that sends a proposal and no batch costs 2.5 s, stretched to 3.75 s in round 1 and 5 s in round 3. Three in a row can pass 10 s. The fork block needs no proposer, so the first commit after a reset is safe from this, but any other block can be hit, the first after a heal too. With a third of the stake stalling, three in a row come once in 27 heights.

Refusing a proposal sooner when no data follows would beat this adversary, but not one that proposes late or trickles shards, so it was not built. Skipping proposers that have wasted a round would help against both.

## Choices and wrong guesses

- **Could be certified, not was committed.** A split needs rare timing, so the model counts honest precommits plus all Byzantine stake, and checks the lock rule on each vote. Without the lock rule, random seeds trip that check; a directed attack gives two real commits.
- **The signer's fork guard can't be reached at random.** The fresh head from the anchor stops a node first. Its test needs a stale copy of the anchor and a wiped data disk.
- **Removing "a missing record means recovering" was too weak a mutation**: 1 seed in about 3,000 caught it, because peers show the node its lost votes. The script removes the floor instead. 400 random seeds miss that too, so it has a directed test in which every vote is lost.
- **Tiny batches never used shards.** A burst of 2,000 payments did, in 34 of 20,000 seeds. `Config.DirectBytes` gets there in nearly half.
- The first 300 seeds gave 106 failures. All that were read came from the model, which judged receipts by the replica's head while the indexer was behind it.

## What the seeds draw, and what they let pass

These were in the manual, and matter only to someone who changes the checks.

- **Faults.** Kills, power loss, a crash at any write or sync, pauses and slow jobs; full disks, flipped bits, wipes and restores; delay, reordering, loss, repeats and one-way partitions; clocks up to 4 s off, and a minute at faulty nodes; an anchor that lags, is down, crashes or holds proofs; joins, leaves, floods, a disjoint new set and a reset during a reset; clients' rivals, copies, gaps, overdrafts and new accounts; twins, equivocation, withheld or forged data, lies and bad proofs.
- **Progress.** The first block after a heal or a reset has 10 s, or a later block's limit if missing links make round trips longer than is promised. Byzantine validators may open 18 heights in a row, since chance gives more less than once in a billion. A client keeps one payment waiting at one honest validator, so an empty block is the cluster's own doing. Any block counts where only the newest sets have a quorum up, since the ledger may be out of reach.
- **Receipts.** One may be revoked only if the carry went through a whole wait before the heal, or a third of the block's set is faulty.
- **Simplifications.** A node that lost a disk counts as down until it votes again. A follower has all its links after the heal. With `anchor.relay` off, two snapshot intervals outlast a node's lag behind the anchor. Only checks of signatures wait for the cores, and receiving has no limit. A coalition's member withholds any kind of message that the coalition has not been taught.

## Endless resets could not fail a seed

Each reset starts a healed quorum's clocks again. With the anchor's overdue check taken out, seed 33 reset for ever, and `mutations.sh` ran for 26 minutes and took 28 GB before it was stopped. A seed now fails after 100 resets in a row.

## The variations, and all that the simulator assumes

| Flag | Adds | Also checks that |
|---|---|---|
| `-load` | A crowd that pays as [`kestrel load`](../docs/measuring.md) does, often beyond what batches hold. In half of the seeds, cores and links are nearly full. | The p99 returns to normal. |
| `-orders` | Workers with wrong clocks and no book, who pay, repeat, renew, void and stop [orders](../docs/orders.md) at any node. Keys convert, and the table is mostly full. | No order enters a fork twice, no row follows its stop, and every outcome and reason is true. |
| `-transactions` | Wallets that pay, repeat, change and cancel [transactions](../docs/transactions.md) and payrolls at any node. One is poor, one gives grants, one changes its controller, and one makes plain orders until it migrates. Liars pass on strangers' cancels, and propose false entries. | No step enters a fork twice or after its cancel. Each transaction keeps the rules as `internal/lab/rules` restates them, and has just its entries. Every receipt and proof of records is true. |
| `-tree` | Up to 30 more followers, whose upstreams withhold, forge and replay | No cycle lasts. Every seed checks that a follower is [current or cut off](../docs/followers.md#when-a-follower-is-current). |
| `-quick` | Steady payments at the default pace, in a set that behaves as a large one, so that [turns are ceded](../docs/consensus.md#deputies) and [batches cut ahead](../docs/consensus.md#batches-that-are-cut-ahead) | Nothing more. |
| `-group` | One, three or five real members of the anchor. A minority suffers every kind of fault, and in half of the seeds all lose power, with one old disk or with no disks. | The members sign one history, keep their deadlines, and lose no acknowledged registration or final block. A minority's fault brings no roll call, and every member votes again by itself. |
| `-rules` | `-group`, and operators who [change the rules](../docs/rules.md) | Only a quorum enacts a change, it begins once, no restore then loses it, and all nodes agree on the rules. |
| `-outages` | `-group`, and outages of up to three-fifths of the validators that last long enough for [suspensions and rescues](../docs/suspension.md) | No validator that polls and can vote is suspended, and every honest one comes back by itself. |
| `-closing` | `-money` and `-transactions` with [forced withdrawals](../docs/closing.md#forcing-a-withdrawal), and then the chain dies. The anchor is restored at some steps of [the closing](../docs/closing.md), and replaced keys try to claim. | A forced withdrawal is its controller's, pays once and yields to a reset. The chain closes no sooner than `close_after`, nothing is final after that, and the payouts add up to the escrow. |
| `-money` | `-group`, and [the escrow](../docs/escrow.md), with repeated deposits, old proofs and forged movements | The books balance after every batch, nothing moves twice or leaves before it is final, and no restore loses a confirmed movement. |

- Byzantine nodes, wild clocks and lost disks together hold under a third of each set. Some seeds let lost disks take that up to two-thirds; the chain may then halt until a reset, and must stay safe. [A hostile old set](../docs/promises.md#a-hostile-old-set) has directed tests only.
- Payments are owed while a quorum is up of every set since the one that signed for the last anchored fresh batch. In some seeds a leaver is switched off as soon as its status allows.
- The anchor may suspend a validator just after its outage has ended. If that leaves the healed nodes no quorum, the absent ones return, and the clocks start again.
- A restored disk is a snapshot, and counts as a lost one. A power cut empties the machine's memory, and nothing rolls that back.
- A rolled-back payment is owed only while some validator holds it on an intact disk. A hostile client's pending payments are never owed.
- The anchor waits for a quorum to save each notice, and in half the seeds the liars save none. Without `-group` it never loses its disk, and holds no roll call.
- With `-group`, entries come from any member, as on a line. The lines' own frames, and the choice of the nearest member, are tested on real connections.
- With `-group`, a restore may lose proofs and epochs that no quorum has read, but never a registration, a start or a reset, since the model can't take those back. The anchor's own tests cover the rest.
- Most seeds use a cheap stand-in for signatures, and skip the codec.
- A post costs the check of its signature, and a copy that needs no check costs half as much. A refusal costs nothing, so it is cheaper than at a real node.
