# A new key passed the token of a member that was never heard with it

**Found by** a tester, a model, on the real programs.

**How it showed.** The new token was written to every home, and one member died at its restart. After its removal the anchor took a new key, and that home's token still worked.

**Cause.** [Our guard](replaced-key-leaves-removed-members-token.md) counted only members that had run with the token. The anchor can't see what else a home holds.

**Fix.** Every member that leaves counts, so the list of those that were heard is gone.

**Cost.** An operator who replaces the token before the removal, against the manual's sequence, must replace it again.

**Test.** `TestNoNewKeyIsProposedWhileARemovedMembersTokenWorks`, whose third case used to expect the proposal to pass.
