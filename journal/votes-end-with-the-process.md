# A member's vote ends with its process

## The problem

A member that restarted kept its vote if a witness in its machine's memory matched its disk. That shows only that *this machine* has not written since. [Homes that were moved, and later started again where they had been](bugs/moved-group-revives-without-roll-call.md), matched too, and signed from an old log with no roll call. [An earlier mend](bugs/witness-left-behind.md) had erased some witnesses that were left behind, but no machine can erase another's.

## How we knew

We gave [the group's model](group-model.md) two more steps: all homes move, and any of them start again on their former machines.

| Rule | The model |
|---|---|
| A matching witness keeps the vote, as released | Signs against an entry that a quorum had saved, after 751,813 states |
| The same, but an election needs one voter that has run throughout | The same, after 735,518 states |
| **No vote outlasts its process** | Holds in all 2,061,496 states, and in 2,331,176 with a founding |

The second rule was our plan, and the model showed it wrong before any of it was built. The leader commits with one follower. That follower goes back to its former machine, and wins the vote of the third member, which has run throughout and never saw the entry.

## Other options

- **Tie the witness to the files' inodes.** Not built. It catches a restored copy, but not an original home that was left in place.
- **Keep the vote, and hold a roll call within the same group.** Not built. A new leader commits the tail of its log at once, and so signs before the roll call. The model already rejects that order.

The chosen rule is the one that a reboot always took, so it adds no path. It deletes the witness, its erasing, and the member's need for `/dev/shm`.

## What it costs

- A restarted member needs a swap of tickets, which takes a few round trips.
- Restarting a majority at once forms a new group, with a roll call of 3 s, after 5 s more if a member is missing. The setting `witness` no longer spares the anchor that after a power cut, so `TestLastingWitnessesSpareAPowerCutItsReset` counts its 4 s from the end of the roll call.
- That roll call needs a quorum of validators. So a group that is restarted whole while a set is absent now waits for `--alone`, as a single anchor or a rebooted group always did. One case of `TestAGroupWaitsForNoAbsentSet` became `TestOpenARestartedGroupWaitsForAnAbsentSet`. The simulator now allows a roll call after "all members killed", and no longer draws that fault together with a dead old set. We judged a halt that the operator can end to be better than a signature from an old log.
