# The brief's case among 150

This answers question 18 of [the questions for clusters](questions-for-clusters.md). **New payments keep within 1.5 s through a deep reset with resends, and a killed validator is back within 8 s.** No payment was lost and no receipt revoked in any run.

## The set-up

There were 150 validators and a standby, of 2 cores and 8 GiB, with only AVX2, in four sites with links of 1 Gbit/s and 4 million accounts. The machines are shared and virtual, and their traffic goes through tunnels that use their cores. Their clocks were not set. A client in each site posted to its own site, and to two nodes of each other. The logs were at the level `debug`.

Every load had `--orders 50 --transactions 0.5 --flood 5000`. `bench/machine crash-at-reset` killed the nodes, and started each again at once. Each column is one run. The last column is a review's, on other such machines.

| | A fifth | Two-fifths | All | Before |
|---|---|---|---|---|
| Build | `47f89d12` | `c1a6e740` | `47f89d12` | `1d6938b0` |
| The payments piled up at | 20,000 a second | 3,000 | 20,000 | 3,000 |
| Blocks discarded | 1,011 | 5,905 | 558 | 11,835 |
| Payments rolled back | 2,663,543 | 2,415,457 | 2,461,286 | About 4 million |
| Resends | 400,000 | 400,000 | None | 400,000 |
| Validators killed | 30, twice | 60, twice | 151, once | 30, twice |

The rate was 3,000 a second at each reset. The first kills came within 0.3 s of a node's seeing it, and the second 3 to 8 s later. In the third run the one kill came after 0.9 s, when the new fork had been anchored.

## The waits

| Seconds | A fifth | Two-fifths | All | Before |
|---|---|---|---|---|
| **The worst final wait** | **1.41** | 7.43 | 6.74 | |
| New payments' p99 to `committed`, from 10 s before the reset to 40 s after | 1.17 | 6.55 | 5.90 | 2.7 |
| Their longest wait | 1.56 | 9.36 | 7.88 | 5.5 |
| The longest pause of finality | 0.97 | 2.51 | 4.83 | |
| The new fork was anchored after | 0.64 | 2.47 | 0.35 | 0.49 |
| The rolled-back payments were back, p99 | 0.72 | 4.13 | 5.22 | 1.0 |
| Posts refused as `overloaded` | 41,589 | 46,767 | 0 | 31,000 |

The limit for new payments through a reset is a calm day's, 0.38 s. With no quorum, the limit is the time to load, 1.2 to 1.9 s here, for each time that the quorum is taken away. In the first run only resends were refused, by the logs: all came from the client of the small site, whose nodes each got three times as many. In the second, 17 nodes logged refusals of other posts too.

## The phases of a reset and a restart

| Seconds: half / 90% / the last | A fifth | Two-fifths | All | Before |
|---|---|---|---|---|
| Has seen the reset, from the first | 0.04 / 0.05 / 0.08 | 0.06 / 0.09 / 0.11 | 0.04 / 0.07 / 0.15 | 0.06 / 0.09 / 0.10 |
| From its last start: has loaded | 1.0 / 1.8 / 2.1 | 1.4 / 2.1 / 2.7 | 1.2 / 1.5 / 4.2 | |
| Has voted | 3.5 / 4.7 / 4.8 | 3.8 / 4.9 / 5.3 | 3.1 / 4.6 / 6.2 | |
| Has caught up | 3.7 / 5.0 / 6.3 | 3.2 / 4.2 / 5.2 | 3.2 / 4.0 / **50** | 39 / 49 / 70 |

After the first starts, those that were not killed again too soon caught up within 7.2 and 5.5 s.

**A restart mostly waits.** About a third of it is loading. In the third run, half a second then went to links, and a second to the start-up guard's patience with a validator that has not answered. [The cost of a restart](cost-of-a-restart.md) has that table.

**The last of the third run did needless work.** Its host robbed it, so it lacked the carry's last four batches when it was killed. It then went back to the old checkpoint, and executed the whole carry again. `b209816d` mends that, and has not run among 150. That node was not ready when its client's check began, so the check left it out and exited 1.

**What stands in the way.** Once the quorum was back, the chain made only a height a second for 4 to 8 s, so the longest waits are well over the pauses. The backlog came spelled out in those batches, and not as runs that had been checked ahead. So its signatures were checked inside each turn: 0.15 to 0.6 s at the proposer, and then 0.25 to 0.65 s at the slowest voters. Owners could send it as runs before the first turn, which was not tried.

## The calm day

The first two runs began with 40 and 60 calm seconds. Their worst final waits were **1.27 and 0.97 s,** each from one stall of under a second. Every other span of 10 s took 0.57 to 0.65 s. The limit is 0.28 s for the typical payment and 0.38 s for the slowest 1%, [by distances alone](where-the-time-goes.md#the-limit). The review measured 0.40 and 0.54 s at `1d6938b0`, on other machines and another spread of the stake, so these runs do not show whether the fixes cost that difference.

These tables are of the calm minute.

| A payment | Milliseconds: typical / slowest 1% |
|---|---|
| From when it was due until its batch was cut | 122 / 297 |
| From then until its client heard `committed` | 206 / 274 |
| From then until it heard `final` | 115 / 161 |
| In all, to `committed` | 328 / 536 |
| In all, to `final` | 441 / 650 |

| Milliseconds from a batch's cut: typical block / slowest 1% | The first | Half | A quorum | 90% | The last |
|---|---|---|---|---|---|
| Has the proposal | 0 / 59 | 56 / 111 | 71 / 128 | 87 / 143 | 116 / 288 |
| Has the batch | 0 / 59 | 56 / 112 | 71 / 128 | 87 / 143 | 118 / 565 |
| Has checked it | 29 / 70 | 71 / 118 | 84 / 137 | 99 / 152 | 158 / 720 |
| Has executed and stored it | 35 / 77 | 77 / 124 | 90 / 142 | 106 / 159 | 194 / 919 |
| Has signed a prevote | 36 / 78 | 78 / 126 | 91 / 143 | 107 / 159 | 198 / 919 |
| Has a quorum's prevotes | 106 / 161 | 142 / 199 | 150 / 211 | 163 / 228 | 214 / 919 |
| Has signed a precommit | 108 / 163 | 145 / 201 | 153 / 215 | 166 / 229 | 235 / 969 |
| Has committed | 168 / 219 | 203 / 258 | 210 / 265 | 222 / 274 | 267 / 1052 |
| A member has the proof | 207 / 293 | | | |  |
| A member has logged it | 282 / 347 | | | | 306 / 371 |
| Has the anchor's entry | 276 / 340 | 319 / 383 | 325 / 388 | 339 / 403 | 366 / 538 |

| From one commit to the next, at the first 90% of the validators | Mean milliseconds | Share |
|---|---|---|
| Waiting for the proposal | 14.6 | 10% |
| Waiting for the batch | 0.0 | 0% |
| Computing: signatures | 3.8 | 3% |
| Computing and on disk: the batch | 6.3 | 4% |
| On disk: the prevote | 1.1 | 1% |
| Waiting for prevotes | 63.5 | 43% |
| On disk: the lock and the precommit | 2.4 | 2% |
| Waiting for precommits | 55.9 | 38% |

| Most often in the last tenth to commit | Site | Share of blocks | Its machine's busy cores | Taken by the host |
|---|---|---|---|---|
| node3 | b | 79% | 0.54 | 1.22 |
| node76 | d | 69% | 0.41 | 0.00 |
| node15 | c | 59% | 0.57 | 0.04 |
| node18 | c | 52% | 0.60 | 0.01 |
| node35 | c | 51% | 0.53 | 0.00 |

The last tenth were 16% in a, 17% in b, 34% in c, 31% in d.

| A validator's machine, each second | Median | 90% | Most |
|---|---|---|---|
| The node's process, in cores | 0.35 | 0.42 | 0.54 |
| Its loop, busy | 0.11 | 0.16 | 0.32 |
| Its Ledger lane, busy | 0.04 | 0.05 | 0.22 |
| Its Durable lane, busy | 0.04 | 0.05 | 0.40 |
| Its Parallel lane, busy | 0.12 | 0.14 | 0.66 |
| All programs, in cores | 0.29 | 0.36 | 0.48 |
| The kernel, in cores | 0.25 | 0.33 | 0.48 |
| Taken by the host, in cores | 0.01 | 0.10 | 1.22 |
| Thousands of messages sent | 0.19 | 0.62 | 1.42 |
| Thousands of TCP segments sent | 3.27 | 7.97 | 12.90 |
| MB sent to peers | 0.14 | 3.95 | 7.95 |

**Machines wait for votes for four-fifths of a block.** The last were far away, and the one that was last most often lost 1.2 of its 2 cores to its host.

A stalled machine's kept turn was not mended. Giving a turn up early would let liars knock honest proposers out.

## What went wrong in measuring

- The first rehearsal killed its nodes 2 s late, since the script waited for a zombie to be reaped.
- The check of the long run reports a node's disk as growing by 24 GB. That is not traced. A restarted node may report no free room before it has measured its disk.
- The three runs took 203 core-hours.
