# `status` let leavers stop in mid-carry

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A reset replaced the founders while the joiners lagged. `status` said "All is well" once the fork block was anchored, the founders stopped, and committed payments were 404 at the whole new set.

**Cause.** The fork block anchors the registrations before any orphan is carried.

**Fix.** The warning [`still_needed`](leavers-take-the-ledger.md) lasts until a fresh batch is anchored after the carry, and any payments that it parted from are in blocks again.

**Cost.** None beyond that one's.

**Test.** `TestLeaversStayUntilTheNewSetHasTheirPayments`, with a reset.
