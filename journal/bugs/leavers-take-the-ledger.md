# Leavers that stopped when the manual said took final payments with them

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** The joiners lost power during a handover. The founders anchored it, `status` showed them out of the set with every registration anchored, and they stopped. The new set voted, but had no ledger, and never got one.

**Cause.** Only the old set signs the block that hands over, and idle blocks need only headers. So an anchored registration says nothing of what the new set holds.

**Fix.** The anchor's log shows which sets may have signed for the newest anchored fresh batch (`LedgerHolders`), and a quorum of one of them has executed on that ledger. A node that is out of the present set but in one of those warns `still_needed`, which fails `status --check`. So does a member of a set that a reset replaced, while it has payments to re-include. The manual waits until it is [free to stop](leaver-never-let-go.md). Peers' statuses are not used, since a few could lie.

**Cost.** A leaver stays for one or two more proofs.

**Test.** `TestLeaversStayUntilTheNewSetHasTheirPayments`, `TestALeaverKeepsItsPlaceForTheFallback`.
