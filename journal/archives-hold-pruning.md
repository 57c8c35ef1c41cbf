# Archives hold pruning back

## The problem

An archive is to keep every final payment, but [an outage longer than its peers' history left a gap for good](bugs/peers-prune-what-an-archive-lacks.md).

## The design

An archive signs a *mark*: the newest batch that it has taken. Every node keeps each archive's highest mark, saves the list, and sends it to all its links every 5 s. It prunes no block past the lowest, within bounds on blocks, payments and room. Once it has pruned past a mark it forgets that archive, so a retired one needs no command.

## Options

Only the eighth was built.

| Option | Why not |
|---|---|
| Go by the status of linked peers | An archive that comes back may link elsewhere, and skips once a quorum lacks its block. An upstream that it had left would hold for nothing. |
| Pass the lowest mark up the tree | A node that is gone can't raise its word, and words can go round in circles. |
| Unsigned marks | Anyone could let a true archive's history go. |
| A list of archives in each node's settings | The default would still lose blocks. |
| Leave an eighth of the disk free | [It lost an archive's blocks on a disk with 33 GB to spare.](bugs/archive-given-up-beside-ample-room.md) |
| Hold until the node sheds | Any guest could then keep every disk at its warning, with no room for the snapshots' copies. |

## Cost

Keys are free, so any peer can have every node keep as much as the bounds allow, which is about 45 GB. That is only spare room: the hold ends a margin and two snapshots before the node would shed (`TestAGuestThatClaimsToBeAnArchiveCostsNoNodeItsRoom`). With an archive on the chain, each node syncs one small file and sends one small message on each link every 5 s. The release before ignores the message, and holds nothing.

An outage past the bounds still leaves a gap, since the only other choice is to stop the chain.

## Gaps, and the excess

The mark above was the end of the archive's newest span, so [it leapt over a gap](bugs/an-archives-mark-passes-its-gap.md). It now says where that span starts too, and a node whose history reaches back before that prunes nothing. Each node judges for itself, so nobody has to know whether a gap can still be filled.

| Option, none of them built | Why not |
|---|---|
| Sign the start of the oldest gap | An archive that began late has a gap that nobody can fill, and would then hold nothing. |
| Give a gap up once a quorum lacks its first batch | A follower hears few validators, and a gap whose first batch is gone may be mostly there. |
| List every gap | A node's history is one stretch up to the head, so the newest gap decides. A list would only let it prune sooner during a fill. |

An archive with a gap visits the validators one at a time, until each has said that it lacks it, since its upstreams may all be new. A follower or a hidden validator that has part of a gap, but no link to the archive, holds until its room is used and its history has moved past the gap.

[The hold also ended all at once](bugs/an-absent-archive-is-given-up-after-14-hours.md). Now only the excess goes, and an archive is forgotten once it has lost more than the node has left. So a retired archive costs the whole room for twice the time that it takes to fill.
