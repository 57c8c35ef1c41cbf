# What 150 machines showed that 48 did not

**Problem.** The rate was tuned on 48 machines, which held 150,000 payments a second. I took that to carry over to 150, as the limit had before. It did not.
[Performance](../docs/performance.md) has the setup and the current figures. Each figure here is one run, and a change is compared on the same machines unless it says otherwise.

| Case | At `f572073` | After | What changed between |
|---|---|---|---|
| The first 2 s of a load, at 30,000: p99 | 3.5 to 7.3 s, in three runs | 1.4 to 1.5 s, in three | [An origin spreads at once in a surge](congestion.md) |
| A reset at 100,000 | 2.28 s | 1.83 s at `2321185`; 1.54 s at `36157c3`, on other machines | The same, and the first fresh batch is streamed; then [scattered backlogs](scattered-backlogs.md) |
| A power cut | 9.81 s | 5.10 s at `4771d12` | Those, and [a proposer says that it is replaying](bad-resets.md) |
| A dead old set | Void: 771,192 payments never committed | 5.94 s at `4771d12` | Those, and the load was built up at 40,000 and not 100,000 |

The changes landed together, so only the simulator gives each one's gain by itself. The release before took 6.2 s after a power cut, so the 9.81 s was a regression that eight nodes on one machine had hidden: they all become ready together.

**Short steps flattered again.** A 15 s step at 150,000 committed everything, with a p99 of 3 s. Held for 170 s at `27be4ee`, 140,000 fell behind and did not recover: 3.2 million refusals, 9.6 million resends,
126 bytes a payment in place of 88, and 3.7 GB in the fullest node. The median validator used only 0.8 core, so the limit is not its CPU. No profile or debug log was kept, and the run was not repeated after the scattered backlog was mended.
I would next keep both on the slowest machines, and see whether the resends are what keeps it down. Nothing between 100,000 and 140,000 has been held for long.

**Followers are not a way in for 100,000 a second.** With half of the clients' nodes being followers, that rate got 1.5 million refusals, which are not explained. At 40,000 none was refused, and a payment cost 218 bytes.

**Without IFMA** a payment costs 25 to 31 µs, and the p99 passes 2 s at 45,000. The runtime warns that it does not know the feature's name, but `x/sys/cpu` obeys it.

## The audit on 32 machines

At `36157c3` the [audit](auditing-the-carry-and-overload.md) passed at its first run, with nothing waived: 28 validators and 4 standbys in three regions, three of them lying, under an uneven 1,000 payments a second with a surge of 16,000.
In 290 s it met two partitions, two one-way partitions, slow links, a slow disk, clock jumps on nodes and the anchor, pauses, two filled disks, three wiped ones, a restore followed by a power cut, and power cuts of one node, of the anchor and twice of all.
It saw 15 forks, 204,039 payments rolled back, 459,160 anchored and no receipt revoked. With a quorum up, the longest wait for a commit was 5.4 s. No process ended by itself.

Two rehearsals on one machine had failed at that rate, and led to [scattered backlogs](scattered-backlogs.md). The record has 1.9 million refusals for overload, of which the rule could judge 6,636. A pass speaks for one seed and one timing.
