# A closed chain's anchor could not replace a member

**Found by** a tester, a model, on the real programs.

**How it showed.** The members restarted together while nodes still ran. Once those were retired, `group replace` never ended.

**Cause.** A roster waits for a quorum of validators to save it, unless the anchor signs alone. A closed chain's anchor leaves that stage if validators answer its roll call.

**Fix.** A closed chain's roster waits for no validator.

**Test.** `TestAClosedChainsAnchorSeatsAMemberWithNoNodeLeft`.
