# A standby never had its revoked API keys logged

**Found by** a tester, a model, on the real programs.

**How it showed.** A key was removed at a standby, and a backup on a new machine brought it back.

**Cause.** The request needs the validator's signature, and the signer gives a standby none.

**Fix.** A standby asks under its own key, and a node reads the marks of both keys. Those count in the followers' room at the anchor.

**Test.** `TestAStandbyHasItsRevokedAPIKeysLogged`.
