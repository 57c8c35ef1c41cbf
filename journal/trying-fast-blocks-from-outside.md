# Trying fast blocks from outside

Fast blocks, saved commits, collectors, measured waits, suspension and the standby had run only in their authors' tests. A tester, a model that wrote none of them, ran them on real processes. All runs had three cores of a shared machine, whose host took about a third of its time, so the waits below are no figures of speed.

## Restoring the anchor at ten blocks a second

[`restores.mjs`](../internal/lab/openbug/testdata/tallies/soak/restores.mjs) loads four validators with 150 payments a second, and kills the whole anchor every ten seconds or so. It comes back from the newest backup, from one of any age, from a mix, or with no `data/`, and half of the time without its notes. Validators are killed in the same instant. One may have been cut off before, another is wiped, and a third stays away. A registration may be on its way, and a reset or a second kill may follow.

A plain restore shows nothing, since nodes hand the entries back, and provers prove a lost block again within milliseconds. So the nodes read the log up to 3 s late, which leaves blocks that only the anchor's own readers know to be final, and proofs are held after the restore. The anchor must then never sign terms below a height that anyone has heard called final. At the end every such block and every final receipt must be as it was.

**The check can fail.** A build that hands no commit back in a roll call failed at its first restore: it signed terms at height 8, after 11 was final.
