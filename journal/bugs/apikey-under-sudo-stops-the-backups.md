# `sudo kestrel apikey add` stopped the backups

**Found by** a tester, a model, on the real programs.

**How it showed.** It left a lock file that only root could read, and the member's own user could not copy the home.

**Cause.** It was the one command that wrote in a home without becoming its owner.

**Fix.** It becomes the owner first.

**Test.** `TestAnAPIKeyThatRootAddsLeavesNoFileOfRoots`, which needs root.
