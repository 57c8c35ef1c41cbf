# Questions that only more machines can answer

Each question was written here before its machines were started. Each figure is one run through `bench/machine`, with `--orders 50` and lags of 0 to 4 s. The machines were AMD EPYC with IFMA, and a core is a hardware thread. Some builds were branches that landed later under other hashes, so they are named by what they held.

## 1. What stops a validator of 8 cores short of 600,000 a second?

One machine of 32 cores can't hold even four such validators beside the clients that sign that load. Every validator checks and executes every payment, so twelve show the limit as well as fifty do. The run has 12 validators and a standby of 8 cores, in two sites 70 ms apart, three members of the anchor, and six clients of 8 cores.

**Answer.** The pool and its garbage, and then collapse. The load was `--phases 100000:8s:warmup,300000:20s,450000:20s,600000:30s`.

| Build | Committed of 300,000 | Of 450,000 | Of 600,000 |
|---|---|---|---|
| `93a6540`, before any work on the rate | 269,000, at 15.2 µs each | 237,000 | 162,000 |
| With the door's stretches and the faster Ledger lane | All, at 7.7 µs | All, with a p99 of 1.55 s | 420,000 |

A third of the cores were idle in the first run. In the second, sweeping the pool held up the Ledger lane for longer as the pool grew, so a backlog fed itself. Both runs were ended with payments still waiting.

## 2. Do the 2 s and the 5 s hold among 150?

They were measured among 12. A set of 150 votes through collectors, relays notices over a thinner graph, and has 150 polls at the anchor for each step. On one machine 150 validators share 32 cores, so their waits say little. The run is the reference cluster: a calm day, a reset at 100,000 a second, the loss of a site with the anchor's leader, and the highest rate.

**Answer.** They do. Sites held 30, 29, 29 and 13% of the stake, and all three clients were in the smallest. The build was `8ebc5a8` with the first work on the Ledger lane.

| Case | Flags | Worst final wait |
|---|---|---|
| A calm day | `--rate 3000 --for 45s --lagged` | 1.49 s |
| The leader's site is cut off for 30 s, at a moment that was not aimed at a proposer's turn | `--rate 3000 --for 70s --lagged` | 3.53 s |
| A reset | `--phases 30000:5s:warmup,100000 --drill 25 --hold-at 35s` | 3.05 s |

In that reset the longest wait sat at 13.5 s for good. I took it for a sender that posts out of order. It was overdrafts, whose line at each owner moved barely faster than they came.

The rate missed its 250,000:

| Build | Offered | Result |
|---|---|---|
| `ca6d001` | 150,000, 200,000 and 250,000, for 20 to 30 s each | 144,000, 150,000 and 81,000 committed |
| `5cf4663` | 250,000 | About 185,000; stopped after a minute |
| `5cf4663` | 175,000 for 130 s, with `--drill 10 --hold-at 50s --after 70s` | All committed, with a worst final wait of 7.00 s after the reset |

## 3. Do 200 million accounts hold 100,000 a second through a reset and the loss of the anchor's leader?

Four such validators and their judges need over 100 GB and all 32 cores, with nothing left for the faults to be timed against. The run has four validators of 8 cores and 32 GiB, and three machines that each hold a member of the anchor and send a third of the load. The same machines then run 50 million accounts for an hour.

**Answer.** They do, at `4e75bb4`: 2.35 s, and a peak of 14.1 GiB. The flags were `--phases 100000:180s:new=1.043 --drill 25 --hold-at 40s`, and the leader was frozen at 100 s. The reset changed stakes and no members, since there was no standby. Making the chain took about a minute, and its first start 55 to 90 s.

The hour, at `58e610b`, took 368 million payments with a worst final wait of 2.01 s. A node's memory went from 4,900 to 5,070 MiB, which is about what its 3.6 million new accounts need, and its disk peaked near 9 GB throughout. The check verified 4,076 receipts by their proofs, but could not rebuild some pruned batches, so the ledger was not replayed. That build had the load's fault that question 4 found, and we did not confirm that as the cause here.

## 4. Do 50 validators of 8 cores hold 600,000 a second for 120 s, through a reset?

Twelve hold 450,000, but each of those takes four times as many posts as one of fifty would, and its pool is what gives way. Only the real set shows whether the rest keeps up.

**Answer.** They do, once the pool's sweep has left the Ledger lane. The flags were `--phases 200000:8s:warmup,600000 --drill 8 --hold-at 50s --after 70s`, from six clients.

| Run | Rolled back | Worst final wait | The check |
|---|---|---|---|
| 1 | 9.0 million | 2.51 s | It could not replay the ledger. |
| 2 | 8.8 million | 2.83 s | It replayed 79.3 million payments, and compared 13,600 balances and 3,600 receipts. 588 questions had no answer, as many as the sampled blocks that were not compared; nodes keep about 20 s of blocks at this rate. |

In the first run every eleventh batch could not be rebuilt from the load's seed. That is about a gibibyte apart, so I suspected the nodes' files. The cause was the load: it read the clock twice, so its parts began some nanoseconds apart, and dated an order that was due at a whole second differently.

In steps of 15 s, the same machines committed all of 700,000 and of 850,000, and 663,000 of a million.

## 5. Do fewer rounds of packets take the reference cluster to 250,000?

It committed about 185,000. Its logs show machines that were full, with 0.8 of their 2 cores gone to the kernel and the tunnels, mostly by packets. Loopback has no such cost, so only those machines can show the gain.

**Answer.** Not at the first try. Offered 250,000, they committed about 215,000, and the run was stopped after a minute.

## 6. What do the fewer packets do through a reset, on both setups?

They also act in a backlog among 50 large machines, where they have not run, and the reference setup has not been through a reset with them.

**Answer.** At `fe48782`, the 50 machines held 600,000 with a worst final wait of 2.53 s, and the whole check passed. One payment took 13 s to commit; we did not look into it.

The reference run did not answer it. Its machines had only AVX2, at least the 19 that were asked. Offered 175,000 at `c6663df`, they committed 80,000 at 16 µs each, and the run ended with 10.9 million payments still waiting. No promise broke.

## 7. Is every answer right over an hour at 50 million accounts?

The hour of question 3 could not be replayed on the model, so its balances were never checked, and the cause was only guessed. Four such validators and their clients need about 100 GB for over an hour, with cores that nothing else uses. The run has the same seven machines and flags.

**Answer.** It is, at `7757f6f`. The model replayed all 367 million payments, and 3,264 balances and 864 receipts agreed with it. Of 192 sampled blocks 174 had no answer; nodes keep about two minutes of them. The worst final wait was 2.29 s, forty minutes in and not at the reset.

## 8. What is the highest rate that the reference cluster holds through a reset?

Question 6 left it open, since those machines had only AVX2. The cost that limits it is in the kernel and the tunnels, which loopback lacks.

**Answer.** Between 150,000 and 200,000, at `ccbf6a3`. Both runs ended a few seconds short of the 120 s that make a held rate. The model replayed both ledgers, and no payment was lost.

| Offered | Committed | Worst final wait | Nodes that the check compared |
|---|---|---|---|
| 150,000 | All | 3.06 s | 146 |
| 200,000 | 190,000, and the rest afterwards | 20.1 s | 131 |

We did not find out why the check left the other nodes out. All were running and ready four minutes after the run at 200,000.

## 9. How long does a cold third wait among 150?

On one machine the four joiners share their cores with the nodes that serve them, and links have no limit. The target is set for 50 joiners of 2 cores each on 1 Gbit/s. The run uses the machines of question 8.

**Answer.** Payments commit after 4.83 s, and are final after 17.8 s, which misses the 12. There were 100 validators and 51 standbys, with `COLD=1` and `--phases 100000:28s:warmup,3000 --drill 30 --hold-at 3s --newcomers 37`. The reset rolled back 2.6 million payments. We had expected about 10 s, since three nodes with IFMA took 9.6. We did not profile the joiners.

## 10. Where does a payment's time go among 150?

On one machine 150 validators share 32 cores, and loopback has neither distance nor a price for a packet. The run is the reference cluster, with a client in each site, on a calm day: at a block a second, and with no least interval. It is repeated after each large change of the way to `final`.

**Answer.** See [where the time goes](where-the-time-goes.md).

## 11. Which way should payments take at 25,000 and 100,000 a second, and what does a lost site cost?

Among 12, offers and owners give the same wait at 25,000, and differ only in packets, which cost nothing on loopback. Timers that were short enough among 12 have collapsed among 150. The runs use the machines of question 10.

**Answer.** By owners, at 25,000; 100,000 was not run again. The lost site cost 3 s. See [where the time goes](where-the-time-goes.md#with-fast-blocks).

## 12. What do deputies and batches that are cut ahead gain among 150, and what do a lost and a mute site now cost?

Both designs answer machines that their hosts stall, and act only among over 32 validators with real distances, where one machine has too few cores. The lost site is repeated because the load's streams and a returning node's turns were mended. The runs use the reference cluster.

**Answer.** A calm day's worst final wait was 0.57 s with deputies, and 0.50 s with both. The lost site cost 2.2 s. See [where the time goes](where-the-time-goes.md#with-deputies-and-batches-that-are-cut-ahead).

## 13. Does half a second hold again, and through a reset?

Question 12 has one calm run, and no reset with deputies or batches that are cut ahead. The rule for ceding has changed since. A rival rule for a sudden load can't be judged on one machine, where the simulator shows neither the problem nor a gain.

**Answer.** No: on machines that were robbed more, a calm day took 0.88 and 0.97 s. A reset took 0.91 s. The rival rule gained nothing that shows. See [where the time goes](where-the-time-goes.md#the-same-on-machines-that-are-robbed-more).

## 14. Does the card day fit validators of 4 cores and 16 GiB at all?

Transactions and fast blocks have never run on 200 million accounts. Each such node needs 14 GiB and all its cores in a rush, so one machine can't hold even the twelve of `card-day`. A fault of memory, disk or the load would waste a run among 150. So this run has 12 validators and a standby of the card's size in four sites, three members of the anchor, and four clients.

**Answer.** It fits, barely, and misses its waits. This is one run of `fe381d72`, on machines with IFMA and links of 1 Gbit/s. All 6.4 million payments became final, and the reset revoked no receipt.

| Part of the day | Wait for `final` |
|---|---|
| From idle to 25,000 a second | 2.5 s, and then 1.05 to 1.3 |
| A rush of 100,000 | **4.76 s** in the worst 10 s, with a quarter of all payments sent again |
| The leader's site is lost | 4.5 s, and 2 to 3 while it was gone |
| A site is mute | 3.1 s |

All but the rush are one client's longest waits in a second. The run showed four faults that one machine had not:

- Every node wrote its first snapshot of 10 GB at the same time, just as the site was lost. The quorum then needed every survivor, and some took up to a second to store a batch.
- Nodes peaked at 15.6 of their 16 GB, and ended with 3.4 of 24 GB of disk free.
- The check could not replay the ledger. Nodes had pruned batches with transactions, which no seed gives again, and the load kept only the first 2 million entries.
- The load's own jobs never ended, since wallets among 200 million are too poor for its sums.

## 15. What does the card day cost among 150?

Twelve validators each own a twelfth of the senders and vote all to all, so question 14 says little of 150 owners, of collectors and deputies, or of a quorum that needs a hundred survivors. Its four faults are mended, and so are some causes of a sudden load's and a lost site's waits, which only the simulator has judged. The run is the card cluster, with clients of 8 cores.

**Answer.** See [the card day](the-card-day.md).

## 16. What are the reference cluster's waits after the mends of failovers and deputies?

One height in eight is no longer ceded, a lost proposer has an heir, and silence is counted from earlier. All three act only among over 32 validators with real distances. The one run of them among 150 had four cores each and a quarter of the load.

**Answer.** See [where the time goes](where-the-time-goes.md#with-kept-turns-and-heirs).

## 17. Does the card day keep up with a rush once runs are checked beside a block?

In question 15 a rush committed 75,000 to 85,000 a second on half of the cores, since checking and executing took turns. The mend acts only on machines near their limit, and neither the simulator nor six validators on one machine showed a difference. One of that run's four clients also had most of its cores taken by its host.

**Answer.** It does, on machines with IFMA, at a wait of 3.4 s. But a site that was lost just after the rush stopped payments for 20 s. See [the card day](the-card-day.md).

## 18. Do restarts and resends meet their targets in the brief's case among 150?

Among four processes the disks were too quick to refuse a resend, and no restarted node began a snapshot that it did not need. Both showed only among 150. Protocol 9 and its measure of health have never run at that size either. The runs use the reference cluster, with 5,000 registrations and 100,000 resends from each client. One holds proofs for the brief's 800 s, and kills over a third of the stake twice in mid-rollback. Two pile the same 2.4 million up faster: one kills a fifth, so that the chain goes on through the resends, and one kills every node.

**Answer.** Yes, but for one node, whose cause was then mended. See [the brief's case among 150](the-briefs-case.md).

## 19. Does the card day now survive a site that is lost after a rush?

The stall needed a quorum of a hundred survivors with a few that their hosts had robbed. Four processes with one starved never showed it, and one machine can't hold two nodes of 200 million accounts with their cores. The run is the card cluster of question 15.

**Answer.** It does, and its worst final wait was 2.8 s. See [the card day](the-card-day.md).
