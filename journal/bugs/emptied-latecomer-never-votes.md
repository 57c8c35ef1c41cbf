# A validator that signed for a lost reset, and lost its data, never voted

**Found by** a tester, a model, on real processes.

**How it showed.** One validator alone read a reset, and signed its fork block. The anchor was restored without it, and went on at the old fork. The validator returned with an empty `data/`, warned `signer_fault`, and sat out.

**Cause.** The anchor passes a lost reset only when it is shown its own entry for it, and that was in `data/`. It can't go by the key's word, or any one validator could force resets.

**Fix.** A node keeps that entry and its set in `signer/reset` too, and shows it to the anchor while its own log lacks it.

**Cost.** One more file is synced at each reset. That follows the signature by up to a poll, so a node that dies just then and loses `data/` still sits out, and needs a new key.

**What we thought no rule could mend.** If `signer/` was lost too, the key signed for the lower fork. [That was wrong](signer-of-a-lost-reset-signs-lower.md).

**Tests.** `TestASignerOfALostResetVotesAgainThoughItsDataIsLost`.

**Since then,** nobody signs for a fork before a quorum has saved its reset, so this case and its test are gone. `TestAHolderOfALostResetGoesBackToTheAnchorsFork` has a node that only read the reset.
