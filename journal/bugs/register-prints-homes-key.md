# `register` prints the home's own key

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** With the node down, the error had the whole URL.

**Cause.** Two messages did not redact it.

**Fix.** They do.

**Cost.** None.

**Test.** `TestCommandsDoNotPrintTheHomesOwnKey`.
