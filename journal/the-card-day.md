# The card day among 150

The target is a worst final wait of 1 s while calm, and 2 s in all. **`af892729` meets the first with 0.9 s, and misses the second with 2.81 s.** The run before it took 20.3 s. The wait to `committed` had a p99 of 2.37 s until proofs were held. The anchor checks hashes, and not validity proofs. No payment was lost and no receipt revoked in any run.

Each build ran once. The machines share their hosts with others, and their traffic goes through tunnels, so no figure here is that of quiet hardware.

## The set-up

There were 150 validators and a standby, of 4 cores and 16 GiB, in four sites, with links of 1 Gbit/s and 200 million accounts. Four clients of 8 cores each posted to their own site, and to two nodes of each other site. The flags were `--phases 25000:15s,100000:20s,25000:70s,100000:20s,25000 --orders 50 --transactions 0.5 --drill 30 --hold-at 95s`, with `--after 40s` in the last run. The logs were at the level `debug`.

The validators and the member of site `a` were cut off from about 40 to 55 s. Those of `c` were not heard from about 75 to 85 s. Neither fault was aimed at a turn. The reset's deadline fell in the second rush, at 113 s in the last run. [A run among 12](questions-for-clusters.md#14-does-the-card-day-fit-validators-of-4-cores-and-16-gib-at-all) came first, and its faults were mended.

## The limit

[The distances alone](where-the-time-goes.md#the-limit) make the slowest 1% final after 0.38 s, with blocks of 90 ms. A rush is 195,000 entries a second, and a typical validator took 1 µs an entry to execute and store a batch once it had checked it. That work lies between two blocks, and stretches them to 112 ms. A payment pays the extra 22 ms twice, as it waits for its block and within it. **So the limit in a rush is about 0.43 s.** Nothing else binds: the median validator used 1.5 of its 4 cores, and a tenth of its link.

The calm phase's 0.75 s is twice its limit, and the worst wait is 6.5 times the rush's. We counted nothing for noticing that a site has gone, so the limit through a fault is somewhat higher.

## The waits

The phases give the p99 to `final` of their worst second, which is harsher than that of the worst 10 s.

| Seconds | `40c5d71f`, with only AVX2 | `8c9ac7ab`, with IFMA | **`af892729`, with IFMA** |
|---|---|---|---|
| **The worst final wait** | 14.5; 6.68 without one client | 20.3 | **2.81** |
| From idle to 25,000 a second | 1.8 | 2.1 | 0.9 |
| A steady 25,000 | 0.8 to 1.0 | 1.0 to 1.4 | 0.7 to 0.9 |
| The first rush | 6.6, with 75,000 a second committed | 3.4, with 99,000 | 2.9, with 99,000 |
| Site `a` is lost | 8.1, and 4.5 at its return | 20.5 | 2.0, and 3.3 at its return |
| Site `c` is mute | 2.7 | 7.6 | 2.3 |
| The second rush, with the reset | 6.6 | 3.3 | 2.7 |
| Payments rolled back; the new fork is anchored after | 1,124,802; 0.49 | 595,911; 0.39 | 950,755; 0.30 |
| Payments sent, and sent again | 6.56 and 1.31 million | 6.36 and 0.76 million | 6.96 and 0.32 million |
| The most memory at any node | 16.3 GB | 16.2 GB | 14.5 GB |

The runs had different machines, so the columns do not show what any one change gained.

All four clients replayed the last run's ledger on the model, and found no promise broken. One of them still ended with an error, since 5 of its questions got no answer. We did not find out why. Nodes answered 1,620 more with `gone`, as they do for history that they have deleted. No votes were observed.

## Where the time goes

[`bench/hops`](../docs/measuring.md#where-the-time-goes) made these from the last run's logs. Calm is 5 to 15 s, the rush 17 to 33 s, and the return 55 to 61 s. The return's figures leave out two blocks of ten that had a second round.

| A payment, in ms: typical / slowest 1% | Calm | The rush | The return |
|---|---|---|---|
| From when it was due until its batch was cut | 248 / 480 | 518 / 2,010 | 750 / 1,789 |
| From then until its client heard `committed` | 162 / 196 | 388 / 718 | 724 / 1,016 |
| From then until it heard `final` | 109 / 143 | 108 / 156 | 195 / 482 |
| In all | 517 / 748 | 995 / 2,590 | 1,715 / 2,907 |

| In the rush, ms from a batch's cut: typical block / slowest 1% | Half of the validators | A quorum | 90% | The last |
|---|---|---|---|---|
| Has the batch | 54 / 171 | 66 / 184 | 85 / 221 | 104 / 230 |
| Has checked it | 102 / 270 | 121 / 288 | 164 / 382 | 347 / 625 |
| Has executed and stored it | 192 / 572 | 220 / 584 | 303 / 605 | 365 / 1,386 |
| Has a quorum's prevotes | 269 / 619 | 278 / 635 | 307 / 643 | 365 / 1,470 |
| Has committed | 330 / 686 | 341 / 694 | 358 / 708 | 379 / 1,523 |
| Has the anchor's entry | 457 / 783 | 463 / 791 | 474 / 804 | 487 / 809 |

| Mean ms from one commit to the next, at the first 90% | Calm | The rush | The return |
|---|---|---|---|
| Waiting for the proposer, and for its batch to cross | 41 | 140 | 122 |
| Computing: signatures, with any wait for a missing run | 2 | 57 | 134 |
| Computing and on disk: the batch | 19 | 112 | 63 |
| On disk: the votes | 2 | 3 | 13 |
| Waiting for prevotes | 52 | 75 | 178 |
| Waiting for precommits | 48 | 58 | 63 |

Sending is within the waits, and is mostly distance: a rush's batch reached half of the validators in 54 ms, and a calm one in 38. Validators waited for 86% of a calm height, and for 61% of a rush's.

**Why the last were last.** In the rush 94% of the last tenth were in the two far sites. Of the five that were most often among them, two lost 1.2 and 1.4 cores to their hosts, one had 3.1 cores busy, and two showed nothing but their distance. The hosts took 0.01 of a core from the median machine, 0.09 at the 90th percentile, and 0.75 to 2.0 from five. That was sampled only in the first rush.

## What missed 2 s

### The first rush, 2.9 s: three slow proposers in a row

Heights took about 0.35 s until 22 s. The next three took 0.51, 1.39 and 0.85 s, and no round failed. The first two proposers lost 1.15 and 0.95 of a core to their hosts. The third lost only 0.11, but was among the busiest.

The second cut its batch 0.71 s after the commit, since it was still storing and settling the batch before. It then took 0.5 s to execute and store its own, and a voter that had finished waited 0.25 s for its proposal. [Their own speeds](a-batchs-limit.md) held the second and third batches to 97,000 and 111,000 entries, when about 435,000 came in those two heights. A quick proposer then took 227,000, and the waits were back under 1.3 s at 28 s. Outside that stall the rush's p99 was 1.1 to 1.5 s.

### The site is lost, 2.0 s

The first height took 0.75 s. Eighteen survivors lacked runs that its batch named. A node waits 0.1 s before it pulls a run, and 0.25 s before it asks again. The survivors held 70.5% of the stake, so the quorum had to wait for most of them. The anchor had a new leader within that height. The p99 then stayed at 1.2 to 1.8 s.

### The site returns, 3.3 s

The returning validators took 5 to 10 s to vote again, so the quorum still needed nearly every survivor. Most heights took 0.5 to 0.8 s. Three things held payments up.

1. **Disks stalled.** From 55 to 61 s, 25 survivors with 15% of the stake took over 0.25 s to store some batch, where 0.05 was typical. Eighteen took over 0.1 s to sign some vote. The stalls did not follow stake, by which returning nodes choose whom to ask, and they began before the return. The batch that called for the first served snapshot came at 43 s, and the survivors' stalls began from 50 s. Site `a` reached that batch at 57 to 61 s, and most of its stalls began from 61 s. On some machines they lasted until 99 s. [A miscount](bugs/a-bases-room-was-counted-twice.md) puts the copy of the 9.6 GB base just there, and has since been mended. No log line names the copy, so that it caused the stalls is inferred.
2. **One run was missing** at 11 to 26 survivors in four heights of ten, which cost each of them 0.2 s, and some 0.5. The logs do not say whose it was.
3. **Two batches were nearly empty.** They named 16 and 10 runs, though their proposers had checked over 300, and that lost 0.74 s. A run that is half a second old needs a quorum's word to be named. We take it that this was lacking, which is not logged.

The mute site's return cost little: the p99 was 1.2 s.

### The mute site, 2.3 s

Only one second missed. Two of the first three heights took 0.70 and 0.60 s, and again the last voters were pulling runs: 41 validators lacked one in the later height. The site had the anchor's leader too, but none of the first nine blocks waited over 0.25 s to be anchored. A block's time does not explain the whole wait. The rest is probably that of payments which had been handed to a mute owner, and were handed on 0.7 s later. We did not follow single payments.

### The second rush, 2.7 s: one slow proposer

The reset itself did not miss. The new fork's first fresh batch committed 0.8 s after it, and the p99 stayed at 1.4 to 1.7 s for the next four seconds. Then one height took 1.36 s. Its proposer cut 0.61 s late, since it was still executing the batch before, and took 0.54 s over its own. A voter that had finished waited 0.33 s for the proposal. The next batch had 253,000 entries, and took 0.88 s.

## Did hastening save the run?

**This run does not show it.** The first rush left only two validators behind, with 1.1% of the stake, and the quorum could spare 3.9% after the loss. The host took two cores of one of them. Both [put signatures off](after-a-rush.md), stayed within 5 batches in the rush and 12 just after it, and voted again within 5.5 s of its end. In the run before, six survivors with 4.3% were 7 to 40 batches behind. The difference may be the machines'.

After the reset twelve validators, with 7.6% of the stake, put signatures off at some time, up to 12 batches behind. No site was lost then.

## Memory, disks and the start

The worst node's resident memory peaked at 14.7 GB. The least that any machine had available was 9.3% of its memory, and the median machine's least was 11%. Four of 151 had less than the tenth that [we aim for](memory-of-a-large-ledger.md).

The disks had 32 GiB, of which a base and its copy take 19 GB, and ran short in the second rush. From 113 s nodes deleted their oldest history, 2,585 times among all 151. Nine validators, with 11% of the stake, took no payments for 0.1 to 1.3 s each, between 121 and 124 s. Neither caused the slow height: it came before any pause, and before its proposer deleted anything. Storing took 0.8 µs an entry at the median, both before the deleting and at its height. But a ledger of this size needs a larger disk.

All were ready 4 min 15 s after the set-up began.

## What stands in the way

- **A slow machine still gets its turn in a rush.** One such height takes 1.4 s, and its backlog the next few. [Deputies](deputies.md) stop at a rush's pace. The limit on a batch allows its proposer 0.7 s, and does not count what it still owes on the batch before. Away from those heights, both rushes had a p99 of 1.1 to 1.7 s.
- **While a site is away, any 4% of the stake sets the pace.** Each stalled disk and each missing run then costs everybody. A run that must be asked for twice costs 0.35 s and more.
- **A returning site takes 5 to 10 s to vote** after 15 s away. Each of its nodes fetches and executes about a million entries.
- **Memory is at the aim, with nothing beyond it.**

## The two earlier runs

**Why a lost site took 20 s.** The survivors held 70.1% of the stake, and those that the rush had left behind held more than the quorum could spare. A batch missed its round, since they had not executed it in time. The next round's batch was tiny and committed. The next height then began with all that waited, up to 385,129 entries, and missed its round too. Hardly a payment committed for 19 s. Batches now have [a limit that outlasts a height](a-batchs-limit.md). The first run had survivors that were behind too, and recovered within 10 s. We did not trace the mute site's 7.6 s.

**What those runs left out.** In the first, the host took about five of one client's eight cores, so that client fell 9 s behind its schedule, and the first column's phases omit it. In each, only three clients finished their check, without four or five nodes that were not ready. So the jobs of racing workers were not compared with the ledger. A first start took 4 to 7 minutes, and over 10 on the most robbed machines.

**What went wrong in measuring.** Three loads never began, or only in part, since their clients had 8 s to read the chain before the agreed second. `bench/machine` now gives 35 when `START` is set. We also waited four minutes for two nodes that were very slow to load. Together that wasted over 100 core-hours.
