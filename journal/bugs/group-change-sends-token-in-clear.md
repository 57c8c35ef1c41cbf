# `group remove` sends the operator's token over plain HTTP

**Found by** a model that tested the real programs.

**How it showed.** Given only https URLs, the removal of a leader sent the token readable to every member's plain port.

**Cause.** The command added the roster's URLs to its client, since the given member may be the one that goes. A leader that passes the lead on answers `not_ready`, so the call went on to those.

**Fix.** Changes go only to the given URLs. A second client, with no token or key, watches the roster's URLs for the end of the removal.

**Cost.** If the only given URL is that of the member that goes, and the others need an API key, the removal is made but the command can't see that.

**Test.** `TestARemovalSendsSecretsOnlyToTheGivenURLs`.
