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

The witness lives in one place, and not in both memory and the volume. A change of place then counts as a move to another machine, so the record gets a new name at the anchor, and the witness that was left behind can't pass an old backup.

It is synced once, after the record. If the power fails between the two syncs, that node is merely doubted, as before. A third sync would close that gap, and cost every vote.

## What it uncovered

**A restarted node waited out its own lag behind the anchor,** which a rebooted one had stopped doing, since its `started` entry comes through peers. Renaming the record at each restart would have made a crash during that step look like a lost record. So the anchor now logs the node's challenge as a fact, the *echo*, which changes nothing.
