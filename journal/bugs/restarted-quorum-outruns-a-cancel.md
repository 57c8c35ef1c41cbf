# A restarted quorum outran a cancel

**Found by** a tester, a model, on real processes, after [the wait for notices](relinked-owner-spreads-cancelled-rows.md).

**How it showed.** One validator of four took a payment as it was cut off, and two other nodes took its void. Two or three validators restarted as the cut healed. The payment paid in 7 of 10 tries.

**Cause.** A validator waited only if a linked peer said that it held voids. Those that restart have forgotten theirs, dial at once, and make a quorum before the holders redial.

**Fix.** A status now says that voids *may* wait. A restarted node says so until its own wait is over, or a third of the stake knows of none. A peer with no status yet counts as saying so. The 2 s run from when all validators are linked, or from 3 s after the quorum, which is a dial's timeout and a retry. The tester's script then paid in none of 12 tries.

**The same mistake,** each shown in the simulator:

- In a large cancel only owners hold the voids, so a first quorum among 16 had no holder. A node that has heard of such a cancel now warns too.
- That was not enough. The node had found no owner while it was away, and so offered its payments to proposers, which knew of no void. It now offers nothing while it waits, and tries the owners again.
- A validator that came back listed its own old run in its turn. It now lists none while it waits.

**What lost.** Our first plan was a plain 2 s after every start. By reading, it misses a holder whose dial was timing out, and delays a lone restart for nothing. Keeping voids on disk would need no timing, but is a new store, and we did not build it.

**Cost.** After most validators restart, payments start 2 s later, or 5 s if one stays down. Blocks don't wait. A holder that stays away for longer stops nothing, as the manual says.

**Tests.** `cancel_after_cut_test.go`.
