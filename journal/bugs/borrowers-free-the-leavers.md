# A new set that had only a loan freed the old one to stop

**Found by** a model in the simulator: seed 771540, at `779e5c7`. A directed test then showed the rest.

**How it showed.** A small joiner borrowed the state, and the old validators' custody anchored the carry. The joiner then became the whole set, and committed fresh batches on its loan. The leavers proved those, were told that they might stop, and did. Nobody was left with the history, so the joiner never answered a client. No liar was needed.

**Cause.** An anchored fresh batch was taken to show that its signers hold the ledger. For borrowers only custody shows that, and only of the set that signed the carry. [The fix for missing headers](set-without-old-headers.md) had just made the same mistake.

**Fix.** That rule now covers a borrower too, unless the set shares two-thirds of its stake with the one whose custody the carry needs. An honest custodian then stays.

**Cost.** If over a third of the stake changes hands while the quorum needs borrowers, payments wait until they have the history. Idle blocks go on.

**Test.** `TestLeaversStayWhileTheNewSetHasOnlyALoan`.
