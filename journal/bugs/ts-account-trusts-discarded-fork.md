# TypeScript gave the balance of a fork that the anchor had ended

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** `account` answered from two old validators, though the terms that it had just checked named the next fork.

**Cause.** The floor was raised to the checkpoint, which is of the old fork until the new one anchors a block.

**Fix.** It is raised to the fork that the terms require.

**Cost.** None.

**Test.** The story "no balance comes from a fork that the anchor has ended" in `TestTheBookOfOrders`.
