# A new key leaves a removed member's token working

**Found by** a model that tested the real programs.

**How it showed.** The manual offered a new key in place of erasing a removed home. After the hand-over, that home's token admitted a key and deposited 1,000,000.

**Cause.** Every home holds the token too, and neither a removal nor a hand-over touched it.

**Fix.** The log notes each member that leaves with the present token, and the anchor takes no proposal of a new key until that token is replaced. For a token that replaced another, it notes which members have been heard with it, so one that was already gone does not count.

**Options that lost.** Revoking the token at each hand-over would lock the operator out in the middle of the procedure. Holding back an enacted hand-over would leave a stolen key good for longer.

**Cost.** An operator who did erase the home must still replace the token before the key. The anchor can't know of a removal under an earlier release, or of a token that was written to a home which never ran with it, so the manual asks for a new token every time.

**Test.** `TestNoNewKeyIsProposedWhileARemovedMembersTokenWorks`.
