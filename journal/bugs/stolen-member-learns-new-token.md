# The steps for a stolen member send it what it needs to make validators' tokens

**Found by** a model that tested the real programs.

**How it showed.** A listener with the stolen key, at the member's address, was sent the new token's hash. After the hand-over, a token made from that registered a stake of 1,000,000.

**Cause.** Each hello carried the hash, which with the anchor's first key is the whole secret of validators' tokens.

**Fix.** A hello carries a one-way mark. The hash goes only to a member that has just sent the same hash, so that a member of `babb51e` sees no other token during an upgrade. The manual now removes the member first.

**Cost.** None.

**Test.** `TestNoHelloShowsTheTokensHash`.
