# A deleted `api-keys.toml` comes back with the next pod

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** Deleting the file revoked its keys, and the init container brought them back.

**Cause.** [The first fix](pod-restart-revives-api-key.md) still took any file that the home lacked.

**Fix.** Only a change in the secret brings a file in. The record of what was taken lies within the home, so an emptied home gets all.

**Cost.** None.

**Test.** `TestANewPodTakesOnlyWhatChangedInItsSecret`.
