# A command sent its token to any listed URL of the anchor

**Found by** a model that reviewed the journal's open points.

**How it showed.** A server with no key of the anchor's, listed first, was sent the operator's token.

**Cause.** Calls carried the token itself.

**Fix.** [Signed calls](../signed-calls.md). The TypeScript client takes no token.

**Cost.** One more round trip for each call with a token. Against an anchor of the last release, the user must put `Bearer` before the token.

**Test.** `TestAListedServerThatIsNoMemberGetsNoToken`, whose open form failed before. Its neighbours try replays and false answers.
