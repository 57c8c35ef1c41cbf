# A stream gave a revoked block the new fork's fee

**Found by** a tester, a model, by reading.

**How it showed.** A stream that was behind told of a `committed` payment with a fee of 7, where it had paid 1.

**Cause.** The store finds rules by the batch's number, and the new fork had anchored a change at a lower one.

**Fix.** History notes a batch's rules when a reset discards it. It must have heard of the reset before the new fork anchors a change.

**Cost.** One copy of the rules for each orphan.

**Test.** `TestAStreamThatIsBehindGivesARevokedBlockItsOwnFee` failed before.
