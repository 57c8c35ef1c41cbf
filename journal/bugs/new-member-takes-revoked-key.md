# `group init` gives a new member a key that its source knows to be revoked

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** With an older `api-keys.toml` put back, the member refused the key, but `apikey list` showed it and a new member took it.

**Cause.** Commands read only the file, and not [the marks](restored-home-revives-api-key.md) in the home.

**Fix.** They read both, and any file that they write has the marks.

**Cost.** None.

**Test.** `TestANewMemberGetsNoKeyThatItsSourceKnowsToBeRevoked`.
