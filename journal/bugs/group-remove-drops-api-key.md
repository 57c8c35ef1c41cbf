# `group remove` is refused for lack of the API key that it was given

**Found by** a model that tested the real programs.

**How it showed.** With `needs_key = "all"` and a follower's URL, the command failed with `unauthorized`.

**Cause.** As in [group-change-sends-token-in-clear](group-change-sends-token-in-clear.md): it moved to the leader's listed URL, which has no key.

**Fix.** The same.

**Cost.** None.

**Test.** `TestARemovalSendsSecretsOnlyToTheGivenURLs`.
