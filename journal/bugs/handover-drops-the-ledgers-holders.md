# A new set dropped its links to the only holders of the ledger

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** With `limits.guests = 0` and joiners on slow links, the links were closed in mid-download, and the chain took no more payments.

**Cause.** A node forgot the old set one checkpoint after the handover, and idle blocks move the checkpoint.

**Fix.** It keeps links to [the ledger's holders](leavers-take-the-ledger.md) until a later set has anchored a fresh batch.

**Cost.** The old set's links last one or two proofs longer.

**Test.** `TestLeaversStayUntilTheNewSetHasTheirPayments`.
