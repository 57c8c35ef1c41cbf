# A witness that outlasts a reboot

## The problem

With [the whole wait for reports](bugs/silent-holder-gets-no-wait.md) back, a power cut took 12.2 s and a needed validator's reboot 8.7 s, against a target of 5.

**No rule can reach 5 s while a rebooted disk may be an old copy.** Take a run in which the disks were copied just before the power failed, the chain went on, the copies were put back, and a holder of the later blocks is silent. Every node that is up sees just what it sees after a plain power cut. The holder is promised 4.5 s from the fork block, and a fresh batch needs about 0.6 s more to become final. So the floor is 5.1 s and the time to the fork block.

## Options

| Option | Verdict |
|---|---|
| End the wait once all have reported | It loses a silent follower's blocks, and does nothing among 150 with one absent. |
| Start the wait at the return, or during the outage, beside the roll call | A holder then gets less than the promised time after the fork block, and a partition could use the wait up. A power cut would still take 9 s. |
| Rejoin with no renewal | The same two runs look alike, and the price is a second block at one height. |
| Have the anchor note each validator's progress before it signs | Commits would stop while the anchor is down. |
| End the roll call early when all members and all the stake have answered | Members that were restored together, and a set that a reset has replaced, give the same answers. Only a clock tells them apart, and that set may lie about its clocks. |
| A TPM's counter, or the drive's own count of writes | Most virtual machines have neither, or restore them with the disk. |
| **Keep the witness on a second volume, which the operator never restores** | It proves the disk current, by the assumption that we already make of memory. The renewal, the wait for reports, the group's founding and the roll call all go, whoever is absent. |

Only the last was built. It is a setting, and off by default, since no program can know which volume will never be restored.

The witness lives in one place, and not in both memory and the volume. A change of place then counts as a move to another machine, so the record gets a new name at the anchor, and the witness that was left behind can't pass an old backup. We wrongly took that to cover the anchor's members too, who must [erase theirs](bugs/witness-left-behind.md).

It is synced once, after the record. If the power fails between the two syncs, that node is merely doubted, as before. A third sync would close that gap, and cost every vote.

## What it uncovered

**A restarted node waited out its own lag behind the anchor,** which a rebooted one had stopped doing, since its `started` entry comes through peers. Renaming the record at each restart would have made a crash during that step look like a lost record. So the anchor now logs the node's challenge as a fact, the *echo*, which changes nothing.

**After everyone had restarted, nonce payments waited 2 s for notices of voids, or 5 s with a validator absent.** The wait is for voids that the restart made nodes forget. The signing record now says whether its node knew of any, and a node whose witness vouches for that record need not wait. This gives up one thing that was never promised: a void that no validator of the quorum had heard of gets no time to arrive, just as after a partition.

**Nodes sat idle through the wait for reports, and checked the backlog afterwards.** The chain counted as quiet, so 48,000 payments went through proposers, 32,768 at a time, and some went through owners as well. Without IFMA that took four blocks and 3.5 s. The chain now turns busy for that wait, and one block took them all in 0.7 s. The cap on a proposer's own payments, and its order, then no longer matter here. We first turned busy only if the last batch's size foretold a backlog, but one small batch defeated that.

## Figures

These are `worst_final_p99_s`, with 12 validators, a group of three, 3,000 payments a second and lags of 0 to 4 s. The anchor checks hashes, not validity proofs. Each run had a new seed, and 4 cores of a machine that was shared and very busy. "Without" is `GODEBUG=cpu.avx512ifma=off`. A folder in memory stood in for the witnesses' volume, so its sync is not in these figures.

| Scenario | With IFMA | Without |
|---|---|---|
| `bad-day-power-cut-witnessed` | 4.28, 4.06, 3.41 | 3.87, 4.04, 3.99 |
| `bad-day-site-and-reboot-witnessed` | 3.27, 4.12, 3.42 | 2.80, 3.40, 2.77 |
| `bad-day-power-cut` | **10.51, 10.68, 10.64** | **10.18, 9.99, 10.25** |
| `bad-day-site-and-reboot` | **6.85, 6.84, 7.07** | **9.44, 6.83** |

Each step alone, in one to three runs, on builds that also differ by other work:

| Step | Scenario | Before | After |
|---|---|---|---|
| The lasting witness | Power cut | 12.24 | 6.26 |
| | Site and reboot | 8.70 | 6.53 |
| The echo | Power cut, witnessed | 6.26 | 5.05, 4.55 |
| | Site and reboot, witnessed | 6.53 | 3.54 |
| No wait for notices | Power cut, witnessed | 4.33, 5.02 | 3.18, 3.65 |
| | The same, without IFMA | 5.13 | 5.14, 3.87, 4.12 |
| Busy during the wait | Power cut, without IFMA | 13.30 | 10.57 |

With the defaults, a power cut spends 1.2 s on starting and founding the group, 3.4 on the roll call, 0.6 on the renewal and fork block, 4.5 on reports, and 0.9 on the backlog's block. The nodes take as long to load as the group takes to form, so a quicker founding would gain nothing here. We did not try the anchor's polls or its two syncs for each change, which lie within the 0.6 and the 0.9.
