# Making `--alone` one act

## The problem

`--alone` is the operator's word that a log is no old copy. Each start gave that word afresh, for whatever log was on the disk. A service manager has no "once", so the flag stays in a unit, and a restore months later [signed a second history](bugs/alone-left-in-a-unit.md). A tester, a model, showed that 3 times of 3.

The word also lapsed by a timer, 5 s after its member had joined a group that signs. A leader takes 15 s to call a notice stalled, so restarting the leader with the flag did nothing. And it did not lapse while the group signed alone, so it ended a second roll call too.

## Options

| Option | Why not |
|---|---|
| `--alone=HASH`, or a command to the running group | It is the plainest, but the bare flag is released, and is what every runbook and the anchor's own message name. |
| Warn of a flag that is left | A warning does not stop the restore. |
| A mark in the home that the flag was used | A backup from before the rescue lacks it. |
| The same mark on the machine | A new machine, or a new pod with an empty volume, lacks it. Every mark of use fails open. |
| Exit if the flag is not needed | A single anchor that crashes then stays down. |
| A note that the member has waited, which the flag spends | Safe, but an operator who knows that the validators are gone must first sit through a roll call, and followers don't know all of the leader's waits. |
| **A note that the member has run without the flag, which the flag spends** | Chosen. It fails closed, and costs one more start at worst. |

The note lies outside the home, with the last reset. On Kubernetes that folder is on the pod's volume, and a restored snapshot would bring the note back. So it is dated, is renewed each minute, and counts for ten.

The word then lasts until the next final block, or until another roll call begins. No clock ends it.

## What is left

An operator who runs a member plainly, and within ten minutes starts it with the flag on an old copy, still started a second history. [A later note](telling-a-restore-from-a-restart.md) stops that, except on a new machine. That is the act itself, and the validators then stop the anchor.
