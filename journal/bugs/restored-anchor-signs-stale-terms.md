# A restored anchor signs terms that leave out a final block

**Found by** a tester, a model, on real processes.

**How it shows.** A restore lost a final block's entry, and the roll call brought back its notice. Until a quorum had saved that again, fresh terms named the checkpoint before it, and a wallet proved a balance without its payment.

**Cause.** Terms waited only for the end of the roll call, and went by the log alone.

**Fix.** While an inherited notice waits, the anchor answers `not_ready` for terms, for claims, and for a first proof that it would deny. Heads still go out: they speak only of the log, and a node needs one to start.

**Cost.** Those calls wait one more poll after a roll call, or for as long as no quorum is in touch. The unsigned `/v1/status` still shows the log's checkpoint meanwhile.

**Test.** `TestARestoredAnchorDeniesNoBlockThatMayBeFinal`.
