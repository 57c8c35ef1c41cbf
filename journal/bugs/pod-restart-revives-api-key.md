# A new pod brings back a revoked API key

**Found by** a model that tested the real programs.

**How it showed.** Revoke a key in a running home, and run the init container again. The old key got 200, and its successor 401. A new operator's token fared the same.

**Cause.** The init container copied every file of the secret over the home's, at each start.

**Fix.** It keeps a copy of what it last took, and takes a file again only if that has changed in the secret.

**The option that lost.** Copying only what the volume lacks would ignore a key that was revoked in the secret.

**Cost.** The first pod under the new manifest takes the whole secret once more. A lost volume starts from the secret.

**Test.** `TestANewPodTakesOnlyWhatChangedInItsSecret`, which runs the manifests' command. No Kubernetes was run.
